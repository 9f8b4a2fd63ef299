#pragma once

#include "base/clock.h"
#include "transport/node_segment.h"

namespace libra {

// Keeps the ranks of a job that fills its host evenly spread over the cores, with consecutive ranks together.
//
// The kernel leaves two polling ranks on one core for a long time, and then every step waits for them. A waiting rank
// therefore moves itself back to its own core. It does not stay bound: the program's threads and the load balancer keep
// all cores (journal/waiting.md).
class HomeCore {
 public:
  HomeCore(const NodeSegment& segment, int local_index);

  void return_if_displaced(TimePoint now) {
    if (now >= next_check_time_) check_core(now);
  }

 private:
  void check_core(TimePoint now);

  int core_ = 0;
  TimePoint next_check_time_ = TimePoint::max();
};

}  // namespace libra
