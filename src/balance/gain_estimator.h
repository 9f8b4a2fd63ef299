// Decides from measurements whether the swaps of cores shorten the phases of one node.
//
// It divides the time into windows of whole phases, each with or without swaps. A window's *efficiency* is the mean
// computing time of the ranks over the time in which any of them computes. Swaps raise it if the cores differ, but not
// if the work does. The setting that loses gets a trial window at growing intervals.
//
// The efficiency does not show what swaps cost all ranks alike. So they also stop if the trials show that an operation
// takes longer with them, which needs more windows because the speed of a host varies.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/clock.h"

namespace libra {

// Stands for the time since the previous sample.
struct NodeActivity {
  Duration interval{};
  double computing_share = 0;         // of the ranks
  std::uint64_t operation_count = 0;  // that the ranks have started
  bool is_phase_boundary = false;
};

class GainEstimator {
 public:
  void record_activity(const NodeActivity& activity);
  bool should_swap() const { return prefers_swaps_ != is_trial_; }

 private:
  struct Window {
    Duration length{};
    double span_s = 0;
    double mean_computing_s = 0;
    std::uint64_t operation_count = 0;
  };

  void finish_window();
  void compare_operation_times(double operation_time_s);
  bool are_swaps_slower() const;

  Window window_;
  std::optional<double> plain_efficiency_;
  std::optional<double> swapped_efficiency_;
  double last_operation_time_s_ = 0;
  std::deque<double> slowdowns_;  // logarithms of the time per operation with swaps over that without, by trial
  bool prefers_swaps_ = false;
  bool is_trial_ = false;
  int trial_interval_ = 1;  // in windows
  int window_count_ = 0;    // since the last trial
};

}  // namespace libra
