// Finds in the summaries of a whole job the ranks and nodes that hold it up.
//
// From outside, an endless loop looks like a long serial phase, and a slow host like one with more work. So a finding
// states a measurement, and is not repeated for what the job does regularly.
#pragma once

#include <set>

#include "base/placement.h"
#include "progress/progress_summary.h"

namespace libra {

struct SlowNode {
  NodeLoad load;
  int median_busy_percent = 0;
};

struct DelayFindings {
  std::vector<int> stalling_ranks;  // outside MPI for `stall_time`, while at least half of the ranks were blocked
  Duration stall_time{};
  std::vector<int> timed_out_ranks;  // the same for --progress-timeout
  std::vector<SlowNode> slow_nodes;
};

class DelayDetector {
 public:
  explicit DelayDetector(Placement placement) : placement_(std::move(placement)) {}

  // `interval` is the time since the last call.
  DelayFindings check_summary(const ProgressSummary& summary, Duration interval);

 private:
  bool is_job_stalled(const StallSummary& stall) const;
  void check_for_stall(const StallSummary& stall, Duration interval, DelayFindings& findings);
  std::vector<SlowNode> list_slow_nodes(const ProgressSummary& summary, Duration interval);

  Placement placement_;
  Duration stall_time_{};  // of the current stall, if there is one
  Duration next_note_time_ = kProgressWindow;
  bool has_noted_stall_ = false;
  bool has_timed_out_ = false;
  std::optional<double> lowest_imbalance_;      // the busiest node's load over the median one's
  std::map<int, Duration> extreme_load_times_;  // by node index
  std::set<int> named_nodes_;
  std::set<int> stalling_nodes_;
};

}  // namespace libra
