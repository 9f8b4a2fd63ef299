#include "launcher/ignored_settings.h"

#include <cstdio>
#include <fstream>

#include "launcher/job_plan.h"

namespace libra {
namespace {

// An allocation of this host alone makes no difference to a command with a rank count.
bool changes_placement(const std::string& host_file_path, const CommandLine& command) {
  std::ifstream file(host_file_path);
  const bool has_rank_count = command.ranks_per_node || command.job.programs.front().rank_count > 0;
  for (std::string name, remainder; file >> name; std::getline(file, remainder)) {
    if (!has_rank_count || !(is_own_host_name(name) || is_own_host_name(name.substr(0, name.find('.'))))) return true;
  }
  return false;
}

}  // namespace

void report_ignored_settings(const CommandLine& command) {
  for (const std::string& name : command.mca_names) {
    if (name.ends_with("_if_include") || name.ends_with("_if_exclude"))
      std::fprintf(stderr, "mpiexec: warning: --mca %s is ignored; Libra cannot select a network interface\n",
                   name.c_str());
  }
  if (command.hosts || command.host_file || command.node_count || command.virtual_node_count ||
      find_variable("SLURM_JOB_NODELIST"))
    return;
  for (const char* variable : {"PBS_NODEFILE", "LSB_DJOB_HOSTFILE", "PE_HOSTFILE"}) {
    if (const auto path = find_variable(variable); path && changes_placement(*path, command))
      std::fprintf(stderr, "mpiexec: warning: %s is ignored, so the job runs on this host only; pass --hostfile\n",
                   variable);
  }
}

}  // namespace libra
