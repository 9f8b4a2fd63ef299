#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <array>
#include <csignal>
#include <optional>
#include <string>
#include <vector>

#include "affinity/cpu_mask.h"

namespace libra {

struct SpawnOptions {
  std::string executable_path;
  std::vector<std::string> arguments;
  std::vector<std::string> environment;
  // They become descriptors 0, 1 and 2 of the child. Each is above 2 or has that number already.
  std::array<int, 3> standard_descriptors{};
  // They stay open in the child under the same numbers, as those of get_caller_descriptors do. No others do.
  std::vector<int> inherited_descriptors;
  // The child receives it when the calling thread exits.
  int parent_death_signal = SIGKILL;
  std::optional<rlim_t> descriptor_limit;
  // The child stays in the caller's process group, where it can prompt on the terminal.
  bool is_foreground = false;
  // Empty for that of the caller.
  std::string working_directory;
  // Absent for that of the caller.
  std::optional<CpuMask> affinity;
};

// Starts a child, by default in a new process group, with the default action for every signal but a SIGHUP that nohup
// ignores, and returns once it has executed the program. The cost does not depend on the size of the caller's address
// space. Throws if the execution fails.
pid_t spawn_process(const SpawnOptions& options);

// Returns the descriptors that an exec would have kept open at the first call, in ascending order.
const std::vector<int>& get_caller_descriptors();

// Returns the path that a shell would execute for `program`. Throws if it is missing or not executable.
std::string find_executable(const std::string& program);

std::string get_own_executable_path();

}  // namespace libra
