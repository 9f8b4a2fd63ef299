// What a RankSupervisor reports about ranks that fail, without real processes.
#include <gmock/gmock.h>

#include <csignal>
#include <deque>
#include <limits>

#include "agent/ranks/rank_supervisor.h"
#include "network/channel.h"

namespace libra {
namespace {

class FakeProcesses : public RankProcesses {
 public:
  void start_rank(RankStart start, RankHandlers rank_handlers) override {
    sockets.push_back(std::move(start.control_socket));
    handlers.emplace_back(std::move(rank_handlers)).on_start();
  }
  void send_signal(int /*local_index*/, int /*signal_number*/) override {}
  pid_t get_pid(int /*local_index*/) const override { return 0; }
  void signal_all_processes(int /*signal_number*/) override {}
  bool has_active_process() const override { return false; }
  void kill_remaining_processes() override {}

  std::deque<ControlSocket> sockets;
  std::deque<RankHandlers> handlers;
};

struct Node {
  explicit Node(int rank_count, double failure_timeout_s = 0) {
    job.placement = Placement::create_even(rank_count, 1);
    job.failure_timeout_s = failure_timeout_s;
    segment.emplace(HostSegments({job.placement}));
    supervisor.emplace(loop, job, roster, *segment, processes,
                       RankSupervisor::Handlers{.on_cause = [this](const StopCause& cause) { causes.push_back(cause); },
                                                .on_ended = [this](const AttemptResult& ended) { result = ended; },
                                                .on_crash = [](const std::vector<int>& /*ranks*/) {}});
    supervisor->renew_lease({.expiry_time_s = std::numeric_limits<double>::infinity()});
  }

  void start_ranks() {
    supervisor->start_ranks();
    while (std::ssize(processes.sockets) < job.placement.get_rank_count()) loop.run_once();
  }

  EventLoop loop;
  JobDescription job;
  Roster roster{.nodes = {Member()}, .node_numbers = {0}};
  std::optional<HostSegments> segment;
  FakeProcesses processes;
  std::vector<StopCause> causes;
  std::optional<AttemptResult> result;
  std::optional<RankSupervisor> supervisor;
};

TEST(RankFailure, TheFatalErrorsOfANodeFitOneMessage) {
  constexpr int kRankCount = 400;
  for (const bool are_texts_equal : {true, false}) {
    Node node(kRankCount);
    node.start_ranks();
    for (int rank = 0; rank < kRankCount; ++rank) {
      const std::string text = std::string(3000, 'x') + std::to_string(are_texts_equal ? 0 : rank);
      node.processes.sockets[rank].send_message(ControlService::kTermination, encode(TerminationNotice{.text = text}));
      node.processes.handlers[rank].on_exit(0);
    }
    while (!node.result) node.loop.run_once();
    EXPECT_LT(encode(*node.result).size(), kMaxMessageSize / 2);
    EXPECT_EQ(node.result->fatal_errors.front().ranks.size(), are_texts_equal ? kRankCount : 1);
  }
}

TEST(RankFailure, NoRankStartsWhileTheJobIsSuspended) {
  Node node(1);
  node.supervisor->send_signal(SIGSTOP, true);
  node.supervisor->start_ranks();
  for (int count = 0; count < 3; ++count) node.loop.run_once(std::chrono::milliseconds(1));
  EXPECT_TRUE(node.processes.sockets.empty());
  node.supervisor->send_signal(SIGCONT, true);
  while (node.processes.sockets.empty()) node.loop.run_once();
}

// The pause begins just after one observation and ends just before another. Late observations lengthen it, so that it
// is reported before it ends; such a trial is repeated.
TEST(RankFailure, APauseThatEndsJustAfterTheTimeoutIsReported) {
  constexpr int kSilentObservationCount = 24;  // of 25 per timeout
  constexpr int kMaxTrialCount = 10;
  for (int trial = 0; trial < kMaxTrialCount; ++trial) {
    Node node(1, 0.5);
    node.start_ranks();
    RankStatus& status = node.segment->get_rank_status(0);
    status.phase = RankPhase::kRunning;
    for (int count = 0; count < kSilentObservationCount && node.causes.empty(); ++count) node.loop.run_once();
    const bool is_reported_early = !node.causes.empty();
    for (int count = 0; count < 3 && node.causes.empty(); ++count) {
      ++status.heartbeat_count;
      node.loop.run_once();
    }
    ASSERT_EQ(node.causes.size(), 1);
    EXPECT_THAT(node.causes.front().text, testing::HasSubstr("rank 0 failed: no heartbeat"));
    if (!is_reported_early) break;
  }
}

}  // namespace
}  // namespace libra
