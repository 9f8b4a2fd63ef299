#include "agent/ranks/rank_supervisor.h"

#include <gtest/gtest.h>

#include <cmath>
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
  void signal_all_processes(int signal_number) override {
    if (signals.empty() && watchdog_lease) expiry_at_first_signal_s = watchdog_lease->get_page().expiry_time_s;
    signals.push_back(signal_number);
  }
  bool has_active_process() const override { return false; }
  void kill_remaining_processes() override {}
  bool drain_filters(bool is_overdue) override {
    ++drain_poll_count;
    return has_filter && !is_overdue;
  }
  bool is_output_blocked() const override { return has_blocked_output; }

  bool has_filter = false;
  bool has_blocked_output = false;
  int drain_poll_count = 0;
  std::vector<int> signals;
  double expiry_at_first_signal_s = 0;
  std::optional<ControlSocket> rank_socket;
  RankHandlers handlers;
};

TEST(RankSupervisor, AnswersARequestThatPrecedesTheEndOfTheStart) {
  EventLoop loop;
  const JobDescription job{.placement = Placement::create_even(1, 1)};
  const Roster roster;
  const HostSegments segment = HostSegments({job.placement});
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
    const HostSegments segment = HostSegments({job.placement});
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

// The only rank has finalized and returned 0, and has left a filter.
class DrainingSupervisor : public testing::Test {
 protected:
  void finish_rank(double grace_period_s) {
    job_.grace_period_s = grace_period_s;
    processes_.has_filter = true;
    supervisor_.renew_lease({.expiry_time_s = read_lease_clock_s() + 1000});
    supervisor_.start_ranks();
    while (!processes_.rank_socket) loop_.run_once();
    processes_.handlers.on_start();
    segment_.get_rank_status(0).phase = RankPhase::kFinalized;
    processes_.handlers.on_exit(0);
  }

  void run_polls(int poll_count) {
    const int final_count = processes_.drain_poll_count + poll_count;
    while (processes_.drain_poll_count < final_count && !has_ended_) loop_.run_once();
  }

  EventLoop loop_;
  JobDescription job_{.placement = Placement::create_even(1, 1)};
  const Roster roster_{};
  const HostSegments segment_ = HostSegments({job_.placement});
  ManualProcesses processes_;
  bool has_ended_ = false;
  RankSupervisor supervisor_{loop_,    job_,       roster_,
                             segment_, processes_, {.on_ended = [this](const AttemptResult&) { has_ended_ = true; }}};
};

TEST_F(DrainingSupervisor, AFilterIsStoppedWhenTheLeaseExpires) {
  finish_rank(1000);
  supervisor_.renew_lease({.expiry_time_s = read_lease_clock_s()});
  EXPECT_EQ(processes_.signals, std::vector{SIGSTOP});
}

TEST_F(DrainingSupervisor, TheGracePeriodDoesNotRunWhileTheOutputIsBlocked) {
  processes_.has_blocked_output = true;
  finish_rank(0.01);
  run_polls(5);
  EXPECT_FALSE(has_ended_);
  processes_.has_blocked_output = false;
  run_polls(5);
  EXPECT_TRUE(has_ended_);
}

// The watchdog continues the processes that it has just stopped if it then finds a valid lease, or none.
TEST_F(DrainingSupervisor, TheWatchdogKeepsTheLeaseUntilTheProcessesAreKilled) {
  processes_.watchdog_lease = std::make_shared<LeaseMapping>(create_memory_file("lease", sizeof(LeasePage)).get());
  finish_rank(0);
  run_polls(1);
  EXPECT_EQ(processes_.signals, std::vector{SIGKILL});
  EXPECT_TRUE(std::isfinite(processes_.expiry_at_first_signal_s));
  EXPECT_TRUE(std::isinf(processes_.watchdog_lease->get_page().expiry_time_s));
}

TEST_F(DrainingSupervisor, AFailureDoesNotKillTheFilterOfFinishedRanks) {
  finish_rank(1000);
  supervisor_.stop_ranks({StopKind::kFailure, 1, "node 1 failed"});
  run_polls(3);
  EXPECT_FALSE(has_ended_);
}

}  // namespace
}  // namespace libra
