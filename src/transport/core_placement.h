#pragma once

#include <cstdint>

#include "transport/rank_pairing.h"

namespace libra {

// Runs the periodic checks of HomeCore and RankPairing for one rank. Either check may move the calling thread.
class CorePlacement {
 public:
  CorePlacement(const NodeSegment& segment, int local_index)
      : home_core_(segment, local_index), pairing_(segment, local_index, home_core_, probe_) {}
  CorePlacement(const CorePlacement&) = delete;
  CorePlacement& operator=(const CorePlacement&) = delete;

  void check_if_due(TimePoint now) {
    home_core_.move_if_displaced(now);
    pairing_.check_if_due(now);
  }
  // For tests and short waits, which do not read the clock: every kWaitsPerCheck-th call runs check_if_due.
  void count_wait() {
    if (++wait_count_ % kWaitsPerCheck == 0) check_if_due(Clock::now());
  }

 private:
  static constexpr std::uint32_t kWaitsPerCheck = 32;

  HomeCore home_core_;
  const CoreProbe probe_{};
  RankPairing pairing_;
  std::uint32_t wait_count_ = 0;
};

}  // namespace libra
