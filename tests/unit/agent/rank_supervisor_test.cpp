#include "agent/rank_supervisor.h"

#include <gtest/gtest.h>

#include <csignal>
#include <limits>

namespace libra {
namespace {

using namespace std::chrono_literals;

// The test decides when a start completes.
class ManualProcesses : public RankProcesses {
 public:
  void start_rank(RankStart start, RankHandlers rank_handlers) override {
    rank_socket.emplace(std::move(start.control_socket));
    handlers = std::move(rank_handlers);
  }
  void send_signal(int /*local_index*/, int /*signal_number*/) override {}
  pid_t get_pid(int /*local_index*/) const override { return 0; }
  void signal_all_processes(int signal_number) override { signals.push_back(signal_number); }
  bool has_active_process() const override { return false; }
  void kill_remaining_processes() override {}
  bool drain_filters(TimePoint /*deadline*/) override { return has_filter; }

  bool has_filter = false;
  std::vector<int> signals;
  std::optional<ControlSocket> rank_socket;
  RankHandlers handlers;
};

TEST(RankSupervisor, AnswersARequestThatPrecedesTheEndOfTheStart) {
  EventLoop loop;
  const JobDescription job{.placement = Placement::create_even(1, 1)};
  const Roster roster;
  const NodeSegment segment = NodeSegment::create({job.placement});
  ManualProcesses processes;
  RankSupervisor supervisor(loop, job, roster, segment, processes,
                            {.on_message = [&](int local_index, const ControlMessage& request) {
                              supervisor.send_message(local_index, request);
                            }});
  supervisor.renew_lease({.expiry_time_s = std::numeric_limits<double>::infinity()});
  supervisor.start_ranks();
  while (!processes.rank_socket) loop.run_once();

  processes.rank_socket->send_message(ControlService::kCheckpoint, encode(1));
  loop.run_once(0s);
  processes.handlers.on_start();
  loop.run_once(0s);

  const std::optional<ControlMessage> reply = processes.rank_socket->receive_message();
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->body, encode(1));
}

// A rank can handle the error of a failure, finalize and return 0 without having done its work.
TEST(RankSupervisor, AResultIsCompleteOnlyIfTheRanksHadFinalizedBeforeTheStop) {
  for (const RankPhase phase_at_stop : {RankPhase::kBeforeInit, RankPhase::kFinalized}) {
    EventLoop loop;
    const JobDescription job{.placement = Placement::create_even(1, 1)};
    const Roster roster;
    const NodeSegment segment = NodeSegment::create({job.placement});
    ManualProcesses processes;
    std::optional<AttemptResult> result;
    RankSupervisor supervisor(loop, job, roster, segment, processes,
                              {.on_ended = [&](const AttemptResult& node_result) { result = node_result; }});
    supervisor.renew_lease({.expiry_time_s = std::numeric_limits<double>::infinity()});
    supervisor.start_ranks();
    while (!processes.rank_socket) loop.run_once();
    processes.handlers.on_start();

    segment.get_rank_status(0).phase = phase_at_stop;
    supervisor.stop_ranks({});
    segment.get_rank_status(0).phase = RankPhase::kFinalized;
    processes.handlers.on_exit(0);
    while (!result) loop.run_once();

    EXPECT_EQ(result->exit_status, 0);
    EXPECT_EQ(result->is_complete, phase_at_stop == RankPhase::kFinalized);
  }
}

TEST(RankSupervisor, AFilterIsStoppedWhenTheLeaseExpiresAfterTheLastExit) {
  EventLoop loop;
  const JobDescription job{.placement = Placement::create_even(1, 1)};
  const Roster roster;
  const NodeSegment segment = NodeSegment::create({job.placement});
  ManualProcesses processes;
  processes.has_filter = true;
  RankSupervisor supervisor(loop, job, roster, segment, processes, {});
  supervisor.renew_lease({.expiry_time_s = read_lease_clock_s() + 1000});
  supervisor.start_ranks();
  while (!processes.rank_socket) loop.run_once();
  processes.handlers.on_start();
  segment.get_rank_status(0).phase = RankPhase::kFinalized;
  processes.handlers.on_exit(0);

  supervisor.renew_lease({.expiry_time_s = read_lease_clock_s()});
  EXPECT_EQ(processes.signals, std::vector{SIGSTOP});
}

}  // namespace
}  // namespace libra
