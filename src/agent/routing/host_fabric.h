// Chooses the libfabric provider for the ranks of this host; see docs/networks.md.
#pragma once

#include <functional>

#include "agent/event_log.h"
#include "agent/job_description.h"
#include "fabric/endpoint.h"

namespace libra {

struct FabricChoice {
  fabric::EndpointSettings settings;
  std::string obstacle;      // why the settings have no provider; empty if the job's options ask for none
  bool is_expected = false;  // whether --fabric names a provider, or the host has a device for one
};

// Whether choose_fabric has a provider to try on this host.
bool may_use_fabric(const JobDescription& job);

// Tries the provider in a child process, so that one that crashes, hangs or prevents images never runs in a rank. It
// does nothing on a host without an RDMA device, unless --fabric names a provider. The process must have no other
// thread. `on_waiting` runs every kLauncherHeartbeatInterval.
FabricChoice choose_fabric(const JobDescription& job, const Address& host_address,
                           const std::function<void()>& on_waiting);

class HostFabric {
 public:
  // A site without a working provider gets one warning, from slot 0. Another host warns once a rank misses the fabric.
  HostFabric(FabricChoice choice, int slot, std::function<void(const std::string&)> print_diagnostic);

  const fabric::EndpointSettings& get_settings() const { return choice_.settings; }
  // Prints only the first one. An empty `text` stands for the host's obstacle.
  void report_error(const std::string& text);
  void record_use(int rank) const { event_log_.record_event("fabric", std::to_string(rank)); }

 private:
  FabricChoice choice_;
  int slot_;
  std::function<void(const std::string&)> print_diagnostic_;
  EventLog event_log_;
  bool has_warned_ = false;
};

}  // namespace libra
