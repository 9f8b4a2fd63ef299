// Random clusters under random faults.
#include <gtest/gtest.h>

#include "simulation/framework/seeds.h"
#include "simulation/membership/cluster.h"

namespace libra::simulation {
namespace {

ClusterConfig draw_config(Scheduler& random, int min_node_count) {
  ClusterConfig config{.node_count = random.draw_integer(min_node_count, random.draw_chance(0.1) ? 24 : 6),
                       .spare_count = random.draw_integer(0, 3),
                       .is_exit_provable = random.draw_chance(0.2),
                       .max_stop_time = random.draw_chance(0.3) ? 3s : 10ms,
                       .max_sync_time = random.draw_chance(0.3) ? 600ms : 5ms};
  config.rendezvous_count = random.draw_integer(1, std::min(config.node_count, 2));
  config.conditions.max_delay = random.draw_chance(0.3) ? 40ms : 1ms;
  return config;
}

std::set<int> draw_hosts(Scheduler& random, int host_count, int count) {
  std::set<int> hosts;
  while (std::ssize(hosts) < count) hosts.insert(random.draw_integer(0, host_count - 1));
  return hosts;
}

std::set<int> draw_side(Cluster& cluster) {
  const int host_count = cluster.get_slot_count();
  return draw_hosts(cluster.scheduler, host_count, cluster.scheduler.draw_integer(1, std::max(host_count / 2, 1)));
}

void require_success(Cluster& cluster, int attempt_count) {
  require(cluster.count_attempts() == attempt_count, format_text("{} attempts ran", cluster.count_attempts()));
  for (const SimulatedAgent& agent : cluster.agents) {
    if (!agent.outcome) continue;
    require(*agent.outcome == JobOutcome(), format_text("host {} ended with: {}", agent.host, agent.outcome->text));
  }
}

void inject_short_fault(Cluster& cluster) {
  const std::set<int> side = draw_side(cluster);
  switch (cluster.scheduler.draw_integer(0, 3)) {
    case 0:
      return cluster.isolate_hosts(side, 8s);
    case 1:
      return cluster.cut_between(side, draw_side(cluster), 8s);
    case 2:
      for (const int host : side) cluster.get_agent(host).pause(8s);
      return;
    default:
      for (SimulatedAgent& agent : cluster.agents) agent.pause(cluster.scheduler.draw_duration(60s, 61s));
      return cluster.scheduler.run_for(53s);
  }
}

TEST(SeededFaults, ShortFaultsAreNotReported) {
  run_seeds(200, [](std::uint64_t seed) {
    Scheduler random(seed);
    ClusterConfig config = draw_config(random, 1);
    const bool is_lossy = random.draw_chance(0.2);
    if (is_lossy) config.conditions.loss_probability = config.conditions.duplicate_probability = 0.05;
    Cluster cluster(config, seed);
    cluster.start_job();
    cluster.scheduler.run_for(1s);
    cluster.get_agent(0).post_event([](Membership& membership) { membership.broadcast_notice(encode(1)); });
    for (int count = 0; count < 2 && !is_lossy; ++count) {
      cluster.scheduler.run_for(random.draw_duration(0s, 2s));
      inject_short_fault(cluster);
      cluster.scheduler.run_for(10s);
    }
    cluster.run_to_end();
    for (int host = 0; host < config.node_count; ++host) {
      require(!cluster.get_agent(host).attempts.front().cause, "false report");
      require(cluster.get_agent(host).notices.size() == 1, "a notice is lost");
    }
    require_success(cluster, 1);
  });
}

// Returns the failed hosts, which are fewer than half of the agents and at most as many as the spares.
std::set<int> inject_minority_fault(Cluster& cluster) {
  Scheduler& random = cluster.scheduler;
  const int max_count = std::min(cluster.config.spare_count, (cluster.config.node_count - 1) / 2);
  std::set<int> hosts = draw_hosts(random, cluster.config.node_count, random.draw_integer(1, max_count));
  const int kind = random.draw_integer(0, 4);
  if (kind == 0) cluster.isolate_hosts(hosts, 25s);
  for (const int host : hosts) {
    if (kind == 1) cluster.get_agent(host).pause(25s);
    if (kind == 2) cluster.cut_power(host);
  }
  if (kind >= 3) {
    const bool is_outgoing = kind == 3;
    const auto is_cut = [=](int source, int destination) {
      return hosts.contains(source) == is_outgoing && hosts.contains(destination) != is_outgoing;
    };
    cluster.network.add_cut(is_cut, 25s);
  }
  return hosts;
}

TEST(SeededFaults, AMinorityIsNamedWithin15SecondsAndReplaced) {
  run_seeds(200, [](std::uint64_t seed) {
    Scheduler random(seed);
    ClusterConfig config = draw_config(random, 3);
    config.spare_count = std::max(config.spare_count, 1);
    config.work_time = 45s;
    Cluster cluster(config, seed);
    cluster.start_job();
    cluster.scheduler.run_for(random.draw_duration(1s, 3s));
    const TimePoint fault_time = cluster.scheduler.get_time();
    const std::set<int> failed_hosts = inject_minority_fault(cluster);
    cluster.run_to_end();
    for (int host = 0; host < config.node_count; ++host) {
      if (failed_hosts.contains(host)) continue;
      const AttemptRecord& attempt = cluster.get_agent(host).attempts.front();
      require(attempt.cause && attempt.stop_time - fault_time < 15s, "late report");
      std::set<int> named_hosts;
      for (const int rank : attempt.cause->failed_ranks) named_hosts.insert(rank / kRanksPerNode);
      require(named_hosts == failed_hosts, "wrong nodes in: " + attempt.cause->text);
    }
    require_success(cluster, 2);
  });
}

// The host returns with its disk, which can be of an earlier epoch by then, or with an empty one.
void reboot_host(Cluster& cluster, int host) {
  Scheduler& random = cluster.scheduler;
  cluster.cut_power(host);
  if (random.draw_chance(0.2)) cluster.get_disk(host).restore({});
  random.schedule(random.draw_duration(0s, random.draw_chance(0.5) ? 1s : 20s), [&cluster, host] {
    if (!cluster.get_agent(host).is_alive()) cluster.start_agent(host, host);
  });
}

void inject_any_fault(Cluster& cluster, int host) {
  Scheduler& random = cluster.scheduler;
  const Duration duration = random.draw_duration(0s, 40s);
  switch (random.draw_integer(0, 7)) {
    case 0:
      return cluster.isolate_hosts(draw_side(cluster), duration);
    case 1:
      return cluster.cut_between(draw_side(cluster), draw_side(cluster), duration);
    case 2:
      return cluster.isolate_hosts({host}, duration);
    case 3:
      return cluster.get_agent(host).pause(duration);
    case 4:
      return cluster.get_agent(host).kill();
    case 5:
      return cluster.crash_rank(host);
    default:
      return reboot_host(cluster, host);
  }
}

// Half of the faults hit while a vote is being written, when a consensus round is most exposed.
void run_with_any_faults(std::uint64_t seed) {
  Scheduler random(seed);
  ClusterConfig config = draw_config(random, 1);
  config.spare_count = random.draw_integer(0, config.node_count < 4 ? 4 : 2);
  config.has_checkpoints = random.draw_chance(0.7);
  config.should_restart_on_survivors = random.draw_chance(0.5);
  config.restart_timeout = 40s;
  config.work_time = 70s;
  config.conditions.loss_probability = random.draw_chance(0.3) ? 0.1 : 0;
  config.conditions.duplicate_probability = config.conditions.long_delay_probability = 0.02;
  Cluster cluster(config, seed);
  cluster.start_job();
  const int fault_count = random.draw_integer(1, 6);
  for (int count = 0; count < fault_count; ++count) {
    const int host = random.draw_integer(0, cluster.get_slot_count() - 1);
    cluster.scheduler.schedule(random.draw_duration(0s, 72s), [&, host] { inject_any_fault(cluster, host); });
  }
  int remaining_count = fault_count;
  cluster.on_persist = [&](const SimulatedAgent& agent) {
    if (!random.draw_chance(1.0 / cluster.get_slot_count()) || --remaining_count < 0) return;
    const Duration delay = random.draw_duration(0s, config.max_sync_time + 2 * config.conditions.max_delay);
    cluster.scheduler.schedule(delay, [&, host = agent.host] { inject_any_fault(cluster, host); });
  };
  cluster.scheduler.run_for(100s);
  cluster.run_to_end();
}

TEST(SeededFaults, InvariantsHoldUnderAnyFaults) { run_seeds(400, run_with_any_faults); }

TEST(SeededFaults, AnAgentThatLearnsOfAnEarlierEpochAfterTheSuccessRunsNoRank) { run_with_any_faults(15906); }

// A known issue, which tests/known_issues/test_membership.py runs.
TEST(SeededFaults, DISABLED_ARerunAndSparesThatMissedTheEndDoNotRepeatTheJob) { run_with_any_faults(79686); }

}  // namespace
}  // namespace libra::simulation
