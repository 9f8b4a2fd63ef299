// Measures for how long the network has kept a link from delivering, over all of its connections. Heartbeats do not
// show that: they are small, and their connections are old.
//
// Time counts while no connection can be made, or while segments are in flight and the peer's kernel acknowledges no
// new byte of the stream on the current connection, or while many connections in a row fail to deliver one frame. It
// does not count for a peer that is slow to read, nor while this process is paused.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace libra {

class BlockageMeter {
 public:
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(500);
  static constexpr std::uint64_t kMaxResendCount = 50;

  struct Sample {
    std::uint64_t delivered_offset = 0;
    bool has_segments_in_flight = false;
    bool is_connecting = false;
    std::uint64_t resend_count = 0;  // of the oldest unacknowledged frame
  };

  explicit BlockageMeter(TimePoint now) : sample_time_(now) {}

  // The connection resends from `acknowledged_offset`, and the delivery of resent bytes is progress too.
  void record_connection(std::uint64_t acknowledged_offset) {
    connection_time_ = {};
    delivered_offset_ = acknowledged_offset;
  }

  void record_sample(TimePoint now, const Sample& sample) {
    const Duration elapsed = std::min(now - sample_time_, 2 * kSampleInterval);
    sample_time_ = now;
    connection_time_ = sample.is_connecting ? connection_time_ + elapsed : Duration::zero();
    resend_time_ = sample.resend_count > kMaxResendCount ? resend_time_ + elapsed : Duration::zero();
    // A new connection has nothing in flight for a moment, so one such sample does not reset the time.
    loss_time_ = std::max(loss_time_ + (sample.has_segments_in_flight ? elapsed : -2 * elapsed), Duration::zero());
    if (sample.delivered_offset <= delivered_offset_) return;
    delivered_offset_ = sample.delivered_offset;
    connection_time_ = loss_time_ = {};
  }

  TimePoint get_next_sample_time() const { return sample_time_ + kSampleInterval; }
  Duration get_blocked_time() const { return std::max({connection_time_, loss_time_, resend_time_}); }

 private:
  TimePoint sample_time_;
  std::uint64_t delivered_offset_ = 0;
  Duration connection_time_{};
  Duration loss_time_{};
  Duration resend_time_{};
};

}  // namespace libra
