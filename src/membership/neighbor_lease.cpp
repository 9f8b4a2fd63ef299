#include "membership/neighbor_lease.h"

#include <utility>

#include "membership/overlay.h"

namespace libra::membership {
namespace {

// Without faults, evidence is at most two ticks old.
constexpr int kRecentTicks = 4;

double get_hop_allowance_s(const AgentRuntime& runtime) { return convert_to_seconds(2 * runtime.get_tick()); }

std::vector<int> list_node_neighbors(int node_index, int node_count) {
  return list_overlay_neighbors(node_index, node_count, node_count);
}

// Searches the overlay breadth first from `sources`, and calls `visit(from, to)` for each link to the next layer.
// Returns the number of layers beyond the sources.
template <typename Visitor>
int search_overlay(int node_count, std::vector<int> sources, const Visitor& visit) {
  std::vector<int> distances(node_count, node_count);
  for (const int source : sources) distances[source] = 0;
  for (std::size_t position = 0; position < sources.size(); ++position) {
    const int from = sources[position];
    for (const int to : list_node_neighbors(from, node_count)) {
      if (distances[to] <= distances[from]) continue;
      if (std::exchange(distances[to], distances[from] + 1) == node_count) sources.push_back(to);
      visit(from, to);
    }
  }
  return sources.empty() ? 0 : distances[sources.back()];
}

// The overlay looks the same from every node.
int compute_diameter(int node_count) {
  return search_overlay(node_count, {0}, [](int, int) {});
}

}  // namespace

NeighborLease::NeighborLease(const AgentRuntime& runtime, int node_count, int member_index) : runtime_(runtime) {
  if (member_index >= node_count) return;
  evidence_s_.assign(compute_diameter(node_count), kNoEvidence);
  for (const int neighbor : list_node_neighbors(member_index, node_count))
    neighbors_[neighbor].evidence_s = evidence_s_;
}

std::optional<NeighborRenewal> NeighborLease::create_renewal(int member_index) const {
  const auto neighbor = neighbors_.find(member_index);
  if (neighbor == neighbors_.end()) return std::nullopt;
  const PeerTimestamp& timestamp = neighbor->second.timestamp;
  NeighborRenewal renewal{runtime_.get_lease_time_s()};
  if (!timestamp.has_value()) return renewal;
  renewal.evidence_s.push_back(timestamp.value_s);
  for (std::size_t level = 1; level < evidence_s_.size(); ++level) {
    renewal.evidence_s.push_back(timestamp.convert_to_peer_time(evidence_s_[level - 1]));
  }
  return renewal;
}

std::vector<int> NeighborLease::handle_renewal(int sender_index, const NeighborRenewal& renewal,
                                               bool should_accept_timestamp) {
  const auto entry = neighbors_.find(sender_index);
  if (entry == neighbors_.end()) return {};
  Neighbor& sender = entry->second;
  const double now_s = runtime_.get_lease_time_s();
  const double oldest_time_s = now_s - convert_to_seconds(kRecentTicks * runtime_.get_tick());
  const bool was_silent = sender.timestamp.receipt_time_s < oldest_time_s;
  const int level_count = count_recent_levels(oldest_time_s);

  if (should_accept_timestamp) sender.timestamp.record(renewal.timestamp_s, now_s);
  for (std::size_t level = 0; level < std::min(evidence_s_.size(), renewal.evidence_s.size()); ++level) {
    sender.evidence_s[level] = std::max(sender.evidence_s[level], renewal.evidence_s[level]);
    evidence_s_[level] = now_s;
    for (const auto& [index, neighbor] : neighbors_) {
      evidence_s_[level] = std::min(evidence_s_[level], neighbor.evidence_s[level]);
    }
  }

  if (count_recent_levels(oldest_time_s) > level_count) return list_neighbors();
  if (was_silent && sender.timestamp.receipt_time_s == now_s) return {sender_index};
  return {};
}

std::vector<int> NeighborLease::list_neighbors() const {
  std::vector<int> indices;
  indices.reserve(neighbors_.size());
  for (const auto& [index, neighbor] : neighbors_) indices.push_back(index);
  return indices;
}

double NeighborLease::get_evidence_s() const {
  double oldest_s = evidence_s_.empty() ? kNoEvidence : evidence_s_.front();
  for (int level = 1; level < std::ssize(evidence_s_); ++level) oldest_s = std::min(oldest_s, get_level_time_s(level));
  return oldest_s;
}

std::map<int, double> NeighborLease::list_timestamp_ages_s() const {
  std::map<int, double> ages_s;
  for (const auto& [index, neighbor] : neighbors_) {
    ages_s[index] = runtime_.get_lease_time_s() - neighbor.timestamp.receipt_time_s;
  }
  return ages_s;
}

double NeighborLease::get_level_time_s(int level) const {
  return evidence_s_[level] + level * get_hop_allowance_s(runtime_);
}

// The last level is of no use to a neighbor.
int NeighborLease::count_recent_levels(double oldest_time_s) const {
  int level_count = 0;
  while (level_count + 1 < std::ssize(evidence_s_) && get_level_time_s(level_count) >= oldest_time_s) ++level_count;
  return level_count;
}

std::vector<double> bound_evidence_ages_s(const AgentRuntime& runtime, int node_count,
                                          const std::map<int, const Seal*>& seals) {
  std::vector<int> sealed_nodes;
  sealed_nodes.reserve(seals.size());
  for (const auto& [index, seal] : seals) sealed_nodes.push_back(index);
  std::vector<double> ages_s(node_count, -std::numeric_limits<double>::infinity());
  search_overlay(node_count, std::move(sealed_nodes), [&](int from, int to) {
    double age_s = ages_s[from] - get_hop_allowance_s(runtime);
    if (const auto entry = seals.find(from); entry != seals.end()) {
      const Seal* seal = entry->second;
      age_s = seal != nullptr && seal->neighbor_ages_s.contains(to) ? seal->neighbor_ages_s.at(to) : 0;
    }
    ages_s[to] = std::max(ages_s[to], age_s);
  });
  return ages_s;
}

}  // namespace libra::membership
