// Measures how much of the time the ranks of one node wait, and for how long each has been blocked or outside MPI.
//
// The ranks do no work for it: it takes samples of the state that they publish anyway. A wait that ends while the rank
// still spins counts as busy time. A node's load is the busy time of its busiest rank or, if that is longer, the time
// that its cores need for all ranks: ranks that share a core compute one after the other.
#pragma once

#include <climits>
#include <deque>
#include <span>

#include "progress/progress_summary.h"

namespace libra {

struct RankSample {
  std::uint64_t activity_count = 0;  // zero before MPI_Init
  std::uint64_t heartbeat_count = 0;
  bool is_waiting = false;
  bool has_finalized = false;
};

class ProgressMeter {
 public:
  ProgressMeter(int node_index, int first_rank, int rank_count, int core_count = INT_MAX);

  // `samples` is by local index, and stands for the last `interval`.
  void record_samples(std::span<const RankSample> samples, Duration interval);
  // The rank is in a wait or in a loop of tests.
  void record_wait(int local_index);

  // Returns nothing until all ranks have run for kProgressWindow.
  std::optional<NodeLoad> find_load() const;
  // A zero `timeout` leaves its stall empty.
  ProgressSummary create_summary(Duration timeout) const;

 private:
  struct Rank {
    RankSample sample;
    Duration heartbeat_age{};
    Duration inactive_time{};
    Duration absent_time{};
    Duration recent_wait_time{};  // for which it may still be in the loop of tests of its last record_wait()
  };

  // A part of the window.
  struct Period {
    std::vector<Duration> busy_times;  // by local index
    Duration length{};
    Duration core_busy_time{};  // the mean of the cores
    bool has_long_absence = false;

    int compute_busy_percent() const;
  };

  static bool is_paused(const Rank& rank);
  bool has_measured_for(Duration time) const;
  Period join_last_periods(std::size_t count) const;
  void record_load(Duration interval);
  StallSummary summarize_stall(Duration threshold) const;

  int node_index_;
  int first_rank_;
  int core_count_;
  std::vector<Rank> ranks_;
  std::deque<Period> periods_;  // oldest first
  Duration measured_time_{};    // the sum of their lengths
};

}  // namespace libra
