#pragma once

#include <sched.h>

#include <optional>

#include "base/clock.h"
#include "transport/node_segment.h"

namespace libra {

// Keeps ranks spread over the cores without binding them, so the program's threads and the load balancer keep all
// cores.
//
// The kernel leaves two polling ranks on one core for a long time, and then every step waits for them. If the ranks
// fill their host, each has a home core, consecutive ranks together, and moves back to it while it waits. Otherwise a
// rank only leaves a core that a lower rank of its node uses. journal/waiting.md has the measurements.
class HomeCore {
 public:
  HomeCore(const NodeSegment& segment, int local_index);

  bool is_assigned() const { return home_.has_value(); }
  void move_if_displaced(TimePoint now) {
    if (now >= next_check_time_) check_core(now);
  }

 private:
  void check_core(TimePoint now);
  std::optional<int> find_core_without_rank(int current_core, cpu_set_t allowed) const;

  const NodeSegment& segment_;
  const int local_index_;
  std::optional<int> home_;
  TimePoint next_check_time_ = TimePoint::max();
};

}  // namespace libra
