// Selects the fastest network that all hosts of a job share; journal/network-selection.md has the reasons.
//
// A candidate is a subnet in which every host has an address of its own, and whose slowest interface is faster than the
// slowest one that leads to the launcher. It is selected once each host has received a probe from its predecessor
// there. Without a candidate on slot 0, nothing waits for the other hosts.
#pragma once

#include <map>
#include <set>

#include "base/clock.h"
#include "launcher/network_options.h"

namespace libra {

struct HostNetworks {
  Address address;  // that its agent has unless a candidate is selected
  NetworkInterfaces interfaces;

  LIBRA_FIELDS(address, interfaces)
};

class NetworkSelector {
 public:
  static constexpr Duration kProbeTimeout = std::chrono::seconds(5);

  struct Probe {
    int source_slot;
    int target_slot;
    Address target_address;  // without a port
  };

  // The first `node_count` of `host_names` are needed, and the others are spares.
  NetworkSelector(NetworkOptions options, std::vector<std::string> host_names, int node_count)
      : options_(std::move(options)), host_names_(std::move(host_names)), node_count_(node_count) {}

  // Call advance() after each, and periodically. Repetitions have no effect.
  void add_host(int slot, const HostNetworks& networks);
  void record_probe(int target_slot, const Subnet& subnet);
  void advance(TimePoint now);

  bool is_complete() const { return is_complete_; }
  // The candidate under test, and then the result. None means that the hosts keep their addresses.
  std::optional<Subnet> get_subnet() const;
  // Those that have not arrived.
  std::vector<Probe> list_probes() const;
  // These hold once the selection is complete.
  Address get_first_address() const;
  std::string describe_result() const { return describe_network(hosts_.at(0).interfaces, get_first_address()); }
  const std::vector<std::string>& get_warnings() const { return warnings_; }

 private:
  std::optional<int> find_default_speed(const HostNetworks& host) const;
  bool is_faster(const NetworkInterface& interface, std::optional<int> speed_mbit_s) const;
  void find_candidates();
  void reject_candidate(const NetworkInterface& interface, const std::string& reason);

  NetworkOptions options_;
  std::vector<std::string> host_names_;
  int node_count_;
  std::map<int, HostNetworks> hosts_;  // by slot
  bool has_candidates_ = false;        // from then on, further hosts are ignored
  NetworkInterfaces candidates_;       // of slot 0, the fastest first
  std::set<int> reached_slots_;
  std::optional<TimePoint> deadline_;  // for the spares, and then for the probes
  bool is_complete_ = false;
  std::vector<std::string> warnings_;
};

}  // namespace libra
