#include "launcher/agent_group.h"

#include <gtest/gtest.h>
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

}  // namespace
}  // namespace libra
