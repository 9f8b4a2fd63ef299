#include <cstdio>

#include "agent/child_ranks.h"
#include "launcher/job_plan.h"
#include "launcher/launcher.h"
#include "launcher/local_launch.h"
#include "process/descriptors.h"
#include "process/process_tree.h"

namespace libra {
namespace {

constexpr int kUsageStatus = 2;

int run_mpiexec(const std::vector<std::string>& arguments) {
  ensure_standard_descriptors();
  const CommandLine command = parse_command_line(arguments);
  if (command.information) return std::fputs(command.information->c_str(), stdout) < 0 ? 1 : 0;
  const JobPlan plan = plan_job(command, list_slurm_hosts());
  for (const Program& program : plan.job.programs) locate_program(program);
  const rlim_t rank_descriptor_limit = raise_descriptor_limit().rlim_cur;
  become_subreaper();
  block_launcher_signals();
  if (plan.mode == LaunchMode::kJoin) return run_join_node(plan.job, command, rank_descriptor_limit);
  if (plan.mode != LaunchMode::kLocal) throw_error(ErrorClass::kArgument, "other hosts need the join mode");
  return run_local_job(plan.job, rank_descriptor_limit);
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
