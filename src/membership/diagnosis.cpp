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
  double longest_silence_s = 0;
  bool has_undecided_link = false;

  void add_cut_link(int first_index, int second_index, double silence_s) {
    cut_links.insert(std::minmax(first_index, second_index));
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

bool is_reachable(int index, const View& view, const StatusTable& statuses, double timeout_s) {
  if (statuses.is_responsive(index)) return true;
  const std::vector<int> neighbors = list_overlay_neighbors(index, view.get_node_count(), view.get_member_count());
  return std::ranges::any_of(neighbors, [&](int neighbor) {
    if (!statuses.is_responsive(neighbor)) return false;
    const std::map<int, double>& silences_s = statuses.get_status(neighbor).silences_s;
    const auto entry = silences_s.find(index);
    return entry == silences_s.end() || entry->second < timeout_s;
  });
}

bool has_responsive_neighbor(int index, const View& view, const StatusTable& statuses) {
  return std::ranges::any_of(list_overlay_neighbors(index, view.get_node_count(), view.get_member_count()),
                             [&](int neighbor) { return statuses.is_responsive(neighbor); });
}

Verdict name_cut_links(Evidence evidence) {
  Verdict verdict{VerdictKind::kLinkCut, {}, std::move(evidence.cut_links), evidence.longest_silence_s};
  for (const auto& [first_index, second_index] : verdict.cut_links) verdict.nodes.insert({first_index, second_index});
  return verdict;
}

}  // namespace

std::optional<Verdict> diagnose_failure(const Context& context, const View& view, const StatusTable& statuses,
                                        const std::set<int>& exited_members) {
  if (statuses.get_age() < statuses.get_reply_window()) return std::nullopt;
  const double timeout_s = convert_to_seconds(context.get_silence_limit());
  Evidence evidence = collect_evidence(view, statuses, context.get_header().sender_index, timeout_s);
  if (evidence.cut_links.empty()) return std::nullopt;
  if (evidence.has_undecided_link && evidence.longest_silence_s < kMaxDelayFactor * timeout_s) return std::nullopt;

  std::set<int> reachable_nodes;
  std::set<int> lost_nodes;
  int majority_margin = 0;
  bool has_pending_answer = false;
  bool has_unobserved_member = false;
  for (int index = 0; index < view.get_member_count(); ++index) {
    if (exited_members.contains(index)) continue;
    const bool is_on_this_side = is_reachable(index, view, statuses, timeout_s);
    has_pending_answer |= is_on_this_side && !statuses.is_responsive(index);
    has_unobserved_member |= !is_on_this_side && !has_responsive_neighbor(index, view, statuses);
    majority_margin += is_on_this_side ? 1 : -1;
    if (view.is_node(index)) (is_on_this_side ? reachable_nodes : lost_nodes).insert(index);
  }
  if (has_pending_answer && has_unobserved_member &&
      evidence.longest_silence_s < kMaxConnectionDelayFactor * timeout_s) {
    return std::nullopt;
  }
  if (lost_nodes.empty()) return name_cut_links(std::move(evidence));
  return Verdict{.kind = majority_margin == 0 ? VerdictKind::kEvenSplit : VerdictKind::kMinority,
                 .nodes = majority_margin < 0 ? reachable_nodes : lost_nodes,
                 .silence_s = evidence.longest_silence_s};
}

}  // namespace libra::membership
