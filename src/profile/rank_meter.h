// The counters of one rank for mpiexec --report. They are in zero-filled shared memory, so they survive a crash.
//
// Invariant: the durations sum to the time from start() or resume() to the last change. A change costs one clock
// reading. The rank writes under the library lock; the agent accesses the meter only while the rank is frozen, or after
// it has exited. A rank may be frozen in the middle of a change, so the agent then writes only what changes do not.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/bytes.h"
#include "base/clock.h"
#include "profile/activity.h"
#include "profile/step_sampler.h"

namespace libra {

class alignas(kCacheLineSize) RankMeter {
 public:
  void start(TimePoint now) {
    start_time_ = now;
    has_started_ = is_running_ = true;
  }

  void stop(TimePoint now) {
    charge_interval(now);
    is_running_ = false;
  }

  // These are for a rank that continues from an image. Its earlier time belongs to an earlier attempt, and none counts
  // until resume().
  void clear_durations() {
    durations_ = {};
    fabric_byte_count_ = 0;
    start_time_ = TimePoint::max();
  }
  void set_clock_offset(Duration offset) { clock_offset_ = offset; }
  void resume(TimePoint agent_time) { start_time_ = agent_time + clock_offset_; }
  void stop_after_exit(TimePoint agent_time) { stop(agent_time + clock_offset_); }

  void enter_call(Activity activity, TimePoint now) {
    charge_interval(now);
    ++open_call_counts_[static_cast<std::size_t>(activity)];
    if (activity == Activity::kCollective) steps_.record_phase_end(Phase::kComputation, now);
  }

  void leave_call(Activity activity, TimePoint now) {
    charge_interval(now);
    --open_call_counts_[static_cast<std::size_t>(activity)];
    if (activity == Activity::kPointToPoint) steps_.record_phase_end(Phase::kExchange, now);
    if (activity == Activity::kCollective) steps_.finish_step(now, start_time_);
  }

  // `byte_count` is negative when a message leaves the unexpected queue.
  void add_unexpected_bytes(std::int64_t byte_count) {
    unexpected_byte_count_ += byte_count;
    peak_unexpected_byte_count_ = std::max(peak_unexpected_byte_count_, unexpected_byte_count_);
  }

  // Under the lock of the direct links.
  void add_fabric_bytes(std::size_t byte_count) { fabric_byte_count_ += byte_count; }

  // The agent may call it while the rank is frozen.
  Activity get_activity() const {
    std::size_t index = kActivityCount - 1;
    while (index > 0 && open_call_counts_[index] == 0) --index;
    return static_cast<Activity>(index);
  }

  // Returns how much of `time` had been charged to `activity`.
  Duration remove_time(Activity activity, Duration time) {
    time = std::min(time, durations_[static_cast<std::size_t>(activity)]);
    durations_[static_cast<std::size_t>(activity)] -= time;
    return time;
  }

  // Counts time that was charged to `activity` as the stall of an image instead.
  void charge_to_checkpoints(Activity activity, Duration time) {
    time = remove_time(activity, time);
    durations_[static_cast<std::size_t>(Activity::kCheckpoint)] += time;
  }

  bool has_started() const { return has_started_; }
  // On the agent's clock. It is in the future if the rank has not resumed.
  TimePoint get_start_time() const {
    return start_time_ == TimePoint::max() ? start_time_ : start_time_ - clock_offset_;
  }
  const StepSampler& get_steps() const { return steps_; }
  const std::array<Duration, kActivityCount>& get_durations() const { return durations_; }
  std::int64_t get_peak_unexpected_byte_count() const { return peak_unexpected_byte_count_; }
  std::uint64_t get_fabric_byte_count() const { return fabric_byte_count_; }

 private:
  void charge_interval(TimePoint now) {
    if (!is_running_) return;
    const TimePoint previous_time = std::max(std::exchange(last_change_time_, now), start_time_);
    if (now > previous_time) durations_[static_cast<std::size_t>(get_activity())] += now - previous_time;
  }

  std::int64_t unexpected_byte_count_;
  std::int64_t peak_unexpected_byte_count_;
  std::uint64_t fabric_byte_count_;
  TimePoint last_change_time_;
  std::array<Duration, kActivityCount> durations_;
  std::array<int, kActivityCount> open_call_counts_;
  bool has_started_;
  bool is_running_;
  TimePoint start_time_;
  Duration clock_offset_;  // the monotonic clock of a restored rank less that of its host
  StepSampler steps_;
};

}  // namespace libra
