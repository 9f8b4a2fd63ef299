#include "storage/pacing_policy.h"

#include <algorithm>

namespace libra::storage {
namespace {

// With this deadline, a slow one-core machine without idle time still stores 840 MB within about 90 s.
constexpr double kMinBytesPerSecond = 13e6;
// A shorter wait is probably one for messages, which the fragments would delay.
constexpr Duration kMinIdleStreak = std::chrono::milliseconds(20);
// After this streak, or one of kBusyTimeFactor times the busy time so far, the ranks probably wait for the transfer.
constexpr Duration kFullSpeedIdleStreak = std::chrono::seconds(3);
constexpr int kBusyTimeFactor = 4;
// Waiting is useless for a program that has left almost no idle time in this share of the duration.
constexpr double kTrialShare = 1.0 / 3;
constexpr double kMaxPausedShare = 0.98;

}  // namespace

Duration compute_pacing_duration(std::uint64_t byte_count, Duration max_duration) {
  if (byte_count <= kMaxUnpacedByteCount) return {};
  const std::chrono::duration<double> duration(static_cast<double>(byte_count - kMaxUnpacedByteCount) /
                                               kMinBytesPerSecond);
  return std::min(max_duration, std::chrono::duration_cast<Duration>(duration));
}

Pace PacingPolicy::record_sample(bool has_idle_core, Duration interval) {
  if (has_ended()) return Pace::kFullSpeed;
  elapsed_time_ += interval;
  idle_streak_ = has_idle_core ? idle_streak_ + interval : Duration::zero();
  if (!has_idle_core) busy_time_ += interval;
  if (has_idle_core && idle_streak_ >= std::min(kFullSpeedIdleStreak, kBusyTimeFactor * busy_time_))
    return Pace::kFullSpeed;
  const bool is_paused = idle_streak_ < kMinIdleStreak;
  if (is_paused) paused_time_ += interval;
  if (has_ended()) return Pace::kFullSpeed;
  return is_paused ? Pace::kPaused : Pace::kLimited;
}

bool PacingPolicy::has_ended() const {
  return elapsed_time_ >= duration_ || (!expects_idle_time_ && elapsed_time_ >= kTrialShare * duration_ &&
                                        paused_time_ >= kMaxPausedShare * elapsed_time_);
}

}  // namespace libra::storage
