#include "launcher/network_selector.h"

#include <algorithm>
#include <climits>

namespace libra {
namespace {

constexpr Duration kSpareTimeout = std::chrono::seconds(2);

}  // namespace

void NetworkSelector::add_host(int slot, const HostNetworks& networks) {
  if (!has_candidates_) hosts_.try_emplace(slot, networks);
}

void NetworkSelector::record_probe(int target_slot, const Subnet& subnet) {
  if (subnet == get_subnet()) reached_slots_.insert(target_slot);
}

void NetworkSelector::advance(TimePoint now) {
  if (is_complete_ || !hosts_.contains(0)) return;
  if (!has_candidates_) {
    const auto is_candidate = [this](const auto& interface) {
      return is_faster(interface, find_default_speed(hosts_.at(0)));
    };
    is_complete_ = !options_.selectors.empty() || host_names_.size() == 1 ||
                   std::ranges::none_of(hosts_.at(0).interfaces, is_candidate);
    if (is_complete_ || std::distance(hosts_.begin(), hosts_.lower_bound(node_count_)) < node_count_) return;
    deadline_ = deadline_.value_or(now + kSpareTimeout);
    if (hosts_.size() < host_names_.size() && now < *deadline_) return;
    find_candidates();
    deadline_ = now + kProbeTimeout;
  }
  const bool is_reachable = reached_slots_.size() == hosts_.size();
  if (!candidates_.empty() && !is_reachable && now >= *deadline_) {
    const Probe probe = list_probes().front();
    reject_candidate(candidates_.front(), format_text("{} cannot reach {} there", host_names_[probe.source_slot],
                                                      host_names_[probe.target_slot]));
    candidates_.erase(candidates_.begin());
    reached_slots_.clear();
    deadline_ = now + kProbeTimeout;
  }
  is_complete_ = candidates_.empty() || is_reachable;
}

std::optional<Subnet> NetworkSelector::get_subnet() const {
  return candidates_.empty() ? std::nullopt : std::optional(candidates_.front().subnet);
}

std::vector<NetworkSelector::Probe> NetworkSelector::list_probes() const {
  std::vector<Probe> probes;
  if (candidates_.empty()) return probes;
  int source_slot = hosts_.rbegin()->first;
  for (const auto& [slot, host] : hosts_) {
    if (!reached_slots_.contains(slot))
      probes.push_back({source_slot, slot, find_interface(host.interfaces, candidates_.front().subnet)->address});
    source_slot = slot;
  }
  return probes;
}

Address NetworkSelector::get_first_address() const {
  const Address& address = hosts_.at(0).address;
  return candidates_.empty() ? address : Address{candidates_.front().address.host, address.port};
}

// Returns nothing if the speed is unknown, and -1 for an interface that the user has excluded.
std::optional<int> NetworkSelector::find_default_speed(const HostNetworks& host) const {
  const NetworkInterface* interface = find_interface(host.interfaces, host.address);
  if (interface == nullptr || is_loopback(host.address)) return std::nullopt;
  if (options_.is_excluded(*interface)) return -1;
  return interface->speed_mbit_s > 0 ? std::optional(interface->speed_mbit_s) : std::nullopt;
}

bool NetworkSelector::is_faster(const NetworkInterface& interface, std::optional<int> speed_mbit_s) const {
  return speed_mbit_s && interface.speed_mbit_s > *speed_mbit_s && !is_loopback(interface.address) &&
         !options_.is_excluded(interface);
}

// A container bridge has the same address on every host, or exists on few.
void NetworkSelector::find_candidates() {
  has_candidates_ = true;
  int default_speed = INT_MAX;
  for (const auto& [slot, host] : hosts_)
    default_speed = std::min(default_speed, find_default_speed(host).value_or(INT_MAX));
  std::multimap<int, NetworkInterface, std::greater<>> interfaces_by_speed;
  for (const NetworkInterface& own_interface : hosts_.at(0).interfaces) {
    if (find_interface(hosts_.at(0).interfaces, own_interface.subnet) != &own_interface) continue;
    std::set<Address> addresses;
    std::vector<int> missing_slots;
    int speed = INT_MAX;
    for (const auto& [slot, host] : hosts_) {
      const NetworkInterface* interface = find_interface(host.interfaces, own_interface.subnet);
      if (interface != nullptr && is_faster(*interface, default_speed) && addresses.insert(interface->address).second) {
        speed = std::min(speed, interface->speed_mbit_s);
      } else {
        missing_slots.push_back(slot);
      }
    }
    if (addresses.size() < 2 || addresses.size() <= missing_slots.size()) continue;
    if (missing_slots.empty()) {
      interfaces_by_speed.emplace(speed, own_interface);
    } else {
      reject_candidate(own_interface,
                       format_text("{} lacks it or has a slow link", host_names_[missing_slots.front()]));
    }
  }
  for (const auto& [speed, interface] : interfaces_by_speed) candidates_.push_back(interface);
}

void NetworkSelector::reject_candidate(const NetworkInterface& interface, const std::string& reason) {
  warnings_.push_back(
      format_text("warning: the job does not use the faster network {}: {}; --interface selects a network",
                  describe_interface(interface), reason));
}

}  // namespace libra
