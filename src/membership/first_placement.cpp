#include "membership/first_placement.h"

#include <algorithm>
#include <span>

namespace libra::membership {
namespace {

// A spare's disk may hold another job's series, so spares only break ties.
std::uint64_t find_common_series(const std::vector<Candidate>& candidates, int node_count) {
  std::map<std::uint64_t, std::pair<int, int>> holder_counts;  // nodes and spares
  for (const Candidate& candidate : candidates) {
    for (const auto& [series, checkpoint] : candidate.stored_checkpoints) {
      ++(candidate.member.slot < node_count ? holder_counts[series].first : holder_counts[series].second);
    }
  }
  const auto common = std::ranges::max_element(holder_counts, {}, [](const auto& entry) { return entry.second; });
  return common == holder_counts.end() ? 0 : common->first;
}

StoredCheckpoint get_checkpoint(const Candidate& candidate, std::uint64_t series) {
  const auto entry = candidate.stored_checkpoints.find(series);
  return entry == candidate.stored_checkpoints.end() ? StoredCheckpoint{0, -1} : entry->second;
}

// Any assignment is correct. A host that gets the index of its stored shards saves copying them.
std::vector<Member> assign_node_indices(std::span<const Candidate> candidates, std::uint64_t series) {
  const int node_count = static_cast<int>(candidates.size());
  std::vector<Member> nodes(node_count);
  std::vector<bool> is_taken(node_count);
  std::vector<bool> is_assigned(node_count);
  const auto assign_remaining = [&](const auto& select_index) {
    for (int position = 0; position < node_count; ++position) {
      if (is_assigned[position]) continue;
      const Member& member = candidates[position].member;
      const int index = select_index(member.slot, get_checkpoint(candidates[position], series).node_index);
      if (index < 0 || index >= node_count || is_taken[index]) continue;
      nodes[index] = member;
      is_taken[index] = is_assigned[position] = true;
    }
  };
  assign_remaining([](int slot, int stored_index) { return stored_index == slot ? slot : -1; });
  assign_remaining([](int, int stored_index) { return stored_index; });
  assign_remaining([](int slot, int) { return slot; });
  assign_remaining([&](int, int) {
    return static_cast<int>(std::find(is_taken.begin(), is_taken.end(), false) - is_taken.begin());
  });
  return nodes;
}

}  // namespace

View place_candidates(std::vector<Candidate> candidates, int node_count) {
  const std::uint64_t series = find_common_series(candidates, node_count);
  std::ranges::sort(candidates, std::greater(), [&](const Candidate& candidate) {
    return std::pair(get_checkpoint(candidate, series).version, -candidate.member.slot);
  });
  View view;
  view.roster.nodes = assign_node_indices(std::span(candidates).first(node_count), series);
  for (const Candidate& spare : std::span(candidates).subspan(node_count)) {
    view.spares.push_back(spare.member);
    if (const StoredCheckpoint checkpoint = get_checkpoint(spare, series); checkpoint.version != 0)
      view.history.former_node_numbers[spare.member.slot] = checkpoint.node_index % node_count;
  }
  return view;
}

}  // namespace libra::membership
