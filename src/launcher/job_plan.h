// Checks that the options agree with each other, selects how the agents start, and places the ranks.
#pragma once

#include "launcher/command_line.h"
#include "launcher/host_list.h"

namespace libra {

enum class LaunchMode { kLocal, kJoin, kSsh, kSlurm };

struct JobPlan {
  LaunchMode mode = LaunchMode::kLocal;
  JobDescription job;
  std::vector<std::string> host_names;                 // by slot, for kSsh and kSlurm
  std::map<std::string, std::string> interface_hosts;  // by host name
  NetworkOptions network;
  bool should_release_allocation = false;
};

struct Allocation {
  std::vector<Host> hosts;
  LaunchMode mode = LaunchMode::kSlurm;
};

// Returns the allocation of a batch system that this process runs in, unless `command` selects the hosts itself.
Allocation find_allocation(const CommandLine& command);

// Throws an Error that names the options which contradict each other.
JobPlan plan_job(CommandLine command, const Allocation& allocation);

// Returns whether `name` denotes this machine without a name lookup.
bool is_own_host_name(const std::string& name);

}  // namespace libra
