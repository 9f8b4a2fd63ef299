#include "agent/images/image_schedule.h"

#include <algorithm>
#include <cmath>

namespace libra {
namespace {

// The first image measures the cost, and shows early whether the program can be saved.
constexpr double kMinIntervalS = 60;
// Bounds the loss through failures that --node-mtbf does not cover, such as a crash of the program.
constexpr double kMaxIntervalS = 1800;
// Added to the time in which the job has had its restarts, so that an early one is not taken for one per minute.
constexpr double kAssumedFailureFreeTimeS = 3600;
// Saves that are very expensive still take no more than this share of the time.
constexpr double kMaxCostShare = 0.1;
// The share of the unpaced time that the ranks lose, since they compete with the save for cores and network.
constexpr double kStoreCostShare = 0.5;
constexpr Duration kFirstRetryDelay = std::chrono::milliseconds(250);
constexpr int kMaxDoublingCount = 16;

}  // namespace

ImageSchedule::ImageSchedule(const JobDescription& job, int restart_count)
    : is_interval_fixed_(job.checkpoint_interval_s > 0),
      restart_count_(restart_count),
      job_mtbf_s_(job.node_mtbf_days * convert_to_seconds(std::chrono::days(1)) / job.placement.get_node_count()),
      interval_(convert_to_duration(is_interval_fixed_ ? job.checkpoint_interval_s : kMinIntervalS)) {}

// Young's interval minimizes the sum of the time in saves and the expected time that is computed twice.
void ImageSchedule::record_save(Duration stall_time, Duration unpaced_time, Duration job_time) {
  retry_count_ = 0;
  if (is_interval_fixed_) return;
  const double cost_s = convert_to_seconds(stall_time) + kStoreCostShare * convert_to_seconds(unpaced_time);
  const double young_interval_s = std::sqrt(2 * cost_s * estimate_mtbf_s(job_time));
  interval_ =
      convert_to_duration(std::max(std::clamp(young_interval_s, kMinIntervalS, kMaxIntervalS), cost_s / kMaxCostShare));
}

// A restart of any cause discards the work since the last image.
double ImageSchedule::estimate_mtbf_s(Duration job_time) const {
  if (restart_count_ == 0) return job_mtbf_s_;
  return std::min(job_mtbf_s_, (convert_to_seconds(job_time) + kAssumedFailureFreeTimeS) / restart_count_);
}

Duration ImageSchedule::take_retry_delay() {
  return std::min(kFirstRetryDelay * (1 << std::min(retry_count_++, kMaxDoublingCount)), interval_);
}

}  // namespace libra
