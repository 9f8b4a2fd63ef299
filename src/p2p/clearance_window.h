// Bounds the bytes that a rank has cleared for senders on other nodes and not yet read, which its agent may hold.
//
// Within kWindowSize a transfer may have several ranges outstanding. The overflow beyond it is for one range per
// transfer, the first of which is a single fragment, and only for senders with less than kMaxOverflowShare outstanding,
// so that a sender that does not answer cannot stall the others. If such senders fill the overflow too, it grows after
// each timeout without data, and shrinks again as data arrives.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/bytes.h"
#include "base/clock.h"

namespace libra {

class ClearanceWindow {
 public:
  static constexpr std::int64_t kWindowSize = 4 * kMiB;
  static constexpr std::int64_t kOverflowSize = 2 * kMiB;
  static constexpr std::int64_t kMaxOverflowShare = 256 * kKiB;
  static constexpr Duration kDataTimeout = std::chrono::milliseconds(250);

  bool has_space(std::int64_t byte_count) const { return cleared_byte_count_ + byte_count <= kWindowSize; }
  bool is_overflow_full() const { return cleared_byte_count_ >= limit_; }

  void record_clearance(std::int64_t byte_count) { cleared_byte_count_ += byte_count; }
  void record_arrival(std::int64_t byte_count) {
    cleared_byte_count_ -= byte_count;
    has_recent_arrival_ = true;
    limit_ = std::max(kInitialLimit, limit_ - byte_count / kArrivedBytesPerShrunkByte);
  }

  // For a stalled rank with transfers that wait for the overflow. `is_forced` ends a running timeout.
  // Returns whether the overflow has grown.
  bool handle_stall(TimePoint now, bool is_forced) {
    const bool is_silent = !std::exchange(has_recent_arrival_, false);
    if (is_silent && now < deadline_ && !is_forced) return false;
    if (is_silent) limit_ = cleared_byte_count_ + kOverflowSize;
    deadline_ = now + kDataTimeout;
    return is_silent;
  }

 private:
  static constexpr std::int64_t kInitialLimit = kWindowSize + kOverflowSize;
  static constexpr std::int64_t kArrivedBytesPerShrunkByte = 8;

  std::int64_t cleared_byte_count_ = 0;
  std::int64_t limit_ = kInitialLimit;
  bool has_recent_arrival_ = true;
  TimePoint deadline_;
};

}  // namespace libra
