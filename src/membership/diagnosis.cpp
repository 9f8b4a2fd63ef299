#include "membership/diagnosis.h"

#include <algorithm>

#include "membership/overlay.h"

namespace libra::membership {
namespace {

// The links of a partition do not all break in the same instant. A verdict waits for the suspected ones, at most
// until the longest silence is this multiple of the failure timeout.
constexpr double kMaxDelayFactor = 1.3;
// The same limit while the coordinator is still connecting to members that others hear.
constexpr double kMaxConnectionDelayFactor = 2;

struct Evidence {
  std::set<std::pair<int, int>> cut_links;
  std::set<int> unheard_nodes;  // by the coordinator or a responsive node, for the whole timeout
  double longest_silence_s = 0;
  bool has_undecided_link = false;

  void add_cut_link(int observer_index, int peer_index, double silence_s) {
    cut_links.insert(std::minmax(observer_index, peer_index));
    unheard_nodes.insert(peer_index);
    longest_silence_s = std::max(longest_silence_s, silence_s);
  }
};

Evidence collect_evidence(const View& view, const StatusTable& statuses, int coordinator_index, double timeout_s) {
  Evidence evidence;
  for (int index = 0; index < view.get_member_count(); ++index) {
    if (!statuses.is_responsive(index)) {
      const double silence_s = convert_to_seconds(statuses.get_silence(index));
      if (view.is_node(index) && silence_s >= timeout_s) evidence.add_cut_link(coordinator_index, index, silence_s);
      continue;
    }
    for (const auto& [peer_index, silence_s] : statuses.get_status(index).silences_s) {
      if (silence_s < timeout_s) {
        evidence.has_undecided_link = true;
      } else if (view.is_node(index) && view.is_node(peer_index)) {
        evidence.add_cut_link(index, peer_index, silence_s);
      }
    }
  }
  return evidence;
}

// A neighbor's silences omit its own pauses. So if others have not heard the member for the timeout, only a neighbor
// that does not suspect it shows that it is alive.
bool is_reachable(int index, const View& view, const StatusTable& statuses, const Evidence& evidence,
                  double timeout_s) {
  if (statuses.is_responsive(index)) return true;
  const std::vector<int> neighbors = list_overlay_neighbors(index, view.get_node_count(), view.get_member_count());
  return std::ranges::any_of(neighbors, [&](int neighbor) {
    if (!statuses.is_responsive(neighbor)) return false;
    const std::map<int, double>& silences_s = statuses.get_status(neighbor).silences_s;
    const auto entry = silences_s.find(index);
    return entry == silences_s.end() || (entry->second < timeout_s && !evidence.unheard_nodes.contains(index));
  });
}

struct Sides {
  std::set<int> reachable_members;
  std::set<int> pending_members;  // reachable, but without an answer
  std::set<int> lost_members;
};

// Whether the answer of a pending member may change the verdict.
bool should_wait_for_answers(const Sides& sides, const View& view, const StatusTable& statuses,
                             const Evidence& evidence, double timeout_s) {
  if (sides.pending_members.empty() || evidence.longest_silence_s >= kMaxConnectionDelayFactor * timeout_s) {
    return false;
  }
  const bool is_early = evidence.longest_silence_s < kMaxDelayFactor * timeout_s;
  const bool has_lost_node = std::ranges::any_of(sides.lost_members, [&](int index) { return view.is_node(index); });
  // A member that has just resumed needs some ticks to suspect a lost neighbor.
  if (is_early && statuses.is_reconnecting() && !has_lost_node) return true;
  // After a late reply, the observer of such a link may itself have been cut off, and be reconnecting link by link.
  const bool has_inner_cut =
      statuses.has_late_reply() && std::ranges::any_of(evidence.cut_links, [&](const auto& link) {
        return sides.reachable_members.contains(link.first) && sides.reachable_members.contains(link.second);
      });
  return std::ranges::any_of(sides.lost_members, [&](int index) {
    const std::vector<int> neighbors = list_overlay_neighbors(index, view.get_node_count(), view.get_member_count());
    if (std::ranges::none_of(neighbors, [&](int neighbor) { return statuses.is_responsive(neighbor); })) return true;
    return has_lost_node && (is_early || has_inner_cut) &&
           std::ranges::any_of(neighbors, [&](int neighbor) { return sides.pending_members.contains(neighbor); });
  });
}

std::set<int> select_nodes(std::set<int> members, const View& view) {
  std::erase_if(members, [&](int index) { return !view.is_node(index); });
  return members;
}

Verdict name_cut_links(Evidence evidence) {
  Verdict verdict{VerdictKind::kLinkCut, {}, std::move(evidence.cut_links), evidence.longest_silence_s};
  for (const auto& [first_index, second_index] : verdict.cut_links)
    verdict.node_indices.insert({first_index, second_index});
  return verdict;
}

}  // namespace

std::optional<Verdict> diagnose_failure(const AgentRuntime& runtime, const View& view, const StatusTable& statuses,
                                        const std::set<int>& exited_members) {
  if (statuses.get_age() < statuses.get_reply_window()) return std::nullopt;
  const double timeout_s = convert_to_seconds(runtime.get_silence_limit());
  Evidence evidence = collect_evidence(view, statuses, runtime.get_header().sender_index, timeout_s);
  if (evidence.cut_links.empty()) return std::nullopt;
  if (evidence.has_undecided_link && evidence.longest_silence_s < kMaxDelayFactor * timeout_s) return std::nullopt;

  Sides sides;
  for (int index = 0; index < view.get_member_count(); ++index) {
    if (exited_members.contains(index)) continue;
    const bool is_on_this_side = is_reachable(index, view, statuses, evidence, timeout_s);
    (is_on_this_side ? sides.reachable_members : sides.lost_members).insert(index);
    if (is_on_this_side && !statuses.is_responsive(index)) sides.pending_members.insert(index);
  }
  if (should_wait_for_answers(sides, view, statuses, evidence, timeout_s)) return std::nullopt;
  const std::set<int> lost_node_indices = select_nodes(sides.lost_members, view);
  if (lost_node_indices.empty()) return name_cut_links(std::move(evidence));
  const auto majority_margin = std::ssize(sides.reachable_members) - std::ssize(sides.lost_members);
  return Verdict{.kind = majority_margin == 0 ? VerdictKind::kEvenSplit : VerdictKind::kMinority,
                 .node_indices = majority_margin < 0 ? select_nodes(sides.reachable_members, view) : lost_node_indices,
                 .silence_s = evidence.longest_silence_s};
}

}  // namespace libra::membership
