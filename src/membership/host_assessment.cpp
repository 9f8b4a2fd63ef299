#include "membership/host_assessment.h"

#include <algorithm>

namespace libra::membership {

HostAssessment::HostAssessment(const JobOptions& options, const View& view, const RestartHistory& history)
    : options_(options), view_(view), history_(history) {
  attribute_cut_links();
}

HostHealth HostAssessment::assess_host(const Member& member) const {
  return assess_machine(options_.get_original_slot(member.slot), member.machine_id);
}

// Each host refunds a fixed number at most, so a job without progress ends after O(hosts) restarts.
int HostAssessment::count_retries() const {
  std::set<std::uint64_t> refunded_epochs;
  int max_host_count = 0;
  for (const auto& [slot, host] : history_.hosts) {
    if (host.faults.empty() || !assess_machine(slot, host.faults.back().machine_id).is_faulty()) continue;
    int count = 0;
    for (const HostFault& fault : host.faults) {
      if (!history_.is_recent(fault) || !fault.is_refundable || !is_attributed(slot, fault)) continue;
      if (++count <= kRepeatedFaultCount) refunded_epochs.insert(fault.epoch);
    }
    max_host_count = std::max(max_host_count, count);
  }
  return std::max(history_.retry_count - static_cast<int>(refunded_epochs.size()), max_host_count);
}

// Of two equal ends, one that is no node any more stays out.
void HostAssessment::attribute_cut_links() {
  struct End {
    std::set<int> peer_slots;  // of the links that are not attributed yet
    bool is_isolated = false;
    int fault_count = 0;
    bool is_node = false;
  };
  std::map<int, End> ends;
  for (const auto& [slot, host] : history_.hosts) {
    for (const HostFault& fault : host.faults) {
      if (fault.kind != FaultKind::kCutLink) continue;
      End& end = ends[slot];
      end.peer_slots.insert(fault.peer_slots.begin(), fault.peer_slots.end());
      end.is_isolated = fault.is_isolated;
      ++end.fault_count;
    }
  }
  for (const Member& node : view_.roster.nodes) {
    if (const auto end = ends.find(options_.get_original_slot(node.slot)); end != ends.end())
      end->second.is_node = true;
  }
  while (!ends.empty()) {
    const auto worst = ends.extract(std::ranges::max_element(ends, {}, [](const auto& entry) {
      const auto& [slot, end] = entry;
      return std::tuple(end.is_isolated, end.peer_slots.size(), end.fault_count, !end.is_node, slot);
    }));
    for (const int peer_slot : worst.mapped().peer_slots) {
      attributed_links_.emplace(worst.key(), peer_slot);
      const auto peer = ends.find(peer_slot);
      if (peer == ends.end()) continue;
      peer->second.peer_slots.erase(worst.key());
      if (peer->second.peer_slots.empty()) ends.erase(peer);
    }
  }
}

bool HostAssessment::is_attributed(int slot, const HostFault& fault) const {
  if (fault.kind != FaultKind::kCutLink) return !fault.has_other_cause;
  return std::ranges::any_of(fault.peer_slots, [&](int peer_slot) {
    return attributed_links_.contains({slot, peer_slot});
  });
}

HostHealth HostAssessment::assess_machine(int slot, std::uint64_t machine_id) const {
  HostHealth health;
  const auto host = history_.hosts.find(slot);
  if (host == history_.hosts.end()) return health;
  for (const HostFault& fault : host->second.faults) {
    if (fault.machine_id != machine_id) continue;
    const bool is_last = fault.epoch == view_.roster.epoch;
    health.incident_count += history_.is_recent(fault) ? 1 : 0;
    health.has_last_rank_failure = is_last && !fault.ranks.empty();
    const bool is_own_fault = is_attributed(slot, fault);
    health.suspicion_count += is_own_fault || !fault.ranks.empty() ? 1 : 0;
    if (!is_own_fault) continue;
    ++health.fault_count;
    if (!history_.is_recent(fault)) continue;
    ++health.recent_fault_count;
    health.has_recent_cut |= fault.kind == FaultKind::kCutLink;
    health.is_isolated |= fault.is_isolated;
    if (is_last) health.last_fault_kind = fault.kind;
  }
  return health;
}

}  // namespace libra::membership
