#include "launcher/agent_process.h"

#include <sys/prctl.h>

#include <csignal>
#include <cstdio>
#include <limits>

#include "agent/resources/descriptor_budget.h"
#include "process/descriptors.h"
#include "process/spawn.h"
#include "storage/overflow_directory.h"
#include "transport/rank_inheritance.h"

namespace libra {
namespace {

constexpr int kDescriptorsPerRank = 4;
constexpr int kBaseDescriptorCount = 200;

void set_up_agent_descriptors(const JobDescription& job, const AgentOptions& options, const DuplexDescriptors& control,
                              const OutputDescriptors& output) {
  ::dup2(open_null_device().get(), STDIN_FILENO);
  ::dup2(output.output.get(), STDOUT_FILENO);
  ::dup2(output.get_error_descriptor(), STDERR_FILENO);
  std::set<int> kept_descriptors{STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO};
  kept_descriptors.insert({options.endpoint.socket.get(), control.read_end.get(), control.write_end.get()});
  kept_descriptors.insert(options.task_sockets.begin(), options.task_sockets.end());
  kept_descriptors.insert(get_caller_descriptors().begin(), get_caller_descriptors().end());
  close_other_descriptors(std::move(kept_descriptors));
  reserve_shell_descriptors();
  reserve_descriptor_table(kBaseDescriptorCount + kDescriptorsPerRank * job.placement.get_local_rank_count(0));
}

std::shared_ptr<LeaseMapping> create_watchdog_lease(const JobDescription& job) {
  if (job.max_restarts == 0 || job.placement.get_node_count() == 1) return nullptr;
  auto lease = std::make_shared<LeaseMapping>(create_memory_file("libra-lease", sizeof(LeasePage)).get());
  lease->get_page().expiry_time_s.store(std::numeric_limits<double>::infinity());
  return lease;
}

// The objects on the launcher's stack must not be destroyed in this process.
[[noreturn]] void run_agent_process(const JobDescription& job, AgentOptions options, DuplexDescriptors control,
                                    const OutputDescriptors& output) {
  try {
    ::setpgid(0, 0);
    ::prctl(PR_SET_NAME, kAgentProcessName);
    // A stopped agent must notice the exit of its launcher too.
    ::prctl(PR_SET_PDEATHSIG, SIGCONT);
    set_up_agent_descriptors(job, options, control, output);
    run_agent(job, std::move(options), std::move(control));
    if (!job.checkpoint_directory.empty()) storage::remove_unused_overflow_directories();
    std::_Exit(0);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "mpiexec: agent on %s: %s\n", get_host_name().c_str(), error.what());
    std::_Exit(1);
  }
}

}  // namespace

AgentHandle fork_agent(const JobDescription& job, AgentOptions options, bool has_merged_output) {
  check_descriptor_limit(job, has_merged_output);
  auto [launcher_end, agent_end] = create_duplex_pair();
  OutputPipes pipes = create_output_pipes(has_merged_output);
  const int slot = options.slot;
  const std::shared_ptr<LeaseMapping> lease = options.watchdog_lease = create_watchdog_lease(job);
  get_caller_descriptors();  // before the fork, so that the agents share the list, and none makes it beside its threads
  const pid_t pid = check_system_call(::fork(), "create an agent process");
  if (pid == 0) run_agent_process(job, std::move(options), std::move(agent_end), pipes.write_ends);
  return {slot, get_host_name(), pid, std::move(launcher_end), std::move(pipes.read_ends), lease};
}

}  // namespace libra
