#pragma once

#include <sched.h>

#include <functional>

#include "base/clock.h"
#include "transport/node_segment.h"

namespace libra {

// Keeps ranks spread over the cores without binding them, so the program's threads and the load balancer keep all
// cores.
//
// The kernel leaves two polling ranks on one core for a long time, and then every step waits for them. If the ranks
// fill their host, each has a home core, consecutive ranks together, and moves back to it while it waits. Otherwise a
// rank only leaves a core that a lower rank of its node uses. journal/placement.md has the measurements.
class HomeCore {
 public:
  HomeCore(const NodeSegment& segment, int local_index);

  bool is_enabled() const { return next_check_time_ != TimePoint::max(); }
  // If so, RankStatus::core_number names the home, and the agent or other ranks may change it.
  bool is_assigned() const { return is_assigned_; }
  void move_if_displaced(TimePoint now) {
    if (now >= next_check_time_ || (is_assigned_ && get_published_core() != core_)) check_core(now);
  }
  // Moves a rank without a home to the next core that no rank uses and that satisfies `is_acceptable(core)`.
  bool try_move_to_spare_core(const std::function<bool(int)>& is_acceptable);

 private:
  int get_published_core() const { return core_number_.load(std::memory_order_relaxed) - 1; }
  void publish_core(int core) { core_number_.store(core + 1, std::memory_order_relaxed); }
  void check_core(TimePoint now);
  void move_to_published_core() const;
  bool has_lower_rank(int core) const;

  const NodeSegment& segment_;
  const int local_index_;
  std::atomic<int>& core_number_;
  bool is_assigned_ = false;
  int core_ = 0;  // at the last check
  Duration check_interval_{};
  TimePoint next_check_time_ = TimePoint::max();
};

}  // namespace libra
