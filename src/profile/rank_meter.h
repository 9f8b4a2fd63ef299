// The counters of one rank for mpiexec --report. They are in zero-filled shared memory, so they survive a crash.
//
// Invariant: the durations sum to the time from start() to the last change. A change costs one clock reading.
// The rank writes under the library lock; the agent accesses the meter only after the rank has exited.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/bytes.h"
#include "base/clock.h"
#include "profile/activity.h"

namespace libra {

class alignas(kCacheLineSize) RankMeter {
 public:
  void start(TimePoint now) {
    last_change_time_ = now;
    has_started_ = is_running_ = true;
  }

  void stop(TimePoint now) {
    charge_interval(now);
    is_running_ = false;
  }

  // For a rank that continues from an image, whose earlier time belongs to an earlier attempt.
  void clear_durations() { durations_ = {}; }

  void enter_call(Activity activity, TimePoint now) {
    charge_interval(now);
    ++open_call_counts_[static_cast<std::size_t>(activity)];
  }

  void leave_call(Activity activity, TimePoint now) {
    charge_interval(now);
    --open_call_counts_[static_cast<std::size_t>(activity)];
  }

  // `byte_count` is negative when a message leaves the unexpected queue.
  void add_unexpected_bytes(std::int64_t byte_count) {
    unexpected_byte_count_ += byte_count;
    peak_unexpected_byte_count_ = std::max(peak_unexpected_byte_count_, unexpected_byte_count_);
  }

  // The agent may call it while the rank is frozen.
  Activity get_activity() const {
    std::size_t index = kActivityCount - 1;
    while (index > 0 && open_call_counts_[index] == 0) --index;
    return static_cast<Activity>(index);
  }

  // Counts time that was charged to `activity` as the stall of an image instead.
  void charge_to_checkpoints(Activity activity, Duration time) {
    time = std::min(time, durations_[static_cast<std::size_t>(activity)]);
    durations_[static_cast<std::size_t>(activity)] -= time;
    durations_[static_cast<std::size_t>(Activity::kCheckpoint)] += time;
  }

  bool has_started() const { return has_started_; }
  const std::array<Duration, kActivityCount>& get_durations() const { return durations_; }
  std::int64_t get_peak_unexpected_byte_count() const { return peak_unexpected_byte_count_; }

 private:
  void charge_interval(TimePoint now) {
    if (!is_running_) return;
    durations_[static_cast<std::size_t>(get_activity())] += now - std::exchange(last_change_time_, now);
  }

  std::int64_t unexpected_byte_count_;
  std::int64_t peak_unexpected_byte_count_;
  TimePoint last_change_time_;
  std::array<Duration, kActivityCount> durations_;
  std::array<int, kActivityCount> open_call_counts_;
  bool has_started_;
  bool is_running_;
};

}  // namespace libra
