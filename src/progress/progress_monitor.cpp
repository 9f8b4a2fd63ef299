#include "progress/progress_monitor.h"

#include <utility>

#include "base/format.h"
#include "base/rank_list.h"

namespace libra {
namespace {

constexpr Duration kSummaryInterval = std::chrono::seconds(1);
constexpr std::size_t kMaxRankListLength = 120;

}  // namespace

ProgressMonitor::ProgressMonitor(const Placement& placement, int node_index, Duration timeout, Handlers handlers,
                                 SlowHostMode slow_host_mode, int core_count)
    : placement_(placement),
      timeout_(timeout),
      handlers_(std::move(handlers)),
      slow_host_mode_(slow_host_mode),
      meter_(node_index, placement.get_first_rank(node_index), placement.get_local_rank_count(node_index), core_count) {
  if (node_index == 0) detector_.emplace(placement);
}

void ProgressMonitor::record_samples(std::span<const RankSample> samples, Duration interval) {
  meter_.record_samples(samples, interval);
  summary_age_ += interval;
  if (summary_age_ < kSummaryInterval) return;
  const Duration elapsed_time = std::exchange(summary_age_, {});
  ProgressSummary summary = meter_.create_summary(timeout_);
  for (const auto& [index, child_summary] : child_summaries_) summary.merge(child_summary);
  if (!detector_) return handlers_.send_to_parent(summary);
  report_findings(detector_->check_summary(summary, elapsed_time));
  if (slow_host_mode_ != SlowHostMode::kIgnore && handlers_.on_recent_loads)
    handlers_.on_recent_loads(summary.recent_loads);
}

// `ranks` is ascending.
std::string ProgressMonitor::format_nodes_of_ranks(const std::vector<int>& ranks) const {
  const int node_index = placement_.get_node_index(ranks.front());
  return handlers_.format_node(node_index) +
         (placement_.get_node_index(ranks.back()) == node_index ? "" : " and others");
}

void ProgressMonitor::report_findings(const DelayFindings& findings) const {
  if (const std::vector<int>& ranks = findings.timed_out_ranks; !ranks.empty()) {
    return handlers_.on_timeout(
        ranks, format_text("{} failed: outside MPI for --progress-timeout of {:g} s on {}, while the job waited",
                           format_rank_list(ranks, kMaxRankListLength), convert_to_seconds(timeout_),
                           format_nodes_of_ranks(ranks)));
  }
  if (const std::vector<int>& ranks = findings.stalling_ranks; !ranks.empty()) {
    handlers_.on_note(format_text(
        "note: the job has waited {:.0f} s for {} on {}, outside MPI{}", convert_to_seconds(findings.stall_time),
        format_rank_list(ranks, kMaxRankListLength), format_nodes_of_ranks(ranks),
        timeout_ > Duration::zero() ? "" : "; if that is no serial phase, --progress-timeout limits it"));
  }
  if (slow_host_mode_ == SlowHostMode::kIgnore) return;
  for (const auto& [load, median_busy_percent] : findings.slow_nodes) {
    handlers_.on_note(format_text(
        "note: the job waits for {} on {}, busy for {}% of the last {:g} s against {}% on the median node; that host "
        "is slower, or those ranks have more work",
        format_rank_list(load.ranks, kMaxRankListLength), handlers_.format_node(load.node_index), load.busy_percent,
        convert_to_seconds(kProgressWindow), median_busy_percent));
  }
}

}  // namespace libra
