// One node's part in naming what holds up a job, for one attempt. It does no I/O of its own.
//
// Each node sends the summary of its subtree to its parent every second, and node 0 reports the findings. Cost: one
// message of bounded size per node and interval, and a delay of one interval per level of the tree.
#pragma once

#include <functional>
#include <string>

#include "progress/delay_detector.h"
#include "progress/progress_meter.h"
#include "progress/slow_host_mode.h"

namespace libra {

class ProgressMonitor {
 public:
  struct Handlers {
    std::function<void(const ProgressSummary& summary)> send_to_parent;
    // The rest run on node 0 only.
    std::function<std::string(int node_index)> format_node;  // as "node 2 (HOST)"
    std::function<void(const std::string& text)> on_note;
    std::function<void(const std::vector<int>& ranks, const std::string& text)> on_timeout;
    std::function<void(const RecentLoads& loads)> on_recent_loads;  // may be empty
  };

  // A zero `timeout` disables on_timeout.
  ProgressMonitor(const Placement& placement, int node_index, Duration timeout, Handlers handlers,
                  SlowHostMode slow_host_mode = SlowHostMode::kWarn, int core_count = INT_MAX);

  void record_samples(std::span<const RankSample> samples, Duration interval);
  void record_wait(int local_index) { meter_.record_wait(local_index); }
  void handle_summary(int child_index, ProgressSummary summary) { child_summaries_[child_index] = std::move(summary); }

 private:
  std::string format_nodes_of_ranks(const std::vector<int>& ranks) const;
  void report_findings(const DelayFindings& findings) const;

  Placement placement_;
  Duration timeout_;
  Handlers handlers_;
  SlowHostMode slow_host_mode_;
  ProgressMeter meter_;
  std::optional<DelayDetector> detector_;  // on node 0
  std::map<int, ProgressSummary> child_summaries_;
  Duration summary_age_{};
};

}  // namespace libra
