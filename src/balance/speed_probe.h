// Measures how fast this host would run a rank, whatever the program's work.
//
// The result is the product of:
// - the rate of a fixed kernel per processor second, in short samples on all cores in turn. It shows a slower
//   processor, a lower clock, and a hardware thread that shares its core. The samples take 1% of one core. An idle
//   host is faster, so there are none unless half of the ranks, or of the cores, are in use;
// - the share of the processor time for which the ranks were runnable that they have got, which shows other processes
//   and a CPU quota. What the agent and its traffic have taken counts as theirs, since it would follow them to another
//   host;
// - the share of the cores' busy time that the hypervisor has not withheld.
// A host without ranks runs the kernel in their place, so that it is measured under the same load.
#pragma once

#include <sys/types.h>

#include <functional>
#include <stop_token>
#include <vector>

#include "base/clock.h"

namespace libra {

struct SpeedProbeOptions {
  Duration duration{};
  int rank_count = 1;            // for which the result is to hold, if they outnumber the cores
  std::vector<pid_t> rank_pids;  // empty on a spare
  std::function<bool(pid_t)> is_runnable;
};

struct SpeedFactors {
  double kernel_rate = 0;  // runs per second for one rank; 0 if there were too few samples
  double running_share = 1;
  double granted_share = 1;

  double compute_speed() const { return kernel_rate * running_share * granted_share; }
};

// Blocks for `duration`, and changes the affinity mask of the calling thread. Throws std::system_error if a thread
// cannot start.
SpeedFactors measure_host_speed(const SpeedProbeOptions& options, const std::stop_token& stop);

// Returns a digest of this machine, and of the cores and the control groups of this process.
std::uint64_t read_hardware_id();

}  // namespace libra
