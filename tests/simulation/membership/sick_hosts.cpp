#include "simulation/membership/sick_hosts.h"

namespace libra::simulation {
namespace {

constexpr Duration kInjectionInterval = 100ms;

}  // namespace

SickHosts::SickHosts(Cluster& cluster, std::function<void(int host)> reboot_host)
    : cluster_(cluster), reboot_host_(std::move(reboot_host)) {
  inject_faults();
}

void SickHosts::add_host(int host, const SickHost& sick_host) {
  cluster_.scheduler.trace_event("host {} gets defect {}", host, static_cast<int>(sick_host.defect));
  hosts_[host] = sick_host;
  if (sick_host.defect == HostDefect::kBlackHole) cluster_.get_agent(host).is_isolated = true;
  if (sick_host.defect != HostDefect::kCutLink) return;
  cluster_.cut_between({host}, {sick_host.peer_host}, kForever);
  cluster_.cut_between({sick_host.peer_host}, {host}, kForever);
}

void SickHosts::draw_hosts(int count, const std::vector<HostDefect>& defects, Duration max_delay) {
  Scheduler& random = cluster_.scheduler;
  const int host_count = cluster_.get_slot_count();
  while (std::ssize(hosts_) < count) {
    const int host = random.draw_integer(0, host_count - 1);
    if (hosts_.contains(host)) continue;
    add_host(host, {defects[random.draw_integer(0, static_cast<int>(defects.size()) - 1)],
                    random.draw_duration(0s, max_delay), (host + random.draw_integer(1, 2)) % host_count});
  }
}

// As in a real job, a cut matters only between nodes that have a link.
bool SickHosts::is_healthy(const Roster& roster) const {
  return std::ranges::none_of(roster.nodes, [this](const Member& node) {
    const auto entry = hosts_.find(parse_host(node.address));
    return entry != hosts_.end() && entry->second.defect != HostDefect::kCutLink;
  });
}

void SickHosts::inject_faults() {
  cluster_.scheduler.schedule(kInjectionInterval, [this] { inject_faults(); });
  for (const auto& [host, sick_host] : hosts_) {
    SimulatedAgent& agent = cluster_.get_agent(host);
    if (!agent.has_ranks() || agent.attempts.back().cause) continue;
    if (sick_host.defect == HostDefect::kBlackHole) block_link(agent);
    if (!agent.can_ranks_run() || agent.get_time() < *agent.attempts.back().rank_start_time + sick_host.delay) continue;
    if (sick_host.defect == HostDefect::kCrashes) cluster_.crash_rank(host);
    if (sick_host.defect == HostDefect::kReboots) reboot_host_(host);
  }
}

// Only one link is blocked, since the ranks stop at the first. It leads to node 0, as those of a recovery do.
void SickHosts::block_link(SimulatedAgent& agent) {
  const AttemptRecord& attempt = agent.attempts.back();
  agent.post_event([epoch = attempt.roster.epoch, peer_index = attempt.node_index == 0 ? 1 : 0,
                    blocked_time = agent.get_time() - attempt.start_time](Membership& membership) {
    membership.report_blocked_link(epoch, peer_index, blocked_time);
  });
}

}  // namespace libra::simulation
