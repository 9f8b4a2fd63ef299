#include "simulation/membership/cluster.h"

#include "base/rank_list.h"

namespace libra::simulation {
namespace {

std::string format_hosts(const std::set<int>& hosts) {
  return format_rank_list({hosts.begin(), hosts.end()}, 80, "host");
}

}  // namespace

void require(bool condition, const std::string& violation) {
  if (!condition) throw std::logic_error(violation);
}

Cluster::Cluster(const ClusterConfig& cluster_config, std::uint64_t seed)
    : config(cluster_config), scheduler(seed), network(scheduler, config.conditions) {}

JobOptions Cluster::create_options(int host, int slot) {
  JobOptions options{.placement = Placement::create_even(config.node_count * config.ranks_per_node, config.node_count),
                     .spare_count = config.spare_count,
                     .slot = slot,
                     .address = format_text("{}:{}", host, host < config.rendezvous_count ? 0 : agents.size() + 1),
                     .host_name = format_text("host{}", host),
                     .host_id = get_host_id(host),
                     .machine_id = static_cast<std::uint64_t>(host),
                     .parameter_digest = 1,
                     .max_restarts = config.max_restarts,
                     .should_restart_on_survivors = config.should_restart_on_survivors,
                     .needs_all_nodes_at_end = config.last_copy_time.has_value(),
                     .can_hosts_rejoin = config.can_hosts_rejoin,
                     .can_join_next_job = config.can_join_next_job,
                     .failure_timeout = config.failure_timeout,
                     .restart_timeout = config.restart_timeout,
                     .random_seed = scheduler.draw_bits()};
  for (int index = 0; index < config.rendezvous_count; ++index) {
    options.rendezvous_addresses.push_back(format_text("{}:0", index));
  }
  return options;
}

SimulatedAgent& Cluster::start_agent(int host, JobOptions options) {
  scheduler.trace_event("host {} starts with slot {}", host, options.slot);
  Host& entry = hosts_.try_emplace(host, Host{Disk(scheduler, config.max_sync_time)}).first->second;
  entry.has_power = true;
  entry.agent = &agents.emplace_back(*this, host, std::move(options));
  ++live_agent_count_;
  entry.agent->post_event([&](Membership& membership) { membership.start(entry.disk.read()); });
  return *entry.agent;
}

void Cluster::start_job() {
  for (int slot = 0; slot < get_slot_count(); ++slot) start_agent(slot, slot);
  const auto has_started = [&] {
    return !attempts_.empty() && std::ssize(attempts_.begin()->second.agents) == config.node_count;
  };
  require(scheduler.run_until(has_started, 60s), "the job does not start");
}

void Cluster::run_to_end(Duration timeout) {
  require(scheduler.run_until([&] { return live_agent_count_ == 0; }, timeout), "the job does not end");
}

void Cluster::cut_power(int host) {
  get_agent(host).kill();
  get_disk(host).lose_power();
  hosts_.at(host).has_power = false;
  ++power_loss_counts_[host];
}

void Cluster::cut_between(const std::set<int>& sources, const std::set<int>& destinations, Duration duration) {
  scheduler.trace_event("cut from {} to {} for {:.1f} s", format_hosts(sources), format_hosts(destinations),
                        convert_to_seconds(duration));
  network.add_cut(
      [=](int source, int destination) { return sources.contains(source) && destinations.contains(destination); },
      duration);
}

void Cluster::isolate_hosts(const std::set<int>& hosts, Duration duration) {
  network.add_cut([=](int source, int destination) { return hosts.contains(source) != hosts.contains(destination); },
                  duration);
}

void Cluster::isolate_hosts_with_rejection(const std::set<int>& hosts, Duration duration) {
  scheduler.trace_event("a firewall rejects {} for {:.1f} s", format_hosts(hosts), convert_to_seconds(duration));
  isolate_hosts(hosts, duration);
  firewalls_.emplace_back(hosts, scheduler.get_time() + duration);
}

void Cluster::crash_rank(int host) {
  SimulatedAgent& agent = get_agent(host);
  agent.post_event([&agent](Membership& membership) {
    if (!agent.has_ranks()) return;
    const AttemptRecord& attempt = agent.attempts.back();
    const int rank = attempt.roster.placement.get_first_rank(attempt.node_index);
    membership.report_cause({StopKind::kFailure, 137, format_text("rank {} failed", rank), {rank}});
    membership.report_failed_ranks({rank});
  });
}

void Cluster::route_message(SimulatedAgent& sender, const std::string& address, Bytes message) {
  const int destination = find_host(sender.host, address);
  const auto is_rejecting = [&](const auto& firewall) {
    const auto& [hosts, end_time] = firewall;
    return scheduler.get_time() < end_time && hosts.contains(sender.host) != hosts.contains(destination);
  };
  if (std::ranges::any_of(firewalls_, is_rejecting)) {
    return scheduler.schedule(config.conditions.max_delay, [&sender, address] {
      sender.post_event([address](Membership& membership) {
        membership.handle_connection_refused(address, RefusalKind::kUnverified);
      });
    });
  }
  network.transmit(sender.host, destination, [this, &sender, address, message = std::move(message)] {
    deliver_message(sender, address, message);
  });
}

int Cluster::find_host(int source, const std::string& address) const {
  const auto entry = moved_addresses_.find(parse_host(address));
  return entry == moved_addresses_.end() || network.is_cut(source, entry->second) ? parse_host(address) : entry->second;
}

void Cluster::deliver_message(SimulatedAgent& sender, const std::string& address, const Bytes& message) {
  const auto host = hosts_.find(find_host(sender.host, address));
  if (host == hosts_.end() || !host->second.has_power) return;
  SimulatedAgent& receiver = *host->second.agent;
  if (receiver.is_alive() && receiver.options.address == address) {
    return receiver.post_event([message](Membership& membership) { membership.handle_message(message); });
  }
  if (network.is_cut(host->first, sender.host)) return;
  // A spare that was cut off at the end sees an orderly close only after the JobEnd on the same connection.
  const bool has_missed_success =
      sender.is_without_node_index() && receiver.outcome && receiver.outcome->exit_status == 0;
  const bool proves_exit = config.is_exit_provable && host->first == parse_host(address) && !has_missed_success;
  sender.post_event([address, proves_exit](Membership& membership) {
    membership.handle_connection_refused(address, proves_exit ? RefusalKind::kExit : RefusalKind::kUnverified);
  });
}

void Cluster::handle_attempt_start(SimulatedAgent& agent) {
  const Roster& roster = agent.attempts.back().roster;
  const auto [entry, is_new] = attempts_.try_emplace({roster.job_id, roster.epoch});
  Attempt& attempt = entry->second;
  // An agent that resumes from a pause may still prepare an earlier epoch. handle_running_ranks checks its ranks.
  const bool is_restart = is_new && std::next(entry) == attempts_.upper_bound({roster.job_id, UINT64_MAX});
  require(!is_restart || !succeeded_job_ids_.contains(roster.job_id), "a job restarts after its success");
  if (is_new) attempt.roster = roster;
  require(attempt.roster == roster, "two rosters for one epoch");
  attempt.agents.push_back(&agent);
  if (!is_running(attempt)) return;
  for (const auto& [id, other] : attempts_) {
    require(id.first != roster.job_id || &other == &attempt || !is_running(other),
            format_text("epochs {} and {} of {} nodes run at once", id.second, roster.epoch, config.node_count));
  }
}

void Cluster::handle_rank_start(const SimulatedAgent& agent) {
  const Roster& roster = agent.attempts.back().roster;
  Attempt& attempt = attempts_.at({roster.job_id, roster.epoch});
  if (++attempt.started_node_count == std::ssize(roster.nodes)) {
    scheduler.schedule(TimePoint(config.work_time) - scheduler.get_time(), [&] { complete_when_connected(attempt); });
  }
  if (started_epochs_[roster.job_id] >= roster.epoch) return;
  started_epochs_[roster.job_id] = roster.epoch;
  for (const SimulatedAgent& other : agents) {
    if (other.can_ranks_run()) handle_running_ranks(other);
  }
}

void Cluster::handle_running_ranks(const SimulatedAgent& agent) {
  const Roster& roster = agent.attempts.back().roster;
  const std::uint64_t started_epoch = started_epochs_[roster.job_id];
  if (roster.epoch == started_epoch || config.failure_timeout == 0s) return;
  require(false, format_text("host {} runs epoch {} after epoch {} started", agent.host, roster.epoch, started_epoch));
}

void Cluster::handle_success(const SimulatedAgent& agent) {
  require(has_completed_attempt_, "success without a complete attempt");
  if (agent.attempts.empty()) return;
  const std::uint64_t job_id = agent.attempts.back().roster.job_id;
  require(std::prev(attempts_.upper_bound({job_id, UINT64_MAX}))->second.is_complete, "success of a replaced attempt");
  succeeded_job_ids_.insert(job_id);
}

bool Cluster::is_running(const Attempt& attempt) {
  return attempt.agents.size() == attempt.roster.nodes.size() &&
         std::ranges::all_of(attempt.agents, [&](const SimulatedAgent* agent) {
           const AttemptRecord& record = agent->attempts.back();
           return agent->has_ranks() && record.roster.epoch == attempt.roster.epoch && !record.cause;
         });
}

void Cluster::complete_when_connected(Attempt& attempt) {
  if (!is_running(attempt)) return;
  const bool is_blocked = std::ranges::any_of(attempt.agents, [&](SimulatedAgent* agent) {
    const std::string& address = attempt.roster.nodes[agent->list_linked_nodes().front()].address;
    const int peer = find_host(agent->host, address);
    return agent->is_paused() || !agent->can_ranks_run() || !workload->has_finished(*agent) ||
           network.is_cut(agent->host, peer) || network.is_cut(peer, agent->host);
  });
  if (is_blocked) return scheduler.schedule(1s, [&] { complete_when_connected(attempt); });
  has_completed_attempt_ = attempt.is_complete = true;
  for (SimulatedAgent* agent : attempt.agents) agent->finish_ranks();
}

}  // namespace libra::simulation
