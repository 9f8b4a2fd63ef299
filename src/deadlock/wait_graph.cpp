#include "deadlock/wait_graph.h"

#include <algorithm>
#include <optional>
#include <tuple>
#include <utility>

namespace libra {
namespace {

class ThresholdGraph {
 public:
  // The node is released once `threshold` of its inputs are.
  int add_node(std::size_t threshold) {
    nodes_.push_back({static_cast<std::int64_t>(threshold)});
    return static_cast<int>(nodes_.size()) - 1;
  }
  void add_input(int node, int input) { nodes_[input].dependents.push_back(node); }
  bool is_released(int node) const { return nodes_[node].missing_count <= 0; }

  void propagate_releases() {
    std::vector<int> released;
    for (int node = 0; node < std::ssize(nodes_); ++node) {
      if (is_released(node)) released.push_back(node);
    }
    for (std::size_t index = 0; index < released.size(); ++index) {
      for (const int dependent : nodes_[released[index]].dependents) {
        if (--nodes_[dependent].missing_count == 0) released.push_back(dependent);
      }
    }
  }

 private:
  struct Node {
    std::int64_t missing_count;
    std::vector<int> dependents;
  };
  std::vector<Node> nodes_;
};

// Node r is the program of rank r. A rank also has a node for each collective call, which the program can start and
// which can continue in the background.
class WaitGraph {
 public:
  WaitGraph(std::span<const WaitReport> reports, int rank_count, const std::set<int>& stopped_ranks,
            WaitCriterion criterion)
      : stopped_ranks_(stopped_ranks), is_certain_(criterion == WaitCriterion::kCertain) {
    std::vector<std::size_t> thresholds(rank_count, 0);
    for (const WaitReport& report : reports) {
      if (report.call_clauses.empty() || (is_certain_ && !report.is_conclusive)) continue;
      reports_.push_back(&report);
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
      if (graph_.is_released(report->rank) || graph_.is_released(node) || waits.contains(report->rank)) continue;
      waits[report->rank] = {report, edge, select_next_rank(report->rank, *edge)};
    }
    return waits;
  }

 private:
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
    if (edge.is_matched) return graph_.add_node(stopped_ranks_.contains(edge.peer) ? 1 : 0);
    const int node = graph_.add_node(1);
    if (edge.peer >= 0) graph_.add_input(node, get_source_node(edge.peer, edge));
    if (edge.peer < 0 || (is_certain_ && !edge.alternatives.empty())) graph_.add_input(node, add_group(rank, edge));
    return node;
  }

  // A suspected wait is released by all candidates but the waiting rank itself.
  int add_group(int rank, const WaitEdge& edge) {
    std::size_t threshold = 1;
    if (edge.group == EdgeGroup::kAll) {
      threshold = edge.count_alternatives();
    } else if (!is_certain_) {
      threshold = 0;
      for (const RankRange& range : edge.alternatives) {
        const int index = (rank - range.first) / range.stride;
        const bool contains_rank = index >= 0 && index < range.count && range.first + index * range.stride == rank;
        threshold += range.count - (contains_rank ? 1 : 0);
      }
    }
    const auto [entry, is_new] = group_nodes_.try_emplace({edge.alternatives, edge.get_call_key(), threshold});
    if (!is_new) return entry->second;
    const int node = entry->second = graph_.add_node(threshold);
    visit_ranks(edge.alternatives, [&](int member) { graph_.add_input(node, get_source_node(member, edge)); });
    return node;
  }

  int select_next_rank(int rank, const WaitEdge& edge) const {
    if (edge.peer >= 0) return edge.peer;
    for (const RankRange& range : edge.alternatives) {
      for (int index = 0, member = range.first; index < range.count; ++index, member += range.stride) {
        if (member != rank && !graph_.is_released(member)) return member;
      }
    }
    return rank;
  }

  const std::set<int>& stopped_ranks_;
  const bool is_certain_;
  std::vector<const WaitReport*> reports_;
  ThresholdGraph graph_;
  std::set<int> ranks_with_ready_task_;  // An empty clause names no call, so it releases all.
  std::map<std::pair<int, CallKey>, int> call_nodes_;
  std::map<std::tuple<std::vector<RankRange>, CallKey, std::size_t>, int> group_nodes_;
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
