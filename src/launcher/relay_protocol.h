// The messages between a launcher and the relay that runs beside each remote agent. They travel on a Mesh of their own,
// which may lose them, so each is repeated until it is answered. No ssh session is involved once a relay has started.
#pragma once

#include <variant>

#include "agent/job_description.h"
#include "launcher/network_selector.h"
#include "network/address.h"
#include "network/job_key.h"

namespace libra {

// The command line of a relay is "mpiexec --relay". It reads a RelayBootstrap from stdin.
inline constexpr const char* kRelayOption = "--relay";
inline constexpr Duration kRelayRetryInterval = std::chrono::milliseconds(500);
inline constexpr int kUsageStatus = 2;

struct RemoteHost {
  int slot = 0;
  std::string name;
  std::string interface_host;  // see Host

  LIBRA_FIELDS(slot, name, interface_host)
};

struct RelayBootstrap {
  std::string version = LIBRA_VERSION;
  JobDescription job;
  JobKey key;
  Address launcher_address;                      // a wildcard host if the relay must derive it from its environment
  std::vector<std::string> working_directories;  // spellings of one directory, to be tried in order
  Environment environment;
  bool has_merged_output = false;
  std::vector<std::string> ssh_command;
  // This host, then those that it must start. Empty under srun, which starts all of them.
  std::vector<RemoteHost> hosts;
  std::vector<std::string> slurm_node_names;  // by slot, under srun
  NetworkOptions network;
  std::string batch_host;  // its name in Slurm, if the relays are to release the allocation after its loss

  LIBRA_FIELDS(version, job, key, launcher_address, working_directories, environment, has_merged_output, ssh_command,
               hosts, slurm_node_names, network, batch_host)
};

// From a relay.
struct RelayHello {
  HostNetworks networks;

  LIBRA_FIELDS(networks)
};

// Asks a relay to send a NetworkProbe to another one.
struct ProbeRequest {
  Address target_address;
  Subnet subnet;

  LIBRA_FIELDS(target_address, subnet)
};

// Its target passes it on to the launcher.
struct NetworkProbe {
  Subnet subnet;

  LIBRA_FIELDS(subnet)
};

// From a relay that cannot start its agent or its subtree. The answer is a RelayShutdown.
struct RelayError {
  std::string text;
  int exit_status = 1;

  LIBRA_FIELDS(text, exit_status)
};

// The answer to a hello, once the relay of slot 0 has sent one and the network is selected.
struct RelayWelcome {
  Address rendezvous_address;
  double elapsed_s = 0;          // since the launcher's start, from which the time limit counts
  std::optional<Subnet> subnet;  // in which the agent is to advertise its address
  std::string network_description;

  LIBRA_FIELDS(rendezvous_address, elapsed_s, subnet, network_description)
};

// The job has ended. If this message is lost, the relay learns it from refused connections.
struct RelayShutdown {
  LIBRA_FIELDS()
};

// The streams of an agent. Only kControl also flows towards the agent.
enum class StreamId : std::uint8_t { kControl, kOutput, kError };

struct StreamChunk {
  StreamId stream = StreamId::kControl;
  std::uint64_t sequence = 0;
  std::string bytes;  // empty at the end of the stream

  LIBRA_FIELDS(stream, sequence, bytes)
};

struct StreamAcknowledgement {
  StreamId stream = StreamId::kControl;
  std::uint64_t sequence = 0;
  bool is_blocked = false;  // The chunk has arrived, but the receiver cannot write it yet.

  LIBRA_FIELDS(stream, sequence, is_blocked)
};

using RelayMessage = std::variant<RelayHello, RelayError, RelayWelcome, RelayShutdown, StreamChunk,
                                  StreamAcknowledgement, ProbeRequest, NetworkProbe>;

struct RelayPacket {
  int slot = 0;
  RelayMessage message;

  LIBRA_FIELDS(slot, message)
};

}  // namespace libra
