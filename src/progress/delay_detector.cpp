#include "progress/delay_detector.h"

#include <algorithm>
#include <utility>

namespace libra {
namespace {

// A node that waits for more of the time is not what the job waits for.
constexpr int kMinBusyPercent = 75;
// A host at half speed reaches both of these in three quarters of the window.
constexpr double kMinImbalance = 1.7;
constexpr double kMinImbalanceGrowth = 1.5;
// This needs no earlier measurement.
constexpr double kExtremeImbalance = 4;
// A serial phase that is too short for the note of a stall keeps the imbalance extreme for less than this time.
constexpr Duration kMaxSerialPhaseEffect = std::chrono::seconds(20);
constexpr std::size_t kMaxNamedNodeCount = 16;
// By which a stall must exceed all earlier ones for a further note.
constexpr Duration kStallMargin = std::chrono::seconds(10);

}  // namespace

DelayFindings DelayDetector::check_summary(const ProgressSummary& summary, Duration interval) {
  DelayFindings findings;
  if (is_job_stalled(summary.timeout_stall) && !std::exchange(has_timed_out_, true))
    findings.timed_out_ranks = summary.timeout_stall.absent_ranks;
  check_for_stall(summary.window_stall, interval, findings);
  findings.slow_nodes = list_slow_nodes(summary, interval);
  return findings;
}

bool DelayDetector::is_job_stalled(const StallSummary& stall) const {
  return !stall.absent_ranks.empty() && 2 * stall.blocked_count >= placement_.get_rank_count();
}

void DelayDetector::check_for_stall(const StallSummary& stall, Duration interval, DelayFindings& findings) {
  if (!is_job_stalled(stall)) {
    if (std::exchange(has_noted_stall_, false)) next_note_time_ = stall_time_ + kStallMargin;
    stall_time_ = {};
    return;
  }
  stall_time_ = stall_time_ == Duration::zero() ? kProgressWindow : stall_time_ + interval;
  if (stall_time_ < next_note_time_ || std::exchange(has_noted_stall_, true)) return;
  findings.stalling_ranks = stall.absent_ranks;
  findings.stall_time = stall_time_;
  for (const int rank : stall.absent_ranks) stalling_nodes_.insert(placement_.get_node_index(rank));
}

std::vector<SlowNode> DelayDetector::list_slow_nodes(const ProgressSummary& summary, Duration interval) {
  const std::optional<int> median_percent = find_median(summary.node_counts, placement_.get_node_count());
  if (!median_percent) return {};
  const auto get_imbalance = [&](const NodeLoad& load) {
    return 1.0 * load.busy_percent / std::max(*median_percent, 1);
  };
  const double job_imbalance = std::max(get_imbalance(summary.busiest_nodes.front()), 1.0);
  lowest_imbalance_ = std::min(lowest_imbalance_.value_or(job_imbalance), job_imbalance);
  std::map<int, Duration> earlier_times = std::exchange(extreme_load_times_, {});
  std::vector<SlowNode> slow_nodes;
  for (const NodeLoad& load : summary.busiest_nodes) {
    if (load.busy_percent < kMinBusyPercent || load.ranks.empty() ||
        (!load.is_steady && stalling_nodes_.contains(load.node_index)))
      continue;
    const double imbalance = get_imbalance(load);
    const bool has_slowed =
        load.is_steady && imbalance >= std::max(kMinImbalance, kMinImbalanceGrowth * *lowest_imbalance_);
    const Duration extreme_time =
        imbalance >= kExtremeImbalance ? earlier_times[load.node_index] + interval : Duration::zero();
    extreme_load_times_[load.node_index] = extreme_time;
    const bool is_extreme = extreme_time >= (load.is_steady ? interval : kMaxSerialPhaseEffect);
    if ((has_slowed || is_extreme) && named_nodes_.size() < kMaxNamedNodeCount &&
        named_nodes_.insert(load.node_index).second)
      slow_nodes.push_back({load, *median_percent});
  }
  return slow_nodes;
}

}  // namespace libra
