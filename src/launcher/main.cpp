#include <cstdio>
#include <filesystem>

#include "agent/ranks/child_ranks.h"
#include "base/output_descriptors.h"
#include "image/image_protocol.h"
#include "image/restorer.h"
#include "launcher/attached_launch.h"
#include "launcher/ignored_settings.h"
#include "launcher/inherited_children.h"
#include "launcher/job_plan.h"
#include "launcher/local_launch.h"
#include "launcher/parse_number.h"
#include "launcher/relay.h"
#include "launcher/relay_protocol.h"
#include "launcher/remote_launch.h"
#include "launcher/remote_shell.h"
#include "launcher/stored_agent.h"
#include "launcher/time_limit.h"
#include "process/descriptors.h"
#include "process/signal_reader.h"
#include "process/signal_recorder.h"
#include "transport/foreign_launcher.h"

namespace libra {
namespace {

// Only for a job on one machine: elsewhere a host that replaces a lost one has no such directory.
void check_resumed_directory(const JobDescription& job) {
  if (job.start_mode != StartMode::kResume || !job.archive_directory.empty() ||
      std::filesystem::exists(job.checkpoint_directory))
    return;
  throw_error(ErrorClass::kArgument, "--resume: --checkpoint-dir {} does not exist, so it holds no checkpoint",
              job.checkpoint_directory);
}

int run_job(const CommandLine& command, const std::vector<std::string>& arguments, rlim_t rank_descriptor_limit) {
  block_signals({SIGUSR1, SIGUSR2});  // until the launcher reads them
  JobPlan plan = plan_job(command, find_allocation(command));
  const bool is_remote = plan.mode == LaunchMode::kSsh || plan.mode == LaunchMode::kSlurm;
  if (const std::optional<std::string> agent_path = find_stored_agent(plan.job)) {
    hand_over_to_stored_agent(*agent_path, is_remote, arguments, rank_descriptor_limit);
    plan.job.is_image_resume = true;
  }
  report_ignored_settings(command, plan.mode);
  if (!plan.job.is_time_limit_explicit && !plan.job.checkpoint_directory.empty()) {
    if (const auto remaining_s = query_remaining_time()) plan.job.time_limit_s = std::max(*remaining_s, kMinTimeLimitS);
  }
  if (is_remote) return run_remote_job(plan, command.ssh_command);
  check_programs_exist(plan.job);
  if (plan.mode == LaunchMode::kJoin) return run_join_node(plan, command, rank_descriptor_limit);
  check_resumed_directory(plan.job);
  return run_local_job(plan.job, rank_descriptor_limit);
}

int print_information(const std::string& text) {
  if (write_blocking(STDOUT_FILENO, text) && confirm_writes(STDOUT_FILENO)) return 0;
  std::perror("mpiexec: cannot write to stdout");
  return 1;
}

int run_mpiexec(const std::vector<std::string>& arguments) {
  if (!arguments.empty() && arguments[0] == kRestorerProcessName) return run_restorer();
  reserve_standard_descriptors();
  const rlim_t rank_descriptor_limit = raise_descriptor_limit().rlim_cur;
  for (const int signal_number : {SIGPIPE, SIGXFSZ, SIGUSR1, SIGUSR2}) ::signal(signal_number, SIG_IGN);
  ::signal(SIGCHLD, SIG_DFL);
  if (arguments.size() >= 2 && arguments[1] == kRelayOption) {
    if (arguments.back() == kGreetOption) request_bootstrap();
    return run_relay(rank_descriptor_limit);
  }
  if (arguments.size() > 2 && arguments[1] == kRemoteShellOption)
    return run_remote_shell({arguments.begin() + 2, arguments.end()});
  const auto parse_argument = [&](int index) { return parse_count(arguments[1], arguments[index], 0); };
  if (arguments.size() == 3 && arguments[1] == kRecordSignalsOption) run_signal_recorder(parse_argument(2));
  if (arguments.size() == 5 && arguments[1] == kAttachTaskOption)
    return run_task_helper(FileDescriptor(parse_argument(2)), parse_argument(3), parse_argument(4));
  record_inherited_children();
  const CommandLine command = parse_command_line(arguments);
  return command.information ? print_information(*command.information)
                             : run_job(command, arguments, rank_descriptor_limit);
}

}  // namespace
}  // namespace libra

int main(int argument_count, char** arguments) {
  try {
    return libra::run_mpiexec({arguments, arguments + argument_count});
  } catch (const std::exception& error) {
    std::fprintf(stderr, "mpiexec: %s\n", error.what());
    return libra::kUsageStatus;
  }
}
