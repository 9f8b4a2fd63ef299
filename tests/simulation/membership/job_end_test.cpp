// Faults while a job ends. The cluster checks that status 0 comes only from the job's last attempt.
#include "simulation/framework/seeds.h"
#include "simulation/membership/scenario_fixture.h"

namespace libra::simulation {
namespace {

class JobEndScenario : public Scenario {
 protected:
  // Returns 1 s after all ranks have finalized. Those of `slow_host` exit `exit_delay` after that.
  Cluster& finish_all_but(int slow_host, Duration exit_delay, ClusterConfig config) {
    config.work_time = 3s;
    Cluster& cluster = start_job(config);
    cluster.get_agent(slow_host).exit_delay = 1s + exit_delay;
    cluster.scheduler.run_until([&] { return cluster.has_completed_attempt(); }, 2s);
    cluster.scheduler.run_for(1s);
    return cluster;
  }

  void expect_majority_success(int minority_host) {
    cluster_->run_to_end();
    for (int host = 0; host < cluster_->get_slot_count(); ++host) {
      if (host != minority_host) expect_outcome(host, 0, "");
    }
  }
};

TEST_F(JobEndScenario, APausedCoordinatorDoesNotReportTheSuccessOfAReplacedAttempt) {
  Cluster& cluster = finish_all_but(0, 100ms, {.spare_count = 1});
  cluster.get_agent(1).exit_delay = 60s;
  cluster.get_agent(0).pause(30s);
  cluster.scheduler.run_for(40s);
  EXPECT_FALSE(cluster.get_agent(0).outcome);
  expect_success(2);
}

TEST_F(JobEndScenario, ACoordinatorThatIsCutOffDoesNotReportSuccess) {
  finish_all_but(0, 1s, {.spare_count = 1}).isolate_hosts({0}, kForever);
  expect_majority_success(0);
  EXPECT_EQ(cluster_->count_attempts(), 2);
  expect_outcome(0, 1, "only 1 of 5 agents can vote");
}

TEST_F(JobEndScenario, TheLossOfAFinishedNodeDoesNotRepeatTheJob) {
  for (const int max_restarts : {0, 3}) {
    finish_all_but(0, 15s, {.spare_count = 1, .max_restarts = max_restarts}).cut_power(2);
    expect_success(1);
    finish_all_but(1, 15s, {.spare_count = 1, .max_restarts = max_restarts}).cut_power(0);
    expect_success(1);
  }
}

TEST_F(JobEndScenario, RanksThatReturn0AfterAFailureAreRestarted) {
  Cluster& cluster = start_job({.max_stop_time = 20s});
  cluster.crash_rank(1);
  cluster.scheduler.run_for(5ms);
  for (SimulatedAgent& agent : cluster.agents) agent.end_ranks({});
  expect_success(2);
}

TEST_F(JobEndScenario, AMinorityThatReachesTheMajorityEndsOnlyItself) {
  const ClusterConfig config{.node_count = 5, .should_restart_on_survivors = true, .work_time = 200s};
  start_job(config).cut_between({0, 1, 2, 3}, {4}, kForever);
  cluster_->get_agent(0).ignores_errors = true;
  expect_majority_success(4);

  start_job(config).cut_between({0}, {1, 2, 4}, kForever);
  cluster_->cut_between({1, 2, 4}, {0}, kForever);
  cluster_->get_agent(1).ignores_errors = true;
  expect_majority_success(0);
}

TEST_F(JobEndScenario, APausedNodeThatARerunHasReplacedFindsTheOutcome) {
  Cluster& cluster = start_job({.work_time = 60s});
  cluster.get_agent(2).pause(100s);
  cluster.start_agent(10, 2);
  cluster.run_to_end(101s);
  expect_outcome(2, 0, "");
}

TEST_F(JobEndScenario, NoMessagesAccumulateAtAReplacedNodeThatStaysPaused) {
  Cluster& cluster = start_job({.spare_count = 1, .work_time = 10min});
  cluster.get_agent(2).pause(11min);
  cluster.scheduler.run_for(1min);
  const std::size_t event_count = cluster.get_agent(2).count_deferred_events();
  cluster.scheduler.run_for(8min);
  EXPECT_EQ(cluster.get_agent(2).count_deferred_events(), event_count);
  expect_success(2);
}

TEST_F(JobEndScenario, AStandbyThatIsPausedOrCutOffAtTheEndFindsTheOutcome) {
  for (const bool is_paused : {false, true}) {
    Cluster& cluster = start_job({.spare_count = 1, .is_exit_provable = true});
    cluster.get_agent(2).kill();
    cluster.scheduler.run_for(5s);
    cluster.start_agent(2, 2);
    cluster.scheduler.run_for(18s);
    is_paused ? cluster.get_agent(2).pause(60s) : cluster.isolate_hosts({2}, 8s);
    expect_success(2);
  }
}

// Host 2 stands by outside the view, and host 5 is a spare. The copy takes longer than either waits without contact.
TEST_F(JobEndScenario, SparesAndStandbysExitWithTheStatusOfTheLastCopy) {
  for (const std::string error_text : {"", "cannot copy"}) {
    Cluster& cluster = start_job({.spare_count = 2, .is_exit_provable = true, .last_copy_time = 10min});
    cluster.get_agent(2).kill();
    cluster.scheduler.run_for(5s);
    cluster.start_agent(2, 2);
    for (SimulatedAgent& agent : cluster.agents) agent.copy_error_text = error_text;
    cluster.run_to_end();
    for (const int host : {2, 5}) expect_outcome(host, error_text.empty() ? 0 : 1, error_text);
  }
}

TEST_F(JobEndScenario, ASilentSpareDelaysTheLastCopyOnNoNode) {
  for (const bool can_hosts_rejoin : {false, true}) {
    Cluster& cluster = finish_all_but(
        0, 1s, {.node_count = 5, .spare_count = 1, .can_hosts_rejoin = can_hosts_rejoin, .last_copy_time = 1s});
    cluster.cut_power(5);
    cluster.scheduler.run_for(1500ms);
    for (int host = 0; host < 5; ++host) expect_outcome(host, 0, "");
    expect_success(1);
  }
}

TEST_F(JobEndScenario, ASpareDoesNotReportSuccessIfTheNodesDieDuringTheLastCopy) {
  Cluster& cluster = start_job({.node_count = 1, .spare_count = 1, .is_exit_provable = true, .last_copy_time = 10min});
  cluster.scheduler.run_for(1min);
  cluster.get_agent(0).kill();
  cluster.run_to_end();
  expect_outcome(1, 1, "to resume");
}

TEST(SeededJobEnd, OnlyTheLastAttemptSucceeds) {
  run_seeds(400, [](std::uint64_t seed) {
    Scheduler random(seed);
    ClusterConfig config{.node_count = random.draw_integer(1, 6),
                         .spare_count = random.draw_integer(0, 4),
                         .is_exit_provable = random.draw_chance(0.5),
                         .should_restart_on_survivors = random.draw_chance(0.5),
                         .restart_timeout = 40s,
                         .work_time = 3s};
    config.conditions.max_delay = random.draw_chance(0.5) ? 200ms : 1ms;
    Cluster cluster(config, seed);
    cluster.start_job();
    const auto draw_host = [&] { return random.draw_integer(0, cluster.get_slot_count() - 1); };
    for (SimulatedAgent& agent : cluster.agents) {
      if (random.draw_chance(0.4)) agent.exit_delay = random.draw_duration(0s, random.draw_chance(0.5) ? 2s : 15s);
    }
    cluster.scheduler.run_until([&] { return cluster.has_completed_attempt(); }, 10s);
    for (int fault_count = random.draw_integer(1, 3); fault_count > 0; --fault_count) {
      cluster.scheduler.run_for(random.draw_duration(0s, random.draw_chance(0.7) ? 1s : 12s));
      const int host = random.draw_chance(0.5) ? 0 : draw_host();
      const Duration duration = random.draw_duration(8s, random.draw_chance(0.5) ? 13s : 60s);
      const std::function<void()> faults[] = {[&] { cluster.get_agent(host).pause(duration); },
                                              [&] {
                                                cluster.isolate_hosts({host, draw_host()}, duration);
                                              },
                                              [&] { cluster.cut_between({host}, {draw_host()}, duration); },
                                              [&] { cluster.get_agent(host).kill(); }};
      faults[random.draw_integer(0, std::ssize(faults) - 1)]();
    }
    cluster.run_to_end();
  });
}

}  // namespace
}  // namespace libra::simulation
