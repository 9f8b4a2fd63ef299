// Hosts with simulated agents, and a model of the program that they run.
//
// The program completes once all nodes of one attempt run together after `work_time`. The cluster checks the safety
// invariants on every command: one roster per epoch, never two attempts of a job that both have all their nodes, no
// rank that can run once a rank of a later attempt has started (P8), and status 0 only from a job's last attempt.
#pragma once

#include <deque>

#include "simulation/framework/disk.h"
#include "simulation/framework/network.h"
#include "simulation/membership/workload.h"

namespace libra::simulation {

using namespace std::chrono_literals;

inline constexpr int kRanksPerNode = 8;
inline constexpr int kLinkDistance = 3;
inline constexpr Duration kForever = 24h;

// Throws std::logic_error with `violation` unless `condition` holds.
void require(bool condition, const std::string& violation);

// An address is "HOST:PORT". A rendezvous host has port 0; on any other host each process has a new port.
inline int parse_host(const std::string& address) { return std::stoi(address); }

struct ClusterConfig {
  int node_count = 4;
  int spare_count = 0;
  int ranks_per_node = kRanksPerNode;
  int max_ranks_per_host = 1000;  // that fit its memory
  int max_restarts = 3;
  int rendezvous_count = 1;
  bool is_exit_provable = false;  // by a refused connection
  bool can_hosts_rejoin = true;
  bool has_checkpoints = false;
  bool should_restart_on_survivors = false;
  Duration failure_timeout = 10s;
  Duration restart_timeout = 120s;
  Duration work_time = 30s;
  Duration max_stop_time = 50ms;
  Duration max_sync_time = 5ms;
  NetworkConditions conditions;
  std::optional<Duration> last_copy_time;  // if the job has an archive
  bool can_join_next_job = false;
};

class Cluster {
 public:
  Cluster(const ClusterConfig& cluster_config, std::uint64_t seed);

  // Host i has slot i at first; a host index from get_slot_count() on is a further machine.
  int get_slot_count() const { return config.node_count + config.spare_count; }
  JobOptions create_options(int host, int slot);
  SimulatedAgent& start_agent(int host, JobOptions options);
  SimulatedAgent& start_agent(int host, int slot) { return start_agent(host, create_options(host, slot)); }
  // Starts every slot's agent and waits for the first attempt on all nodes.
  void start_job();
  // Fails unless all agents exit within `timeout`.
  void run_to_end(Duration timeout = 30min);

  void cut_power(int host);
  void cut_between(const std::set<int>& sources, const std::set<int>& destinations, Duration duration);
  void isolate_hosts(const std::set<int>& hosts, Duration duration);
  // As isolate_hosts, but a firewall refuses the connections.
  void isolate_hosts_with_rejection(const std::set<int>& hosts, Duration duration);
  // Messages for the IP address of `old_host` reach `new_host` from now on, unless their sender is cut off from it.
  void move_address(int old_host, int new_host) { moved_addresses_[old_host] = new_host; }
  void crash_rank(int host);

  // The newest process of `host`.
  SimulatedAgent& get_agent(int host) { return *hosts_.at(host).agent; }
  Disk& get_disk(int host) { return hosts_.at(host).disk; }
  bool has_lost_power_since_start(const SimulatedAgent& agent) {
    return agent.options.host_id != get_host_id(agent.host);
  }
  bool has_completed_attempt() const { return has_completed_attempt_; }
  int count_attempts() const { return static_cast<int>(attempts_.size()); }

  void route_message(SimulatedAgent& sender, const std::string& address, Bytes message);
  void handle_attempt_start(SimulatedAgent& agent);
  void handle_rank_start(const SimulatedAgent& agent);
  void handle_running_ranks(const SimulatedAgent& agent);
  void handle_success(const SimulatedAgent& agent);
  void handle_agent_exit() { --live_agent_count_; }

  const ClusterConfig config;
  Scheduler scheduler;
  Network network;
  std::deque<SimulatedAgent> agents;
  std::function<void(SimulatedAgent&)> on_persist;
  Workload* workload = &idle_workload_;

 private:
  struct Host {
    Disk disk;
    SimulatedAgent* agent = nullptr;
    bool has_power = true;
  };

  struct Attempt {
    Roster roster;
    std::vector<SimulatedAgent*> agents;
    int started_node_count = 0;
    bool is_complete = false;
  };

  static bool is_running(const Attempt& attempt);
  void complete_when_connected(Attempt& attempt);
  std::uint64_t get_host_id(int host) { return (static_cast<std::uint64_t>(host) << 32) + power_loss_counts_[host]; }
  int find_host(int source, const std::string& address) const;
  void deliver_message(SimulatedAgent& sender, const std::string& address, const Bytes& message);

  Workload idle_workload_;
  std::map<int, Host> hosts_;
  std::map<int, int> power_loss_counts_;                        // by host
  std::map<int, int> moved_addresses_;                          // the new host by the old one
  std::vector<std::pair<std::set<int>, TimePoint>> firewalls_;  // the hosts behind each, and its end
  std::set<std::uint64_t> succeeded_job_ids_;
  std::map<std::pair<std::uint64_t, std::uint64_t>, Attempt> attempts_;  // by job id and epoch
  std::map<std::uint64_t, std::uint64_t> started_epochs_;                // the newest with a started rank, by job id
  int live_agent_count_ = 0;
  bool has_completed_attempt_ = false;
};

}  // namespace libra::simulation
