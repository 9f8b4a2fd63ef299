// Estimates the CPU time that a stalled rank spends on polling, so that the rest of its CPU time shows computation.
// It reads no clock until a deadlock query has enabled it, and stops once the rank starts another operation.
#pragma once

#include <atomic>

#include "base/clock.h"

namespace libra {

class PollingMeter {
 public:
  explicit PollingMeter(const std::atomic<std::uint64_t>& activity_count) : activity_count_(activity_count) {}

  void enable();
  bool is_enabled() const { return is_enabled_; }
  // Counts a test that began at `start_time`, and the calling thread's loop since its previous test.
  void record_test(TimePoint start_time, std::size_t request_count);
  // Counts the yields of waits and the polls between them.
  void record_yield() { ++yield_count_; }
  // Counts a failed test of a stalled rank, and returns whether enough have passed to be worth a context switch.
  bool take_yield_turn(std::size_t request_count);
  // `lock_yield_count` is that of the ThreadLock.
  Duration get_polling_time(std::int64_t lock_yield_count) const;

 private:
  const std::atomic<std::uint64_t>& activity_count_;
  std::uint64_t stalled_activity_count_ = 0;
  bool is_enabled_ = false;
  Duration test_time_{};
  std::int64_t yield_count_ = 0;
  std::size_t test_weight_ = 0;  // tests plus their requests, since the last yield
};

}  // namespace libra
