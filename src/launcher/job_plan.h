// Checks that the options agree with each other, selects how the agents start, and places the ranks.
#pragma once

#include "launcher/command_line.h"
#include "launcher/host_list.h"

namespace libra {

enum class LaunchMode { kLocal, kJoin, kSsh, kSlurm };

struct JobPlan {
  LaunchMode mode = LaunchMode::kLocal;
  JobDescription job;
  std::vector<std::string> host_names;  // by slot, for kSsh and kSlurm
};

// Returns the hosts of the Slurm allocation that this process runs in, if any.
std::vector<Host> list_slurm_hosts();

// Throws an Error that names the options which contradict each other.
JobPlan plan_job(const CommandLine& command, const std::vector<Host>& slurm_hosts);

// Returns whether `name` denotes this machine without a name lookup.
bool is_own_host_name(const std::string& name);

}  // namespace libra
