#include "balance/gain_estimator.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace libra {
namespace {

constexpr Duration kMinWindowLength = std::chrono::seconds(2);
// For ranks that wait only for their neighbors, so that their phases have no common boundary.
constexpr Duration kMaxWindowLength = std::chrono::seconds(20);
// Above the cost of refilling the caches after each swap.
constexpr double kMinGain = 1.04;
constexpr double kWindowWeight = 0.4;
constexpr int kFirstTrialInterval = 8;
constexpr int kMaxTrialInterval = 64;
constexpr std::size_t kMinComparisonCount = 3;
constexpr std::size_t kMaxComparisonCount = 12;
constexpr double kMinStandardErrorCount = 2;

}  // namespace

void GainEstimator::record_activity(const NodeActivity& activity) {
  const double interval_s = convert_to_seconds(activity.interval);
  window_.length += activity.interval;
  window_.span_s += activity.computing_share > 0 ? interval_s : 0;
  window_.mean_computing_s += activity.computing_share * interval_s;
  window_.operation_count += activity.operation_count;
  if (window_.length >= (activity.is_phase_boundary ? kMinWindowLength : kMaxWindowLength)) finish_window();
}

void GainEstimator::finish_window() {
  const Window window = std::exchange(window_, {});
  if (window.span_s == 0) return;
  std::optional<double>& estimate = should_swap() ? swapped_efficiency_ : plain_efficiency_;
  const double efficiency = window.mean_computing_s / window.span_s;
  estimate = std::lerp(estimate.value_or(efficiency), efficiency, kWindowWeight);
  compare_operation_times(window.operation_count > 0 ? window.span_s / static_cast<double>(window.operation_count) : 0);

  const double required_efficiency = kMinGain * plain_efficiency_.value_or(1);
  const bool prefers_swaps = swapped_efficiency_.value_or(1) > required_efficiency && !are_swaps_slower();
  const bool has_changed = std::exchange(prefers_swaps_, prefers_swaps) != prefers_swaps;
  if (has_changed) {
    trial_interval_ = kFirstTrialInterval;
  } else if (is_trial_) {
    const bool has_trial_won = prefers_swaps_ ? kMinGain * efficiency > swapped_efficiency_.value_or(1)
                                              : efficiency > required_efficiency && !are_swaps_slower();
    trial_interval_ = has_trial_won ? 1 : std::min(2 * trial_interval_, kMaxTrialInterval);
  }
  if (has_changed || is_trial_) window_count_ = 0;
  is_trial_ = window_count_++ >= trial_interval_ && (prefers_swaps_ || required_efficiency < 1);
}

// Only a trial is compared with the window before it. A change of the preference follows an unusual window.
void GainEstimator::compare_operation_times(double operation_time_s) {
  const double previous_time_s = std::exchange(last_operation_time_s_, operation_time_s);
  if (!is_trial_ || previous_time_s == 0 || operation_time_s == 0) return;
  slowdowns_.push_back(std::log(operation_time_s / previous_time_s) * (should_swap() ? 1 : -1));
  if (slowdowns_.size() > kMaxComparisonCount) slowdowns_.pop_front();
}

bool GainEstimator::are_swaps_slower() const {
  if (slowdowns_.size() < kMinComparisonCount) return false;
  const auto count = static_cast<double>(slowdowns_.size());
  const double mean = std::reduce(slowdowns_.begin(), slowdowns_.end()) / count;
  double variance = 0;
  for (const double slowdown : slowdowns_) variance += (slowdown - mean) * (slowdown - mean) / (count - 1);
  return mean > kMinStandardErrorCount * std::sqrt(variance / count);
}

}  // namespace libra
