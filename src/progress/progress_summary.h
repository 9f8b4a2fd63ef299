// What a subtree of nodes knows about the ranks that hold up the job. Its size does not grow with the subtree.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/codec.h"

namespace libra {

// Both the period over which loads are measured, and the length of a stall that gets a note.
inline constexpr Duration kProgressWindow = std::chrono::seconds(40);
inline constexpr std::size_t kMaxListedRankCount = 64;
inline constexpr std::size_t kMaxRecentLoadCount = 48;

// The ranks that have started no operation for some time.
struct StallSummary {
  int blocked_count = 0;          // in an MPI call
  std::vector<int> absent_ranks;  // outside MPI; the lowest ones

  LIBRA_FIELDS(blocked_count, absent_ranks)
};

// The share of the last kProgressWindow in which the busiest rank of a node has not waited.
struct NodeLoad {
  int node_index = 0;
  int busy_percent = 0;
  bool is_steady = false;  // no rank has been outside MPI for a large part of the window in one piece
  std::vector<int> ranks;  // the lowest of those that were about as busy, and do not poll

  LIBRA_FIELDS(node_index, busy_percent, is_steady, ranks)
};

struct NodeShare {
  int node_index = 0;
  int busy_percent = 0;

  LIBRA_FIELDS(node_index, busy_percent)
};

// As NodeLoad, but of a shorter window and for more nodes.
struct RecentLoads {
  std::map<int, int> node_counts;        // by busy_percent
  std::vector<NodeShare> busiest_nodes;  // busiest first

  LIBRA_FIELDS(node_counts, busiest_nodes)
};

// Returns the lower median of a histogram, or nothing unless that has `node_count` nodes.
std::optional<int> find_median(const std::map<int, int>& node_counts, int node_count);

struct ProgressSummary {
  StallSummary window_stall;            // of kProgressWindow
  StallSummary timeout_stall;           // of --progress-timeout
  std::map<int, int> node_counts;       // by NodeLoad::busy_percent, of the nodes that have measured a whole window
  std::vector<NodeLoad> busiest_nodes;  // busiest first
  RecentLoads recent_loads;

  void merge(const ProgressSummary& other);

  LIBRA_FIELDS(window_stall, timeout_stall, node_counts, busiest_nodes, recent_loads)
};

}  // namespace libra
