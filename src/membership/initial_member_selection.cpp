#include "membership/initial_member_selection.h"

#include <algorithm>
#include <array>
#include <span>

namespace libra::membership {
namespace {

// Whether the job on `spare` that has discarded series `id` may be unrelated to the nodes that still hold that series.
bool is_discard_contested(const Candidate& spare, std::uint64_t id, std::span<const Candidate> nodes) {
  const auto holds_series = [id](const Candidate& node) { return node.stored_checkpoints.series.contains(id); };
  const auto knows_job = [&](const Candidate& node) {
    return std::ranges::any_of(node.stored_checkpoints.series, [&](const auto& entry) {
      return entry.first != id && spare.stored_checkpoints.series.contains(entry.first);
    });
  };
  return std::ranges::any_of(nodes, holds_series) && std::ranges::none_of(nodes, knows_job);
}

// A spare does not take part in a discard, so it keeps the files of the discarded series. `candidates` are in the order
// of their slots.
std::set<std::uint64_t> remove_discarded_series(std::vector<Candidate>& candidates, int node_count) {
  std::set<std::uint64_t> discarded_ids;
  for (const Candidate& candidate : candidates) {
    for (const std::uint64_t id : candidate.stored_checkpoints.discarded_series) {
      if (discarded_ids.contains(id)) continue;
      if (candidate.member.slot < node_count ||
          !is_discard_contested(candidate, id, std::span(candidates).first(node_count)))
        discarded_ids.insert(id);
    }
  }
  std::set<std::uint64_t> removed_ids;
  for (Candidate& candidate : candidates) {
    for (const std::uint64_t id : discarded_ids) {
      if (candidate.stored_checkpoints.series.erase(id) > 0) removed_ids.insert(id);
    }
  }
  return removed_ids;
}

// A spare's disk may hold another job's series, so spares only break ties.
std::uint64_t find_common_series(const std::vector<Candidate>& candidates, int node_count) {
  std::map<std::uint64_t, std::array<int, 3>> holder_counts;  // nodes, spares, and hosts without a checkpoint
  for (const Candidate& candidate : candidates) {
    for (const auto& [id, series] : candidate.stored_checkpoints.series) {
      const int kind = candidate.member.slot < node_count ? 0 : 1;
      ++holder_counts[id][series.newest_version == 0 ? 2 : kind];
    }
  }
  const auto common = std::ranges::max_element(holder_counts, {}, [](const auto& entry) { return entry.second; });
  return common == holder_counts.end() ? 0 : common->first;
}

StoredSeries get_series(const Candidate& candidate, std::uint64_t id) {
  const auto entry = candidate.stored_checkpoints.series.find(id);
  return entry == candidate.stored_checkpoints.series.end() ? StoredSeries() : entry->second;
}

std::vector<int> list_unknown_slots(const std::vector<Candidate>& candidates, int slot_count) {
  std::set<int> known_slots;
  for (const Candidate& candidate : candidates) {
    if (candidate.stored_checkpoints.is_shared) return {};
    if (!candidate.stored_checkpoints.is_unreadable) known_slots.insert(candidate.member.slot);
  }
  std::vector<int> slots;
  for (int slot = 0; slot < slot_count; ++slot) {
    if (!known_slots.contains(slot)) slots.push_back(slot);
  }
  return slots;
}

// The last attempt has had the nodes that the command asks for, unless it has already continued without omitted hosts.
int estimate_last_node_count(const std::vector<Candidate>& candidates, const ResumeEvidence& evidence, int node_count) {
  if (!evidence.has_omitted_hosts) return node_count;
  for (const Candidate& candidate : candidates) {
    const StoredSeries stored = get_series(candidate, evidence.series);
    if (stored.summary.max_generation == evidence.summary.max_generation && stored.last_attempt_node_count > 0)
      return stored.last_attempt_node_count;
  }
  return node_count + candidates.front().stored_checkpoints.omitted_hosts.node_count;
}

ResumeEvidence collect_evidence(std::vector<Candidate>& candidates, int node_count, int slot_count) {
  ResumeEvidence evidence{.discarded_series = remove_discarded_series(candidates, node_count)};
  evidence.series = find_common_series(candidates, node_count);
  int unreadable_count = 0;
  for (const Candidate& candidate : candidates) {
    merge(evidence.summary, get_series(candidate, evidence.series).summary);
    if (candidate.stored_checkpoints.discarded_series.contains(evidence.series))
      evidence.discarding_slot = candidate.member.slot;
    const std::set<std::uint64_t>& pending_discards = candidate.stored_checkpoints.pending_discards;
    evidence.pending_discards.insert(pending_discards.begin(), pending_discards.end());
    unreadable_count += candidate.stored_checkpoints.is_unreadable ? 1 : 0;
  }
  const OmittedHosts omitted_hosts = candidates.front().stored_checkpoints.omitted_hosts;
  evidence.has_omitted_hosts = omitted_hosts.host_count > 0;
  // Empty disks on the hosts of the nodes are a first start, which needs no spare.
  if (evidence.series != 0 || unreadable_count >= node_count)
    evidence.unknown_slots = list_unknown_slots(candidates, slot_count + omitted_hosts.host_count);
  if (evidence.series == 0) return evidence;
  evidence.last_attempt_host_count =
      static_cast<int>(std::ranges::count_if(candidates, [&](const Candidate& candidate) {
        return get_series(candidate, evidence.series).summary.max_generation == evidence.summary.max_generation;
      }));
  evidence.has_all_last_nodes =
      evidence.last_attempt_host_count >= estimate_last_node_count(candidates, evidence, node_count);
  evidence.holder_count = static_cast<int>(std::ranges::count_if(candidates, [&](const Candidate& candidate) {
    return !candidate.stored_checkpoints.is_shared &&
           get_series(candidate, evidence.series).summary.last_version == evidence.summary.last_version;
  }));
  return evidence;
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
      const int index = select_index(member.slot, get_series(candidates[position], series).node_number);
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

View select_initial_members(std::vector<Candidate> candidates, int node_count, int slot_count) {
  View view;
  view.roster.resume_evidence = collect_evidence(candidates, node_count, slot_count);
  const std::uint64_t series = view.roster.resume_evidence.series;
  // A decision is newer than the checkpoints below its horizon.
  std::ranges::sort(candidates, std::greater(), [&](const Candidate& candidate) {
    const StoredSeries stored = get_series(candidate, series);
    return std::tuple(std::max(stored.newest_version, stored.summary.void_horizon), stored.newest_version,
                      stored.summary.last_version, -candidate.member.slot);
  });
  view.roster.nodes = assign_node_indices(std::span(candidates).first(node_count), series);
  for (const Candidate& spare : std::span(candidates).subspan(node_count)) {
    view.spares.push_back(spare.member);
    const StoredSeries stored = get_series(spare, series);
    if (stored.newest_version != 0)
      view.history.hosts[spare.member.slot].former_node_number = stored.node_number % node_count;
    if (stored.last_confirmed_save) view.roster.resume_evidence.spare_saves.insert(*stored.last_confirmed_save);
  }
  return view;
}

}  // namespace libra::membership
