#include "deadlock/wait_graph.h"

#include <algorithm>
#include <bit>
#include <optional>
#include <tuple>
#include <utility>

namespace libra {
namespace {

class ThresholdGraph {
 public:
  // The node is released once the weights of its released inputs sum to `threshold`.
  int add_node(std::size_t threshold) {
    nodes_.push_back({static_cast<std::int64_t>(threshold)});
    return static_cast<int>(nodes_.size()) - 1;
  }
  void add_input(int node, int input, int weight = 1) { nodes_[input].dependents.emplace_back(node, weight); }
  bool is_released(int node) const { return nodes_[node].missing_count <= 0; }

  void propagate_releases() {
    std::vector<int> released;
    for (int node = 0; node < std::ssize(nodes_); ++node) {
      if (is_released(node)) released.push_back(node);
    }
    for (std::size_t index = 0; index < released.size(); ++index) {
      for (const auto& [dependent, weight] : nodes_[released[index]].dependents) {
        if (is_released(dependent)) continue;
        nodes_[dependent].missing_count -= weight;
        if (is_released(dependent)) released.push_back(dependent);
      }
    }
  }

 private:
  struct Node {
    std::int64_t missing_count;
    std::vector<std::pair<int, int>> dependents;  // with the weights
  };
  std::vector<Node> nodes_;
};

// Node r is the program of rank r. A rank also has a node for each collective call, which the program can start and
// which can continue in the background.
class WaitGraph {
 public:
  WaitGraph(std::span<const WaitReport> reports, int rank_count, const std::set<int>& stopped_ranks,
            WaitCriterion criterion)
      : stopped_ranks_(stopped_ranks), is_certain_(criterion == WaitCriterion::kCertain), reports_by_rank_(rank_count) {
    std::vector<std::size_t> thresholds(rank_count, 0);
    for (const WaitReport& report : reports) {
      // A rank with an empty clause continues without other ranks.
      if (report.call_clauses.empty() || std::ranges::any_of(report.call_clauses, &WaitClause::empty)) continue;
      if (is_certain_ && !report.is_conclusive) continue;
      reports_.push_back(&report);
      reports_by_rank_[report.rank] = &report;
      for (const auto& [lock, is_exclusive] : report.held_locks) {
        conflicting_holders_[{lock, WindowWait::kExclusiveLock}].push_back(report.rank);
        if (is_exclusive) conflicting_holders_[{lock, WindowWait::kSharedLock}].push_back(report.rank);
      }
      thresholds[report.rank] = is_certain_ ? 1 : report.call_clauses.size();
    }
    for (const int rank : stopped_ranks) thresholds[rank] = 1;
    for (const std::size_t threshold : thresholds) graph_.add_node(threshold);
    for (const WaitReport* report : reports_) {
      if (std::ranges::any_of(report->task_clauses, &WaitClause::empty)) ranks_with_ready_task_.insert(report->rank);
    }
    for (const WaitReport* report : reports_) add_report(*report);
    graph_.propagate_releases();
  }

  BlockedWaits list_blocked_waits() const {
    BlockedWaits waits;
    for (const auto& [report, edge, node] : call_edges_) {
      if (graph_.is_released(report->rank) || graph_.is_released(node)) continue;
      // An edge to another rank replaces that of a generalized request, which would hide their cycle.
      if (waits.contains(report->rank) && !waits.at(report->rank).edge->is_generalized) continue;
      waits[report->rank] = {report, edge, select_next_rank(report->rank, *edge)};
    }
    return waits;
  }

 private:
  using LockRequest = std::pair<LockKey, WindowWait>;

  struct CallEdge {
    const WaitReport* report;
    const WaitEdge* edge;
    int node;
  };

  // Returns the node through which `rank` can complete `edge`.
  int get_source_node(int rank, const WaitEdge& edge) {
    if (!edge.is_library) return rank;
    const auto [entry, is_new] = call_nodes_.try_emplace({rank, edge.get_call_key()});
    if (is_new) {
      entry->second = graph_.add_node(ranks_with_ready_task_.contains(rank) ? 0 : 1);
      graph_.add_input(entry->second, rank);
    }
    return entry->second;
  }

  void add_report(const WaitReport& report) {
    for (const WaitClause& clause : report.call_clauses)
      graph_.add_input(report.rank, add_clause(report, clause, true));
    for (const WaitClause& clause : report.task_clauses) {
      if (clause.empty()) continue;
      graph_.add_input(get_source_node(report.rank, clause[0]), add_clause(report, clause, false));
    }
  }

  int add_clause(const WaitReport& report, const WaitClause& clause, bool is_call) {
    const int clause_node = graph_.add_node(clause.size());
    for (const WaitEdge& edge : clause) {
      const int edge_node = add_edge(report.rank, edge);
      graph_.add_input(clause_node, edge_node);
      if (is_call) call_edges_.push_back({&report, &edge, edge_node});
    }
    return clause_node;
  }

  int add_edge(int rank, const WaitEdge& edge) {
    if (edge.required_sequence) return is_certain_ ? add_required_members(edge) : graph_.add_node(0);
    // Another thread or a signal handler may call MPI_Grequest_complete, at any thread level.
    if (edge.is_generalized && is_certain_ && !reports_by_rank_[rank]->is_program_idle) return graph_.add_node(0);
    if (is_lock_wait(edge.window_wait)) return get_lock_node(edge);
    if (edge.is_matched) return graph_.add_node(stopped_ranks_.contains(edge.peer) ? 1 : 0);
    const int node = graph_.add_node(1);
    if (edge.peer >= 0) graph_.add_input(node, get_source_node(edge.peer, edge));
    if (is_certain_ && edge.missing_byte_count > 0) {
      graph_.add_input(node, get_free_space_node(rank, edge.missing_byte_count));
    } else if (edge.peer < 0 || (is_certain_ && !edge.alternatives.is_empty())) {
      graph_.add_input(node, add_group(rank, edge));
    }
    return node;
  }

  static LockRequest get_lock_request(const WaitEdge& edge) { return {{edge.context, edge.peer}, edge.window_wait}; }

  // A holder without a report runs, and so does not count.
  int get_lock_node(const WaitEdge& edge) {
    const auto [entry, is_new] = lock_nodes_.try_emplace(get_lock_request(edge));
    return is_new ? entry->second = combine_nodes(conflicting_holders_[entry->first], true) : entry->second;
  }

  // It is released once the released ranks can free `byte_count` bytes of the send buffer of `rank`.
  int get_free_space_node(int rank, std::int64_t byte_count) {
    const auto [entry, is_new] = free_space_nodes_.try_emplace({rank, byte_count});
    if (!is_new) return entry->second;
    entry->second = graph_.add_node(byte_count);
    for (const auto& [destination, staged_byte_count] : reports_by_rank_[rank]->staged_byte_counts) {
      graph_.add_input(entry->second, destination, staged_byte_count);
    }
    return entry->second;
  }

  bool is_known_not_started(int member, const WaitEdge& edge) const {
    const WaitReport* report = reports_by_rank_[member];
    if (report == nullptr) return false;
    if (edge.required_sequence == kFinalizeSequence) return report->call != "MPI_Finalize";
    if (edge.required_sequence && edge.required_execution_index) {
      const auto entry = report->execution_counts.find({edge.context, *edge.required_sequence});
      if (entry != report->execution_counts.end()) return entry->second <= edge.required_execution_index;
    }
    const auto entry = report->collective_counts.find(edge.context);
    return entry != report->collective_counts.end() && entry->second <= edge.required_sequence;
  }

  // Only a member's program can start a collective call.
  int add_required_members(const WaitEdge& edge) {
    const auto [entry, is_new] = member_nodes_.try_emplace(
        {edge.alternatives, edge.context, edge.required_sequence, edge.required_execution_index});
    if (!is_new) return entry->second;
    std::vector<int> members;
    visit_ranks(edge.alternatives.get_ranges(), [&](int member) {
      if (is_known_not_started(member, edge)) members.push_back(member);
    });
    return entry->second = combine_nodes(members, true);
  }

  int combine_nodes(const std::vector<int>& inputs, bool needs_all) {
    const int node = graph_.add_node(needs_all ? inputs.size() : 1);
    for (const int input : inputs) graph_.add_input(node, input);
    return node;
  }

  // A suspected wait is released by all candidates but the waiting rank itself.
  int add_group(int rank, const WaitEdge& edge) {
    const bool needs_all = edge.group == EdgeGroup::kAll || !is_certain_;
    const bool skips_own_rank = edge.group != EdgeGroup::kAll && !is_certain_;
    return get_ranges_node(edge.alternatives.get_ranges(), edge, needs_all, skips_own_rank ? rank : -1);
  }

  // Halves `ranges`, so that the edges with one set share all nodes but those that contain their `skipped_rank`.
  int get_ranges_node(std::span<const RankRange> ranges, const WaitEdge& edge, bool needs_all, int skipped_rank) {
    if (ranges.empty()) return combine_nodes({}, needs_all);
    if (ranges.size() == 1) return add_range(ranges[0], edge, needs_all, skipped_rank);
    const auto combine_halves = [&] {
      return combine_nodes({get_ranges_node(ranges.first(ranges.size() / 2), edge, needs_all, skipped_rank),
                            get_ranges_node(ranges.subspan(ranges.size() / 2), edge, needs_all, skipped_rank)},
                           needs_all);
    };
    if (skipped_rank >= ranges.front().first && skipped_rank <= ranges.back().get_last()) return combine_halves();
    const auto [entry, is_new] =
        ranges_nodes_.try_emplace({ranges.data(), ranges.size(), edge.get_call_key(), needs_all});
    return is_new ? entry->second = combine_halves() : entry->second;
  }

  int add_range(RankRange range, const WaitEdge& edge, bool needs_all, int skipped_rank) {
    std::vector<int> inputs;
    const int index = (skipped_rank - range.first) / range.stride;
    if (index >= 0 && index < range.count && range.first + index * range.stride == skipped_rank) {
      append_block_nodes({range.first, range.stride, index}, edge, needs_all, inputs);
      range = {skipped_rank + range.stride, range.stride, range.count - index - 1};
    }
    append_block_nodes(range, edge, needs_all, inputs);
    return combine_nodes(inputs, needs_all);
  }

  // Splits the range into aligned blocks of 2^k ranks, which the groups share as in a segment tree.
  void append_block_nodes(RankRange range, const WaitEdge& edge, bool needs_all, std::vector<int>& nodes) {
    while (range.count > 0) {
      const unsigned max_count = std::bit_floor(static_cast<unsigned>(range.count));
      const int count = 1 << std::countr_zero(static_cast<unsigned>(range.first / range.stride) | max_count);
      nodes.push_back(get_block_node({range.first, range.stride, count}, edge, needs_all));
      range = {range.first + count * range.stride, range.stride, range.count - count};
    }
  }

  int get_block_node(RankRange block, const WaitEdge& edge, bool needs_all) {
    if (block.count == 1) return get_source_node(block.first, edge);
    const auto [entry, is_new] = block_nodes_.try_emplace({block, edge.get_call_key(), needs_all});
    if (!is_new) return entry->second;
    const RankRange lower{block.first, block.stride, block.count / 2};
    const RankRange upper{lower.first + lower.count * lower.stride, lower.stride, lower.count};
    return entry->second = combine_nodes(
               {get_block_node(lower, edge, needs_all), get_block_node(upper, edge, needs_all)}, needs_all);
  }

  int select_next_rank(int rank, const WaitEdge& edge) const {
    if (is_lock_wait(edge.window_wait)) {
      return *std::ranges::find_if(conflicting_holders_.at(get_lock_request(edge)),
                                   [this](int holder) { return !graph_.is_released(holder); });
    }
    if (edge.peer >= 0) return edge.peer;
    for (const RankRange& range : edge.alternatives.get_ranges()) {
      for (int index = 0, member = range.first; index < range.count; ++index, member += range.stride) {
        if (edge.required_sequence && !is_known_not_started(member, edge)) continue;
        if (member != rank && !graph_.is_released(member)) return member;
      }
    }
    return rank;
  }

  const std::set<int>& stopped_ranks_;
  const bool is_certain_;
  std::vector<const WaitReport*> reports_;
  std::vector<const WaitReport*> reports_by_rank_;
  ThresholdGraph graph_;
  std::set<int> ranks_with_ready_task_;  // An empty clause names no call, so it releases all.
  std::map<std::pair<int, CallKey>, int> call_nodes_;
  std::map<std::tuple<RankRange, CallKey, bool>, int> block_nodes_;
  std::map<std::tuple<const RankRange*, std::size_t, CallKey, bool>, int> ranges_nodes_;
  std::map<std::tuple<RankSet, std::uint64_t, std::optional<std::uint64_t>, std::optional<std::uint64_t>>, int>
      member_nodes_;
  std::map<std::pair<int, std::int64_t>, int> free_space_nodes_;
  std::map<LockRequest, std::vector<int>> conflicting_holders_;
  std::map<LockRequest, int> lock_nodes_;
  std::vector<CallEdge> call_edges_;
};

}  // namespace

BlockedWaits find_blocked_waits(std::span<const WaitReport> reports, int rank_count, const std::set<int>& stopped_ranks,
                                WaitCriterion criterion) {
  return WaitGraph(reports, rank_count, stopped_ranks, criterion).list_blocked_waits();
}

std::vector<WaitCycle> group_by_cycle(const BlockedWaits& waits) {
  std::vector<WaitCycle> cycles;
  std::map<int, std::size_t> cycle_indices;
  for (const auto& entry : waits) {
    // The path is provisionally assigned to a new cycle, so it ends at a visited or a stopped rank.
    std::vector<int> path;
    int rank = entry.first;
    while (cycle_indices.emplace(rank, cycles.size()).second && waits.contains(rank)) {
      path.push_back(std::exchange(rank, waits.at(rank).next_rank));
    }
    const std::size_t cycle_index = cycle_indices.at(rank);
    if (cycle_index == cycles.size()) {
      std::vector<int> cycle(std::find(path.begin(), path.end(), rank), path.end());
      if (cycle.empty()) cycle.push_back(rank);
      std::rotate(cycle.begin(), std::min_element(cycle.begin(), cycle.end()), cycle.end());
      cycles.push_back({std::move(cycle)});
    }
    for (const int member : path) {
      cycle_indices[member] = cycle_index;
      cycles[cycle_index].ranks.push_back(member);
    }
  }
  return cycles;
}

}  // namespace libra
