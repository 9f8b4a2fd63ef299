#include "deadlock/clause_compaction.h"

#include <map>

namespace libra {
namespace {

// Removes the later elements whose `get_edge(element)` needs one peer, and appends their merged edges.
template <typename Element, typename GetEdge>
void merge_edges(std::vector<Element>& elements, EdgeGroup group, const GetEdge& get_edge) {
  if (elements.size() <= kMaxListedEdgeCount) return;
  std::map<CallKey, std::set<int>> peers_by_call;
  const auto try_merge = [&](const Element& element) {
    const WaitEdge* edge = get_edge(element);
    if (edge == nullptr || edge->is_matched || edge->is_generalized || !edge->alternatives.is_empty() ||
        is_lock_wait(edge->window_wait))
      return false;
    peers_by_call[edge->get_call_key()].insert(edge->peer);
    return true;
  };
  elements.erase(std::remove_if(elements.begin() + kMaxListedEdgeCount, elements.end(), try_merge), elements.end());
  for (const auto& [call, peers] : peers_by_call) {
    WaitEdge edge{.is_library = call.has_value(), .group = group, .peer = -1, .alternatives = RankSet(peers)};
    if (call) std::tie(edge.context, edge.tag) = *call;
    elements.push_back({std::move(edge)});
  }
}

}  // namespace

void compact_clause(WaitClause& clause) {
  merge_edges(clause, EdgeGroup::kAll, [](const WaitEdge& edge) { return &edge; });
}

void compact_call_clauses(std::vector<WaitClause>& clauses) {
  merge_edges(clauses, EdgeGroup::kAny,
              [](const WaitClause& clause) { return clause.size() == 1 ? clause.data() : nullptr; });
}

}  // namespace libra
