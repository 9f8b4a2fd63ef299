#include "simulation/job/fault_injector.h"

namespace libra::simulation {
namespace {

constexpr std::array kPhaseNames{"a recovery", "a repair", "a save", "a vote"};
// About the number of disk operations of one node in each phase.
constexpr std::array kOperationCounts{60, 20, 100, 4};

}  // namespace

FaultInjector::FaultInjector(SimulatedJob& job, Coverage& coverage, bool has_schedule)
    : job_(job), random_(job.cluster.scheduler), coverage_(coverage) {
  if (!has_schedule) return;
  const Duration attempt_time = job.config.save_count * job.config.save_interval;
  for (int count = random_.draw_integer(1, 3); count > 0; --count) {
    const Duration delay = random_.draw_duration(random_.draw_chance(0.8) ? job.config.save_interval : 0s,
                                                 count == 1 ? attempt_time : Duration(35s));
    random_.schedule(delay, [this] { inject_fault(draw_host()); });
  }
  for (int count = random_.draw_integer(0, random_.draw_chance(0.3) ? 8 : 3); count > 0; --count) {
    const int index = random_.draw_integer(0, 3);
    triggers_.push_back({Phase(index), random_.draw_integer(1, kOperationCounts[index] * (count > 3 ? 3 : 1) *
                                                                   job.config.cluster.node_count)});
  }
  job.on_disk_operation = std::bind_front(&FaultInjector::handle_disk_operation, this);
}

Duration FaultInjector::draw_downtime() { return random_.draw_duration(0s, random_.draw_chance(0.3) ? 2s : 30s); }

int FaultInjector::draw_host() {
  const std::deque<SimulatedAgent>& agents = job_.cluster.agents;
  return agents[random_.draw_integer(0, static_cast<int>(agents.size()) - 1)].host;
}

void FaultInjector::handle_disk_operation(const SimulatedAgent& agent, Phase phase) {
  if (phase == Phase::kRecovery && job_.cluster.count_attempts() == 1 && random_.draw_chance(0.9)) return;
  for (Trigger& trigger : triggers_) {
    if (trigger.phase != phase || --trigger.remaining_operation_count != 0) continue;
    ++coverage_[format_text("fault during {}", kPhaseNames[static_cast<int>(phase)])];
    inject_fault(random_.draw_chance(0.5) ? agent.host : draw_host());
  }
}

void FaultInjector::inject_fault(int host) {
  if (job_.has_given_up() || job_.cluster.has_completed_attempt() || !job_.cluster.get_agent(host).is_alive()) return;
  switch (random_.draw_integer(0, 9)) {
    case 0:
      return job_.crash_rank(host);
    case 1:
      job_.kill_agent(host);
      return schedule_rerun(host);
    case 2:
      job_.pause_agent(host, draw_downtime());
      if (random_.draw_chance(0.4)) schedule_rerun(host);
      return;
    case 3:
      return inject_cut(host);
    case 4:
      return job_.fail_disk(host, random_.draw_chance(0.5) ? ErrorClass::kIo : ErrorClass::kNoSpace);
    case 5:
    case 6:
      return inject_burst(host);
    default:
      return inject_power_loss(host);
  }
}

// Consecutive hosts lose their power, at once or within a second.
void FaultInjector::inject_burst(int host) {
  const Duration max_delay = random_.draw_chance(0.5) ? 0s : 1s;
  for (int index = random_.draw_integer(1, 3); index >= 0; --index) {
    const int other_host = (host + index) % job_.cluster.get_slot_count();
    random_.schedule(random_.draw_duration(0s, max_delay), [=, this] { inject_power_loss(other_host); });
  }
}

void FaultInjector::inject_power_loss(int host) {
  if (job_.has_given_up() || !job_.cluster.get_agent(host).is_alive()) return;
  job_.cut_power(host,
                 random_.draw_chance(damage_probability_) ? DiskDamage(random_.draw_integer(1, 3)) : DiskDamage::kNone);
  schedule_rerun(host);
}

void FaultInjector::inject_cut(int host) {
  const std::set<int> side{host, random_.draw_chance(0.5) ? host : draw_host()};
  std::set<int> others;
  const bool is_partition = random_.draw_chance(0.6);
  for (const SimulatedAgent& agent : job_.cluster.agents) {
    if (!side.contains(agent.host) && (is_partition || random_.draw_chance(0.3))) others.insert(agent.host);
  }
  const Duration duration = draw_downtime();
  job_.cut_between(side, others, duration);
  if (random_.draw_chance(0.7)) job_.cluster.cut_between(others, side, duration);
}

// On the same host, on a new one, or never.
void FaultInjector::schedule_rerun(int host) {
  const SimulatedAgent& agent = job_.cluster.get_agent(host);
  const int slot = agent.options.slot;
  if (!agent.options.can_hosts_rejoin || job_.get_last_host(slot) != host || !random_.draw_chance(rerun_probability_))
    return;
  const bool is_new_host = agent.is_alive() || random_.draw_chance(0.15);
  job_.schedule_rerun(is_new_host ? job_.add_host() : host, slot,
                      random_.draw_chance(0.15) ? random_.draw_duration(30s, 150s) : draw_downtime());
}

}  // namespace libra::simulation
