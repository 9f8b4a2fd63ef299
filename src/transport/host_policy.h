// Every choice that depends on how the job's processes share this host's cores. journal/waiting.md,
// journal/network-path.md and journal/copies.md have the measurements.
#pragma once

namespace libra {

struct NodeConfiguration;

// The job's processes on one host, those of other nodes included, and the cores that they may use.
struct HostLoad {
  int process_count = 1;
  int rank_count = 1;  // process_count without the agents
  int usable_core_count = 1;
};

// The choices on which the processes of a node must agree. They follow from the host on which the attempt started, and
// do not change when the node continues on another one.
struct ProtocolPolicy {
  // It selects the collective algorithms, and makes senders publish with a fence, so that no wake-up is lost.
  bool is_oversubscribed = false;
  // A pair of ranks gets a link only if this holds on both nodes.
  bool uses_direct_links = false;
};

// How a process waits and copies. It follows the present host, and affects only speed.
struct WaitPolicy {
  int usable_core_count = 1;
  // The job's processes on this host, without agents that direct links leave idle.
  int busy_process_count = 1;
  // Whether more of the job's processes may be runnable on this host than it has usable cores.
  bool is_oversubscribed = false;
  // Whether busy_process_count is at least twice usable_core_count.
  bool is_heavily_oversubscribed = false;
  // Twice as many processes as cores, and other hosts: the network competes with the ranks for processor time.
  bool is_overloaded_cluster_host = false;
  bool is_only_node_in_job = false;
  bool is_only_node_on_host = false;
  bool has_other_hosts = false;
  // Most of the node's connections have a round trip of 0.4 ms or more. Polling then gains little, and slows a network
  // that runs on the host's own cores (journal/slow-networks.md).
  bool has_slow_network = false;
};

struct HostPolicy {
  ProtocolPolicy protocol;
  WaitPolicy waiting;
};

HostPolicy compute_host_policy(const NodeConfiguration& node, const HostLoad& initial_load,
                               const HostLoad& present_load);

}  // namespace libra
