#include "launcher/agent_group.h"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/wait.h>

#include <csignal>

#include "process/descriptors.h"
#include "process/spawn.h"

namespace libra {
namespace {

using namespace std::chrono_literals;

TEST(AgentGroup, KillsAnAgentThatStallsAfterClosingItsControlStream) {
  EventLoop loop;
  const JobDescription job{.placement = Placement::create_even(1, 1), .failure_timeout_s = 1};
  std::optional<JobOutcome> outcome;
  AgentGroup group(loop, job, {.on_ended = [&](const JobOutcome& job_outcome) { outcome = job_outcome; }});
  const pid_t pid = spawn_process({.executable_path = find_executable("sleep"),
                                   .arguments = {"sleep", "600"},
                                   .standard_descriptors = {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}});
  auto [launcher_end, agent_end] = create_duplex_pair();
  group.add_agent({.pid = pid, .control = std::move(launcher_end)});
  write_blocking(agent_end.write_end.get(), frame_message(encode(AgentMessage(JobOutcome{0}))));
  agent_end = {};

  for (const TimePoint deadline = Clock::now() + 60s; !outcome && Clock::now() < deadline;) loop.run_once();

  ::kill(pid, SIGTERM);
  int wait_status = 0;
  ::waitpid(pid, &wait_status, 0);
  EXPECT_EQ(WTERMSIG(wait_status), SIGKILL);
  ASSERT_TRUE(outcome);
  EXPECT_EQ(outcome->exit_status, 0);
}

// The test writes the messages of remote agents.
class RemoteAgents : public testing::Test {
 protected:
  void start_group(const JobDescription& job) {
    job_ = job;
    group_.emplace(loop_, job_,
                   AgentGroup::Handlers{.on_diagnostic = [this](const Diagnostic&) { ++diagnostic_count_; },
                                        .on_ended = [this](const JobOutcome& outcome) { outcome_ = outcome; }});
    for (int slot = 0; slot < job.get_slot_count(); ++slot) {
      auto [launcher_end, agent_end] = create_duplex_pair();
      group_->add_agent({.slot = slot, .control = std::move(launcher_end)});
      agents_.push_back(std::move(agent_end));
    }
  }

  // Returns once the group has read `message`.
  void send_message(int slot, const AgentMessage& message) {
    const int expected_count = diagnostic_count_ + (std::holds_alternative<Diagnostic>(message) ? 2 : 1);
    write_blocking(agents_[slot].write_end.get(),
                   frame_message(encode(message)) + frame_message(encode(AgentMessage(Diagnostic()))));
    while (diagnostic_count_ < expected_count) loop_.run_once();
  }

  // Runs the loop for longer than the launcher's silence timeout, by the group's own measure of time.
  void run_past_silence_timeout(const std::vector<int>& live_slots) {
    Duration observed_time{};
    const ObserverTimer timer(loop_, 250ms, [&](Duration time) {
      observed_time += time;
      for (const int slot : live_slots)
        write_blocking(agents_[slot].write_end.get(), frame_message(encode(AgentMessage(AgentHeartbeat()))));
    });
    while (!outcome_ && observed_time < get_launcher_silence_timeout(job_) + 1s) loop_.run_once();
  }

  JobOutcome wait_for_outcome() {
    agents_.clear();
    while (!outcome_) loop_.run_once();
    return *outcome_;
  }

  EventLoop loop_;
  JobDescription job_;
  std::optional<AgentGroup> group_;
  std::vector<DuplexDescriptors> agents_;
  std::optional<JobOutcome> outcome_;
  int diagnostic_count_ = 0;
};

TEST_F(RemoteAgents, TheSuccessOfASpareDoesNotCoverAnInterruptedLastCopy) {
  start_group({.placement = Placement::create_even(2, 2), .spare_count = 1, .archive_directory = "A"});
  send_message(2, JobOutcome{0});
  group_->kill_agents({143, "interrupted by signal 15"});
  const JobOutcome outcome = wait_for_outcome();
  EXPECT_EQ(outcome.exit_status, 143);
  EXPECT_THAT(outcome.text, testing::HasSubstr("cannot copy the last checkpoint to --archive-dir A"));
}

TEST_F(RemoteAgents, OneNodeConfirmsTheLastCopy) {
  start_group({.placement = Placement::create_even(2, 2), .spare_count = 1, .archive_directory = "A"});
  send_message(1, ArchiveSuccess());
  send_message(1, JobOutcome{0});
  EXPECT_EQ(wait_for_outcome(), JobOutcome{0});
}

TEST_F(RemoteAgents, TheOutcomeOfAReplacedNodeDoesNotEndAJobThatIsBrieflySilent) {
  start_group({.placement = Placement::create_even(2, 2), .spare_count = 1, .failure_timeout_s = 1});
  for (const int slot : {0, 2}) send_message(slot, Diagnostic{"restart", 2});
  send_message(1, JobOutcome{1});
  run_past_silence_timeout({});
  ASSERT_FALSE(outcome_);
  send_message(0, JobOutcome{0});
  EXPECT_EQ(wait_for_outcome().exit_status, 0);
}

TEST_F(RemoteAgents, SurvivorsAreNotInterruptedWhenTheReplacedNodesOutnumberThem) {
  start_group({.placement = Placement::create_even(5, 5), .failure_timeout_s = 1});
  for (const int slot : {0, 1}) send_message(slot, Diagnostic{"restart", 3});
  for (const int slot : {2, 3, 4}) send_message(slot, JobOutcome{1});
  run_past_silence_timeout({0, 1});
  pollfd request{.fd = agents_[0].read_end.get(), .events = POLLIN};
  EXPECT_EQ(::poll(&request, 1, 0), 0);
}

}  // namespace
}  // namespace libra
