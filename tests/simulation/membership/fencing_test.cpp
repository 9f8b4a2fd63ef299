// Leases. The cluster itself checks that no rank can run once a rank of a later attempt has started.
#include "simulation/framework/seeds.h"
#include "simulation/membership/scenario_fixture.h"

namespace libra::simulation {
namespace {

class Fencing : public Scenario {
 protected:
  void ignore_errors(const std::set<int>& hosts) {
    for (const int host : hosts) cluster_->get_agent(host).ignores_errors = true;
  }

  static std::set<int> list_hosts(int first_host, int host_count) {
    std::set<int> hosts;
    while (std::ssize(hosts) < host_count) hosts.insert(first_host + static_cast<int>(hosts.size()));
    return hosts;
  }

  double get_time_since_fault_s(TimePoint time) const { return convert_to_seconds(time - fault_time_); }

  double get_restart_time_s(int host) {
    return get_time_since_fault_s(cluster_->get_agent(host).attempts.at(1).rank_start_time.value());
  }

  double get_expiry_time_s(int host) {
    const SimulatedAgent& agent = cluster_->get_agent(host);
    return get_time_since_fault_s(agent.convert_lease_time(agent.attempts.front().lease.value().expiry_time_s));
  }

  void expect_ranks_to_run_for(const std::set<int>& hosts, Duration duration) {
    const auto has_blocked_rank = [&] {
      return std::ranges::any_of(hosts, [&](int host) { return !cluster_->get_agent(host).can_ranks_run(); });
    };
    EXPECT_FALSE(cluster_->scheduler.run_until(has_blocked_rank, duration));
  }
};

TEST_F(Fencing, TheNextAttemptPreparesAtTheVerdictAndStartsItsRanksAtTheExpiry) {
  for (const int host : {0, 2}) {
    start_job({.spare_count = 1}).get_agent(host).pause(60s);
    expect_success(2);
    EXPECT_LT(get_time_since_fault_s(cluster_->get_agent(1).attempts.at(1).start_time), 11.5);
    EXPECT_LT(get_restart_time_s(1), 15.5);
  }
}

TEST_F(Fencing, AProvenExitAndACrashedRankNeedNoWait) {
  start_job({.spare_count = 1, .is_exit_provable = true}).get_agent(0).kill();
  expect_success(2);
  EXPECT_LT(get_restart_time_s(1), 1);

  start_job({}).crash_rank(2);
  expect_success(2);
  EXPECT_LT(get_restart_time_s(1), 0.1);
}

TEST_F(Fencing, AOneWayCutDelaysTheRestartLittle) {
  for (const bool is_outgoing : {false, true}) {
    const std::set<int> others{0, 1, 3, 4};
    start_job({.spare_count = 1, .work_time = 90s})
        .cut_between(is_outgoing ? std::set{2} : others, is_outgoing ? others : std::set{2}, 60s);
    expect_success(2);
    EXPECT_LT(get_restart_time_s(1), 17.5);
  }
}

// Some of these nodes have no neighbor outside the rack.
TEST_F(Fencing, ARackThatIsCutOffGetsItsErrorAndThenAShortGracePeriod) {
  std::set<int> rack = list_hosts(16, 9);
  rack.insert({4, 36});
  start_job({.node_count = 40, .spare_count = 11, .work_time = 90s});
  ignore_errors(rack);
  cluster_->isolate_hosts(rack, 60s);
  expect_success(2);
  for (const int host : rack) {
    expect_error(host, ".* cut off from the majority");
    EXPECT_GT(get_expiry_time_s(host),
              get_time_since_fault_s(cluster_->get_agent(host).attempts.front().stop_time) + 2);
  }
  EXPECT_LT(get_restart_time_s(0), 16.5);
}

TEST_F(Fencing, SurvivorsKeepTheirWholeGracePeriod) {
  start_job({.spare_count = 1, .work_time = 60s}).cut_power(0);
  ignore_errors({1, 2, 3});
  expect_ranks_to_run_for({1, 2, 3}, 40s);
  expect_success(2);

  start_job({.is_exit_provable = true});
  ignore_errors({2, 3});
  for (const int host : {0, 1}) cluster_->get_agent(host).kill();
  expect_ranks_to_run_for({2, 3}, 30s);
}

TEST_F(Fencing, ACoordinatorThatIsLostDuringTheGracePeriodIsFenced) {
  Cluster& cluster = start_job({.node_count = 7, .spare_count = 3, .work_time = 90s});
  ignore_errors({0, 1});
  cluster.cut_power(4);
  cluster.scheduler.run_for(15s);
  cluster.isolate_hosts({0, 1}, 60s);
  expect_success(2);
}

TEST_F(Fencing, AnAttemptThatFailsAtOncePassesItsDelayOn) {
  Cluster& cluster = start_job({.spare_count = 1});
  cluster.get_agent(2).pause(60s);
  cluster.scheduler.run_for(12s);
  cluster.crash_rank(1);
  expect_success(3);
}

TEST_F(Fencing, ShortFaultsExpireNoLease) {
  for (const int node_count : {2, 100}) {
    const std::set<int> hosts = list_hosts(0, node_count);
    Cluster& cluster = start_job({.node_count = node_count, .spare_count = 3, .work_time = 70s});
    for (int spare = node_count; spare < node_count + 3; ++spare) cluster.cut_power(spare);
    for (int count = 0; count < 3; ++count) {
      cluster.isolate_hosts({count % node_count}, 8s);
      expect_ranks_to_run_for(hosts, 10s);
      cluster.get_agent(count % node_count).pause(8s);
      expect_ranks_to_run_for(hosts, 10s);
    }
  }
}

// A known issue, which tests/known_issues/test_membership.py runs.
TEST_F(Fencing, DISABLED_OverlappingShortPausesExpireNoLease) {
  Cluster& cluster = start_job({.node_count = 8, .work_time = 90s});
  for (int host = 0; host < 5; ++host)
    cluster.scheduler.schedule(host * 6s, [&cluster, host] { cluster.get_agent(host).pause(7500ms); });
  expect_ranks_to_run_for(list_hosts(0, 8), 40s);
}

TEST_F(Fencing, LeasesResumeWithinASecondOfASuspendedJob) {
  Cluster& cluster = start_job({.node_count = 100, .work_time = 2h});
  for (SimulatedAgent& agent : cluster.agents) agent.pause(1h);
  cluster.scheduler.run_for(1h - 1s);
  EXPECT_FALSE(cluster.get_agent(0).can_ranks_run());
  cluster.scheduler.run_for(2s);
  expect_ranks_to_run_for(list_hosts(0, 100), 20s);
}

TEST_F(Fencing, JobsThatCannotReplaceASilentNodeHaveNoLeases) {
  for (const ClusterConfig& config : {ClusterConfig{.max_restarts = 0},
                                      {.failure_timeout = 0s},
                                      {.node_count = 1, .spare_count = 2},
                                      {.node_count = 2, .can_hosts_rejoin = false}}) {
    start_job(config).get_agent(0).pause(1h);
    expect_ranks_to_run_for({0}, 1min);
  }
}

// A rerun at its address can replace one of two nodes in join mode, so they need leases. Silence alone replaces
// neither.
TEST_F(Fencing, TwoNodesInJoinModeHaveLeasesButReplaceNoSilentNode) {
  for (const int host : {0, 1}) {
    Cluster& cluster = start_job({.node_count = 2, .should_restart_on_survivors = true, .work_time = 2h});
    cluster.get_agent(host).pause(8s);
    expect_ranks_to_run_for({0, 1}, 1min);
    cluster.get_agent(host).pause(1h);
    expect_ranks_to_run_for({host}, 13s);
    cluster.scheduler.run_for(3s);
    EXPECT_FALSE(cluster.get_agent(host).can_ranks_run());
    cluster.scheduler.run_for(10min);
    expect_outcome(1 - host, 1, "only 1 of 2 agents can vote");
    EXPECT_EQ(cluster.count_attempts(), 1);
  }
}

TEST_F(Fencing, AReplacedAgentThatResumesAfterTheJobFindsTheOutcome) {
  start_job({.spare_count = 1, .work_time = 90s}).get_agent(2).pause(100s);
  cluster_->run_to_end(101s);
  expect_outcome(2, 0, "");
}

// The nodes in the middle of the rack hear all of their overlay neighbors.
TEST(SeededFencing, ARackCannotRenewItsOwnLeases) {
  run_seeds(20, [](std::uint64_t seed) {
    Scheduler random(seed);
    const int node_count = random.draw_integer(10, 16);
    Cluster cluster({.node_count = node_count, .spare_count = node_count, .work_time = 90s}, seed);
    cluster.start_job();
    cluster.scheduler.run_for(random.draw_duration(0s, 2s));
    std::set<int> rack;
    for (int host = random.draw_integer(9, node_count - 1); host > 0; --host) rack.insert(host);
    for (const int host : rack) cluster.get_agent(host).ignores_errors = true;
    cluster.isolate_hosts(rack, 60s);
    cluster.run_to_end();
    require(cluster.count_attempts() == 2, "the spares do not replace the rack");
    for (const int host : rack) {
      const SimulatedAgent& agent = cluster.get_agent(host);
      const AttemptRecord& attempt = agent.attempts.front();
      require(attempt.stop_time + 2s < agent.convert_lease_time(attempt.lease->expiry_time_s), "no grace period");
    }
  });
}

// Overlapping cuts and pauses while ranks use their whole grace period, with enough spares to replace any minority.
TEST(SeededFencing, NoRankOutlivesItsLease) {
  run_seeds(200, [](std::uint64_t seed) {
    Scheduler random(seed);
    const int node_count = random.draw_integer(2, random.draw_chance(0.1) ? 24 : 8);
    ClusterConfig config{.node_count = node_count,
                         .spare_count = random.draw_integer(1, node_count),
                         .is_exit_provable = random.draw_chance(0.5),
                         .has_checkpoints = true,
                         .restart_timeout = 40s,
                         .work_time = 100s,
                         .max_stop_time = random.draw_chance(0.5) ? 30s : 10ms};
    config.conditions.loss_probability = random.draw_chance(0.3) ? 0.1 : 0;
    config.conditions.duplicate_probability = config.conditions.long_delay_probability = 0.02;
    Cluster cluster(config, seed);
    cluster.start_job();
    const auto draw_host = [&] { return random.draw_integer(0, cluster.get_slot_count() - 1); };
    for (int fault_count = random.draw_integer(1, 6); fault_count > 0; --fault_count) {
      cluster.scheduler.run_for(random.draw_duration(0s, 20s));
      std::set<int> hosts{draw_host(), draw_host(), draw_host(), draw_host()};
      hosts.erase(hosts.upper_bound(draw_host()), hosts.end());
      for (const int host : hosts) cluster.get_agent(host).ignores_errors = true;
      const Duration duration = random.draw_duration(5s, 60s);
      const std::function<void()> faults[] = {
          [&] { cluster.isolate_hosts(hosts, duration); },
          [&] {
            cluster.cut_between(hosts, {draw_host(), draw_host(), draw_host()}, duration);
          },
          [&] {
            cluster.cut_between({draw_host(), draw_host(), draw_host()}, hosts, duration);
          },
          [&] { cluster.get_agent(draw_host()).pause(duration); },
          [&] { cluster.get_agent(draw_host()).kill(); },
          [&] { cluster.crash_rank(draw_host()); }};
      faults[random.draw_integer(0, std::ssize(faults) - 1)]();
    }
    cluster.run_to_end();
  });
}

}  // namespace
}  // namespace libra::simulation
