// Hosts that answer, but make every attempt fail in which they are nodes.
#pragma once

#include "simulation/membership/cluster.h"

namespace libra::simulation {

enum class HostDefect : std::uint8_t { kCrashes, kReboots, kBlackHole, kCutLink };

struct SickHost {
  HostDefect defect = HostDefect::kCrashes;
  Duration delay{};   // from the start of its ranks to a crash or a reboot
  int peer_host = 0;  // of kCutLink
};

class SickHosts {
 public:
  // `reboot_host` cuts the power of a host, and reruns its command later.
  SickHosts(Cluster& cluster, std::function<void(int host)> reboot_host);

  void add_host(int host, const SickHost& sick_host);
  // Adds `count` hosts, spares among them, each with one of `defects` and a delay below `max_delay`.
  void draw_hosts(int count, const std::vector<HostDefect>& defects, Duration max_delay);
  // Whether the attempt of `roster` can make progress.
  bool is_healthy(const Roster& roster) const;

 private:
  void inject_faults();
  void block_link(SimulatedAgent& agent);

  Cluster& cluster_;
  std::function<void(int host)> reboot_host_;
  std::map<int, SickHost> hosts_;
};

}  // namespace libra::simulation
