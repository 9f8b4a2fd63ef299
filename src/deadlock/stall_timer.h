// Measures for how long a rank has neither computed nor started or completed an operation.
//
// Computation is the CPU time of all threads beyond what polling, sleeping and waking explain. So a loop of tests that
// spins or sleeps is stalled, and one with work between its tests is not. journal/suspected-deadlock.md has the costs.
#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace libra {

// Totals of one process since it started.
struct UsageSample {
  TimePoint time;
  std::uint64_t operation_count = 0;  // changes when an operation starts or completes
  Duration cpu_time{};
  Duration polling_time{};
  std::int64_t sleep_count = 0;       // voluntary context switches
  std::int64_t preemption_count = 0;  // involuntary ones, and yields to another thread
  Duration system_time{};             // the kernel's part of cpu_time
};

class StallTimer {
 public:
  // Returns the duration of the stall up to `sample`.
  Duration add_sample(const UsageSample& sample);

 private:
  std::optional<UsageSample> previous_sample_;
  Duration stall_duration_{};
  Duration computing_time_{};  // during the stall
};

}  // namespace libra
