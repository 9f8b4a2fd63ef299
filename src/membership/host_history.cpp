#include "membership/host_history.h"

#include <algorithm>

namespace libra::membership {
namespace {

constexpr std::size_t kMaxFaultCount = 8;
// Ranks that fail on more hosts at once have a common cause, such as the program.
constexpr int kMaxCoincidentHostCount = 2;

bool has_recent_fault(const RestartHistory& history, int slot, FaultKind kind) {
  const auto host = history.hosts.find(slot);
  return host != history.hosts.end() && std::ranges::any_of(host->second.faults, [&](const HostFault& fault) {
           return fault.kind == kind && history.is_recent(fault);
         });
}

// A rank that fails on two hosts clears both, unless other ranks have failed on the second one before.
void clear_hosts_of_same_ranks(RestartHistory& history, int slot, HostFault& fault) {
  const auto is_own_rank_failure = [&](const HostFault& earlier) {
    return history.is_recent(earlier) && !earlier.ranks.empty() && !earlier.has_other_cause;
  };
  if (std::ranges::any_of(history.hosts[slot].faults, is_own_rank_failure)) return;
  const auto is_shared_rank = [&](int rank) { return fault.ranks.contains(rank); };
  for (auto& [other_slot, host] : history.hosts) {
    for (HostFault& other : host.faults) {
      if (other_slot != slot && history.is_recent(other) && std::ranges::any_of(other.ranks, is_shared_rank))
        fault.has_other_cause = other.has_other_cause = true;
    }
  }
}

}  // namespace

std::optional<int> RestartHistory::find_former_node_number(int slot) const {
  const auto host = hosts.find(slot);
  return host == hosts.end() ? std::nullopt : host->second.former_node_number;
}

bool RestartHistory::has_former_host() const {
  return std::ranges::any_of(hosts, [](const auto& entry) { return entry.second.former_node_number.has_value(); });
}

void RestartHistory::record_failure(const std::map<int, HostFault>& faults, int node_count, bool may_be_retry) {
  std::map<FaultKind, int> host_counts;
  bool is_retry = may_be_retry;
  for (const auto& [slot, fault] : faults) {
    ++host_counts[fault.kind];
    if (fault.kind != FaultKind::kRankFailure && !has_recent_fault(*this, slot, fault.kind)) is_retry = false;
  }
  retry_count += is_retry ? 1 : 0;
  const int half_count = std::max(node_count / 2, 1);
  for (const auto& [slot, new_fault] : faults) {
    HostFault fault = new_fault;
    const int max_count = fault.kind == FaultKind::kLoss ? half_count : std::min(half_count, kMaxCoincidentHostCount);
    fault.has_other_cause = fault.kind != FaultKind::kCutLink && host_counts[fault.kind] > max_count;
    fault.is_refundable &= is_retry;
    if (fault.has_other_cause) fault.ranks.clear();
    if (!fault.ranks.empty()) clear_hosts_of_same_ranks(*this, slot, fault);
    std::vector<HostFault>& host_faults = hosts[slot].faults;
    if (host_faults.size() == kMaxFaultCount) host_faults.erase(host_faults.begin());
    host_faults.push_back(std::move(fault));
  }
}

}  // namespace libra::membership
