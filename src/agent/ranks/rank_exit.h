// How a rank ends, also while its process still exists: a core dump, or the release of memory and files, can take
// minutes.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "transport/node_segment.h"

namespace libra {

struct RankExit {
  std::optional<int> wait_status;  // unknown if another process reaps the rank, or on some kernels until it has exited
  bool is_dumping_core = false;

  bool is_crash() const;
  int get_exit_status() const;
  // Returns a text such as "killed by signal 11" or "exited with status 0 without MPI_Finalize".
  std::string describe(RankPhase phase) const;
};

// In these, `root_pid` is the process that was started as the rank, which may be a wrapper script.

// Returns the process that is between MPI_Init and MPI_Finalize, or 0.
pid_t find_mpi_process(pid_t root_pid, const RankStatus& status);

// Finds a core dump or, between MPI_Init and MPI_Finalize, any exit that has begun.
std::optional<RankExit> find_exit_in_progress(pid_t root_pid, const RankStatus& status);

// Returns whether the process that called MPI_Init has exited below a wrapper or has executed another program.
bool has_mpi_process_ended(pid_t root_pid, const RankStatus& status);

}  // namespace libra
