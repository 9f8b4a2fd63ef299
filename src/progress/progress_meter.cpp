#include "progress/progress_meter.h"

#include <algorithm>

namespace libra {
namespace {

constexpr Duration kPeriodLength = std::chrono::seconds(2);
constexpr std::size_t kRecentPeriodCount = 8;
constexpr Duration kMinRecentWindow = std::chrono::seconds(4);
// Above the longest interval between two heartbeats of a rank.
constexpr Duration kMaxHeartbeatAge = std::chrono::milliseconds(1500);
// The deadlock detector queries a rank that polls at least this often.
constexpr Duration kMaxQueryInterval = std::chrono::seconds(8);

}  // namespace

ProgressMeter::ProgressMeter(int node_index, int first_rank, int rank_count, int core_count)
    : node_index_(node_index), first_rank_(first_rank), core_count_(core_count), ranks_(rank_count) {}

int ProgressMeter::Period::compute_busy_percent() const {
  return static_cast<int>(100 * std::max(std::ranges::max(busy_times), core_busy_time) / length);
}

void ProgressMeter::record_samples(std::span<const RankSample> samples, Duration interval) {
  for (std::size_t index = 0; index < ranks_.size(); ++index) {
    Rank& rank = ranks_[index];
    const RankSample& sample = samples[index];
    const bool is_active = sample.activity_count != rank.sample.activity_count || sample.has_finalized;
    const bool has_heartbeat = sample.heartbeat_count != rank.sample.heartbeat_count;
    rank.heartbeat_age = has_heartbeat ? Duration::zero() : rank.heartbeat_age + interval;
    rank.sample = sample;
    rank.recent_wait_time = is_active ? Duration::zero() : std::max(rank.recent_wait_time - interval, Duration::zero());
    const Duration running_time = is_paused(rank) ? Duration::zero() : interval;
    rank.inactive_time = is_active ? Duration::zero() : rank.inactive_time + running_time;
    rank.absent_time = is_active || sample.is_waiting ? Duration::zero() : rank.absent_time + running_time;
  }
  if (std::ranges::all_of(ranks_, [](const Rank& rank) { return rank.sample.activity_count > 0 && !is_paused(rank); }))
    record_load(interval);
}

void ProgressMeter::record_wait(int local_index) {
  Rank& rank = ranks_.at(local_index);
  rank.absent_time = {};
  rank.recent_wait_time = kMaxQueryInterval;
}

std::optional<NodeLoad> ProgressMeter::find_load() const {
  if (!has_measured_for(kProgressWindow)) return std::nullopt;
  const Period window = join_last_periods(periods_.size());
  const std::vector<Duration>& busy_times = window.busy_times;
  const Duration longest_time = std::ranges::max(busy_times);
  NodeLoad load{node_index_, window.compute_busy_percent(), std::ranges::none_of(periods_, &Period::has_long_absence)};
  for (int index = 0; index < std::ssize(ranks_) && load.ranks.size() < kMaxListedRankCount; ++index) {
    if (5 * busy_times[index] >= 4 * longest_time && ranks_[index].recent_wait_time == Duration::zero())
      load.ranks.push_back(first_rank_ + index);
  }
  return load;
}

ProgressSummary ProgressMeter::create_summary(Duration timeout) const {
  ProgressSummary summary{summarize_stall(kProgressWindow)};
  if (timeout > Duration::zero()) summary.timeout_stall = summarize_stall(timeout);
  if (const std::optional<NodeLoad> load = find_load()) {
    summary.node_counts[load->busy_percent] = 1;
    summary.busiest_nodes = {*load};
  }
  if (has_measured_for(kMinRecentWindow)) {
    const int busy_percent = join_last_periods(kRecentPeriodCount).compute_busy_percent();
    summary.recent_loads = {{{busy_percent, 1}}, {{node_index_, busy_percent}}};
  }
  return summary;
}

bool ProgressMeter::has_measured_for(Duration time) const {
  return measured_time_ >= time &&
         std::ranges::none_of(ranks_, [](const Rank& rank) { return rank.sample.has_finalized; });
}

ProgressMeter::Period ProgressMeter::join_last_periods(std::size_t count) const {
  Period window{std::vector<Duration>(ranks_.size())};
  for (std::size_t index = periods_.size() - std::min(count, periods_.size()); index < periods_.size(); ++index) {
    std::ranges::transform(window.busy_times, periods_[index].busy_times, window.busy_times.begin(), std::plus());
    window.length += periods_[index].length;
    window.core_busy_time += periods_[index].core_busy_time;
  }
  return window;
}

// A suspension or a debugger stops the heartbeat, and that time counts for nothing.
bool ProgressMeter::is_paused(const Rank& rank) {
  return rank.sample.activity_count > 0 && rank.heartbeat_age > kMaxHeartbeatAge;
}

void ProgressMeter::record_load(Duration interval) {
  if (periods_.empty() || periods_.back().length >= kPeriodLength)
    periods_.push_back({std::vector<Duration>(ranks_.size())});
  Period& period = periods_.back();
  period.length += interval;
  measured_time_ += interval;
  const auto busy_count = std::ranges::count_if(ranks_, [](const Rank& rank) { return !rank.sample.is_waiting; });
  period.core_busy_time += interval * std::min<std::ptrdiff_t>(busy_count, core_count_) / core_count_;
  for (std::size_t index = 0; index < ranks_.size(); ++index) {
    if (!ranks_[index].sample.is_waiting) period.busy_times[index] += interval;
    period.has_long_absence |= ranks_[index].absent_time >= kProgressWindow / 4;
  }
  for (; measured_time_ - periods_.front().length >= kProgressWindow; periods_.pop_front())
    measured_time_ -= periods_.front().length;
}

StallSummary ProgressMeter::summarize_stall(Duration threshold) const {
  StallSummary stall;
  for (int index = 0; index < std::ssize(ranks_); ++index) {
    const Rank& rank = ranks_[index];
    if (rank.absent_time >= threshold) {
      if (stall.absent_ranks.size() < kMaxListedRankCount) stall.absent_ranks.push_back(first_rank_ + index);
    } else if (rank.inactive_time >= threshold && rank.absent_time < kMaxQueryInterval) {
      ++stall.blocked_count;
    }
  }
  return stall;
}

}  // namespace libra
