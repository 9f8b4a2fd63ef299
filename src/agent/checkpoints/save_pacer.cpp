#include "agent/checkpoints/save_pacer.h"

#include <algorithm>

namespace libra {
namespace {

// A sample during a pause takes the core from a rank, and a late one otherwise lets the transfer do so.
constexpr Duration kPausedSampleInterval = std::chrono::milliseconds(10);
constexpr Duration kRunningSampleInterval = std::chrono::milliseconds(4);
// Bounds the cost of the samples on a node with many ranks.
constexpr int kMinIntervalPerSampleTime = 20;
constexpr Duration kMaxSampleInterval = std::chrono::milliseconds(100);
// A prime, so that the samples do not stay in phase with steps of a round length.
constexpr Duration kLoadSampleInterval = std::chrono::milliseconds(97);
// A machine's last few seconds predict its next minute better than a longer history (journal/save-pacing.md).
constexpr double kLoadTimeConstantS = 4;
// A machine stays slow for a minute or two. A node with this share of long waits in that time will have them again.
constexpr double kHistoryTimeConstantS = 120;
constexpr double kMinLongWaitShare = 0.03;

}  // namespace

SavePacer::SavePacer(EventLoop& loop, const JobDescription& job, const HostSegments& segments,
                     CheckpointService* service)
    : segments_(segments),
      service_(service),
      max_duration_(convert_to_duration(job.checkpoint_pacing_s)),
      image_interval_(convert_to_duration(job.checkpoint_interval_s)),
      timer_(loop, [this] { sample_ranks(); }) {
  if (service != nullptr && max_duration_ > Duration::zero())
    load_timer_.emplace(loop, kLoadSampleInterval, std::bind_front(&SavePacer::sample_load, this));
}

// A program's save should be confirmed before the next one is due, which the last interval predicts.
void SavePacer::handle_transfer(const std::optional<Transfer>& transfer) {
  if (!transfer) was_last_transfer_awaited_ = policy_.is_awaited();
  if (!transfer) return end_transfer();
  const TimePoint now = Clock::now();
  idle_cores_.estimate_load(now - std::exchange(last_sample_time_, now));  // Earlier tests do not count.
  Duration max_duration = max_duration_;
  if (!transfer->is_repair) {
    const Duration interval = now - std::exchange(last_save_time_, now);
    if (transfer->is_periodic) max_duration = std::min(max_duration, interval * 3 / 4);
    if (image_interval_ > Duration::zero()) max_duration = std::min(max_duration, image_interval_);
  }
  policy_ = storage::PacingPolicy(storage::compute_pacing_duration(transfer->byte_count, max_duration),
                                  long_wait_share_ >= kMinLongWaitShare);
  sample_ranks();
}

void SavePacer::end_transfer() {
  timer_.cancel();
  set_pace(storage::Pace::kFullSpeed, LaneThreads::kMaxLaneCount);
}

void SavePacer::disable() {
  max_duration_ = {};
  end_transfer();
}

void SavePacer::sample_ranks() {
  if (policy_.has_ended()) return end_transfer();
  const TimePoint previous_time = std::exchange(last_sample_time_, Clock::now());
  const Duration interval = last_sample_time_ - previous_time;
  const int idle_core_count = idle_cores_.count_idle_cores(interval);
  set_pace(policy_.record_sample(idle_core_count > 0, interval),
           std::clamp(idle_core_count, 1, LaneThreads::kMaxLaneCount));
  timer_.start_after(std::clamp(kMinIntervalPerSampleTime * (Clock::now() - last_sample_time_),
                                pace_ == storage::Pace::kPaused ? kPausedSampleInterval : kRunningSampleInterval,
                                kMaxSampleInterval));
}

// A blocking save is fastest with all holders.
void SavePacer::sample_load(Duration interval) {
  if (segments_.are_ranks_frozen()) return;
  const LoadSample sample = load_counter_.estimate_load(interval);
  long_wait_share_ +=
      ((sample.has_long_wait ? 1 : 0) - long_wait_share_) * convert_to_seconds(interval) / kHistoryTimeConstantS;
  busy_share_ += ((sample.is_busy ? 1 : 0) - busy_share_) * convert_to_seconds(interval) / kLoadTimeConstantS;
  service_->set_busy_percent(was_last_transfer_awaited_ ? 0 : static_cast<int>(100 * busy_share_));
}

void SavePacer::set_pace(storage::Pace pace, int thread_limit) {
  if (pace == pace_ && thread_limit == thread_limit_) return;
  pace_ = pace;
  thread_limit_ = thread_limit;
  service_->set_pace(pace, thread_limit);
}

}  // namespace libra
