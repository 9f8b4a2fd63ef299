// One test per behavior of the contract, with the default timeouts and the exact texts.
#include "simulation/membership/scenario_fixture.h"

namespace libra::simulation {
namespace {

using testing::HasSubstr;

TEST_F(Scenario, TheMajorityNamesTheMinorityWhichNamesItself) {
  start_job({.max_restarts = 0}).isolate_hosts({2}, kForever);
  cluster_->run_to_end();
  for (const int host : {0, 1, 3}) expect_error(host, "ranks 16-23 failed: node 2 .host2. unreachable for SECONDS");
  expect_error(2, "ranks 16-23 failed: node 2 .host2. unreachable for SECONDS, cut off from the majority");
  expect_outcome(0, 1, "fatal error on ranks 0,8,24: ranks 16-23 failed");
}

TEST_F(Scenario, EqualSidesNameEachOtherAndNeitherContinues) {
  start_job({.node_count = 2, .spare_count = 2}).isolate_hosts({0, 2}, kForever);
  cluster_->run_to_end();
  expect_error(0, "ranks 8-15 failed: node 1 .host1. unreachable for SECONDS");
  expect_error(1, "ranks 0-7 failed: node 0 .host0. unreachable for SECONDS");
  expect_outcome(2, 1, "expired: node 1 missing; only 2 of 4 agents can vote\nto resume, run: mpiexec --resume");
  EXPECT_EQ(cluster_->count_attempts(), 1);
}

TEST_F(Scenario, AHealedPartitionRestartsOnTheSameNodes) {
  start_job({.work_time = 60s}).isolate_hosts({0, 1}, 40s);
  expect_success(2);
}

TEST_F(Scenario, NodesThatReconnectLastAfterAPartitionAreNotReplaced) {
  Cluster& cluster = start_job({.node_count = 8, .spare_count = 2, .work_time = 60s});
  cluster.isolate_hosts({1, 2}, 30s);
  cluster.isolate_hosts({3, 4}, 31s);
  expect_success(2);
  for (const int spare : {8, 9}) EXPECT_TRUE(cluster.get_agent(spare).attempts.empty());
}

TEST_F(Scenario, ACutBetweenTwoNodesNamesBothAndASpareReplacesOne) {
  // Of 10 nodes, 0 and 1 are overlay neighbors, while 2 and 5 only have a data link.
  for (const auto& [first, second] : {std::pair{0, 1}, {1, 0}, {2, 5}, {5, 2}}) {
    start_job({.node_count = 10, .spare_count = 1}).cut_between({first}, {second}, kForever);
    cluster_->scheduler.run_for(20s);
    const std::string nodes = first < 2 ? "ranks 0-15 failed: nodes 0-1" : "ranks 16-23,40-47 failed: nodes 2,5";
    for (int host = 0; host < 10; ++host) expect_error(host, nodes + " .* unreachable for SECONDS from each other");
    EXPECT_EQ(cluster_->get_agent(10).attempts.size(), 1);
    cluster_->run_to_end();
    EXPECT_EQ(cluster_->count_attempts(), 2);
    expect_outcome(10, 0, "");
  }
}

TEST_F(Scenario, AnAgentCrashIsReportedWithinASecond) {
  start_job({.spare_count = 1, .is_exit_provable = true}).get_agent(0).kill();
  expect_success(2);
  for (const int host : {1, 2, 3}) expect_error(host, "ranks 0-7 failed: node 0 .host0. unreachable, agent exited", 1s);
}

TEST_F(Scenario, ALostSpareIsNoFailure) {
  start_job({.spare_count = 1}).cut_power(4);
  expect_success(1);
}

TEST_F(Scenario, SparesAloneDoNotRestartARunningJob) {
  start_job({.node_count = 2, .spare_count = 3}).isolate_hosts({0, 1}, kForever);
  cluster_->run_to_end();
  EXPECT_EQ(cluster_->count_attempts(), 1);
  expect_outcome(0, 0, "");
  expect_outcome(2, 1, "no contact with its job");
}

TEST_F(Scenario, AnyOneHostCanRejoinWithAnEmptyDisk) {
  for (const auto& [node_count, host] : {std::pair{2, 0}, {2, 1}, {5, 0}, {5, 3}}) {
    for (const Duration downtime : {1s, 60s}) {
      Cluster& cluster = start_job({.node_count = node_count});
      cluster.cut_power(host);
      cluster.get_disk(host).restore({});
      cluster.scheduler.run_for(downtime);
      cluster.start_agent(host, host);
      expect_success(2);
    }
  }
}

TEST_F(Scenario, RebootedHostsVoteOnlyWithTheRecordOfTheCurrentEpoch) {
  for (const bool is_disk_old : {false, true}) {
    Cluster& cluster = start_job({.node_count = 3});
    const Bytes old_records[] = {cluster.get_disk(0).read(), cluster.get_disk(1).read()};
    cluster.crash_rank(2);
    cluster.scheduler.run_for(2s);
    for (const int host : {0, 1}) {
      cluster.cut_power(host);
      if (is_disk_old) cluster.get_disk(host).restore(old_records[host]);
      cluster.start_agent(host, host);
    }
    cluster.run_to_end();
    EXPECT_EQ(cluster.count_attempts(), is_disk_old ? 2 : 3);
    for (const int host : {0, 1, 2}) expect_outcome(host, is_disk_old ? 1 : 0, is_disk_old ? "1 of 3 agents" : "");
  }
}

TEST_F(Scenario, RestartsAreLimitedOnlyWithoutNewCheckpoints) {
  for (const bool has_checkpoints : {false, true}) {
    Cluster& cluster = start_job({.has_checkpoints = has_checkpoints});
    for (int count = 0; count < 5; ++count) {
      cluster.crash_rank(1);
      cluster.scheduler.run_for(1s);
    }
    cluster.run_to_end();
    EXPECT_EQ(cluster.count_attempts(), has_checkpoints ? 6 : 4);
    expect_outcome(3, has_checkpoints ? 0 : 137, has_checkpoints ? "" : "--max-restarts 3 reached");
  }
}

TEST_F(Scenario, TheFirstCauseDecidesAboutARestart) {
  const StopCause abort_cause{StopKind::kAbort, 7, "MPI_Abort"};
  start_job({.max_stop_time = 2s}).crash_rank(0);
  cluster_->scheduler.run_for(5ms);
  report_cause(1, abort_cause);
  expect_success(2);

  start_job({});
  report_cause(1, abort_cause);
  cluster_->crash_rank(0);
  cluster_->run_to_end();
  expect_outcome(0, 7, "MPI_Abort");

  start_job({}).get_agent(3).post_event(&Membership::report_deadlock);
  cluster_->crash_rank(0);
  cluster_->run_to_end();
  expect_outcome(0, 137, "rank 0 failed");
}

TEST_F(Scenario, AnInterruptEndsTheJobAtAnyPointOfARestart) {
  for (Duration delay = 0ms; delay < 80ms; delay += 1ms) {
    start_job({.spare_count = 1}).crash_rank(1);
    cluster_->scheduler.run_for(delay);
    report_cause(4, {StopKind::kInterrupt, 130, "interrupted"});
    cluster_->run_to_end(3s);
    for (int host = 0; host < 5; ++host) expect_outcome(host, 130, "interrupted");
  }
}

TEST_F(Scenario, AShortCutAtTheEndDoesNotChangeTheOutcome) {
  for (const int host : {0, 2}) {
    for (Duration delay = 100us; delay < 5ms; delay += 100us) {
      Cluster& cluster = start_job({.is_exit_provable = true, .work_time = 3s});
      cluster.scheduler.run_until([&] { return cluster.has_completed_attempt(); }, 2s);
      cluster.scheduler.run_for(delay);
      cluster.isolate_hosts({host}, 8s);
      expect_success(1);
    }
  }
}

TEST_F(Scenario, NoAgentTakesOverFromASlowCoordinator) {
  Cluster& cluster = start_job({.node_count = 200, .work_time = 3s});
  cluster.scheduler.run_until([&] { return cluster.has_completed_attempt(); }, 2s);
  cluster.get_agent(0).pause(4s);
  for (SimulatedAgent& agent : cluster.agents) agent.sent_message_count = 0;
  expect_success(1);
  for (int host = 1; host < 200; ++host) EXPECT_LT(cluster.get_agent(host).sent_message_count, 200) << "host " << host;
}

TEST_F(Scenario, ACutIsNamedEvenIfNeitherEndReachesNode0) {
  Cluster& cluster = start_job({.node_count = 20, .max_restarts = 0});
  cluster.cut_between({6, 7}, {0, 6, 7}, kForever);
  cluster.run_to_end();
  for (int host = 0; host < 20; ++host) expect_error(host, "ranks 48-63 failed: nodes 6-7 .*", 30s);
}

TEST_F(Scenario, AFailureTimeoutOfZeroDisablesVerdicts) {
  start_job({.failure_timeout = 0s}).get_agent(1).pause(10min);
  expect_success(1);
}

TEST_F(Scenario, MalformedMessagesAreIgnored) {
  Cluster& cluster = start_job({});
  for (int count = 0; count < 2000; ++count) {
    Bytes message(cluster.scheduler.draw_integer(0, 120));
    for (std::byte& value : message) value = std::byte(cluster.scheduler.draw_chance(0.1) ? count : 0);
    cluster.get_agent(1).post_event([&](Membership& membership) { membership.handle_message(message); });
  }
  expect_success(1);
}

TEST_F(Scenario, AThousandNodesIdleCheaplyAndRecoverFromACrashAndACut) {
  Cluster& cluster = start_job({.node_count = 1000, .spare_count = 2, .work_time = 21s});
  const std::int64_t message_count = cluster.get_agent(500).sent_message_count;
  cluster.scheduler.run_for(1s);
  EXPECT_LE(cluster.get_agent(500).sent_message_count - message_count, 30);

  fault_time_ = cluster.scheduler.get_time();
  cluster.crash_rank(700);
  cluster.scheduler.run_for(1s);
  EXPECT_EQ(cluster.count_attempts(), 2);
  for (int host = 0; host < 1000; ++host) expect_error(host, "rank 5600 failed", 20ms);
  cluster.cut_power(0);
  cluster.isolate_hosts({333}, 20s);
  cluster.scheduler.run_for(15s);
  EXPECT_EQ(cluster.count_attempts(), 3);
  EXPECT_THAT(cluster.get_agent(1).attempts.back().roster.restart_text, HasSubstr("ranks 0-7,2664-2671 failed"));
  cluster.run_to_end();
  expect_outcome(999, 0, "");
}

TEST_F(Scenario, AThousandNodesNameARandomMinority) {
  Cluster& cluster = start_job({.node_count = 1000, .max_restarts = 0});
  std::set<int> minority{0};
  while (minority.size() < 499) minority.insert(cluster.scheduler.draw_integer(0, 999));
  cluster.isolate_hosts(minority, kForever);
  cluster.run_to_end();
  for (int host = 0; host < 1000; ++host) {
    expect_error(host, minority.contains(host) ? "ranks 0-.*3992 ranks.*majority" : "ranks 0-.*3992 ranks.*SECONDS");
  }
}

}  // namespace
}  // namespace libra::simulation
