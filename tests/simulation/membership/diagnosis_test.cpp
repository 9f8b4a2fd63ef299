// Verdicts while links heal one by one, or while a second member is silent.
#include "simulation/membership/scenario_fixture.h"

namespace libra::simulation {
namespace {

TEST_F(Scenario, ACutThatHealsLinkByLinkAtTheTimeoutNamesNoOtherNode) {
  for (const int node_count : {4, 6, 9}) {
    for (int first_peer = 0; first_peer <= node_count; ++first_peer) {
      for (Duration duration = 9s; duration < 11s && first_peer != 3; duration += 100ms) {
        SCOPED_TRACE(format_text("{} nodes, host {} after {} s", node_count, first_peer, convert_to_seconds(duration)));
        Cluster& cluster = start_job({.node_count = node_count, .spare_count = 1});
        for (int peer = 0; peer <= node_count; ++peer) {
          if (peer == 3) continue;
          const Duration link_duration = peer == first_peer ? duration : duration + 900ms;
          cluster.cut_between({3}, {peer}, link_duration);
          cluster.cut_between({peer}, {3}, link_duration);
        }
        cluster.scheduler.run_for(25s);
        for (int host = 0; host < node_count && cluster.get_agent(0).attempts.front().cause; ++host) {
          expect_error(host, "ranks 24-31 failed: node 3 .*");
        }
      }
    }
  }
}

TEST_F(Scenario, ASilentSpareDoesNotDelayTheVerdictOnACutLink) {
  Cluster& cluster = start_job({.node_count = 4, .spare_count = 1});
  cluster.cut_power(4);
  cluster.cut_between({0}, {1}, kForever);
  cluster.cut_between({1}, {0}, kForever);
  cluster.scheduler.run_for(25s);
  for (int host = 0; host < 4; ++host) expect_error(host, "ranks 0-15 failed: nodes 0-1 .* from each other");
}

TEST_F(Scenario, ACutLinkOfTheCoordinatorDoesNotDelayTheVerdictOnALostNode) {
  Cluster& cluster = start_job({.node_count = 6, .spare_count = 1});
  cluster.cut_power(5);
  cluster.cut_between({0}, {1}, kForever);
  cluster.cut_between({1}, {0}, kForever);
  cluster.scheduler.run_for(25s);
  for (int host = 0; host < 5; ++host) expect_error(host, "ranks 40-47 failed: node 5 .*");
}

TEST_F(Scenario, APausedSpareDoesNotMakeALostNodeLookLikeCutLinks) {
  for (const Duration lead_time : {0ms, 200ms, 700ms}) {
    for (Duration pause = 1s; pause < 15s; pause += 250ms) {
      SCOPED_TRACE(
          format_text("pause of {} s from {} s before", convert_to_seconds(pause), convert_to_seconds(lead_time)));
      Cluster& cluster = start_job({.node_count = 6, .spare_count = 1, .work_time = 60s});
      cluster.get_agent(6).pause(pause);
      cluster.scheduler.run_for(lead_time);
      cluster.cut_power(4);
      fault_time_ = cluster.scheduler.get_time();
      cluster.scheduler.run_for(16s);
      expect_error(0, "ranks 32-39 failed: node 4 .host4. unreachable for SECONDS");
    }
  }
}

TEST_F(Scenario, ACutLinkDoesNotUseTheFirstLossOfItsEnds) {
  Cluster& cluster = start_job({.max_restarts = 1, .work_time = 120s});
  cluster.cut_between({1}, {2}, 14s);
  cluster.scheduler.run_for(20s);
  expect_error(0, "ranks 8-23 failed: nodes 1-2 .* from each other");
  for (const int host : {1, 2}) {
    cluster.get_agent(host).pause(14s);
    cluster.scheduler.run_for(30s);
  }
  expect_success(4);
}

TEST_F(Scenario, ASpareThatIsBrieflyPausedDuringARestartKeepsItsVote) {
  Cluster& cluster = start_job({.node_count = 2, .spare_count = 1, .work_time = 60s});
  cluster.get_agent(2).pause(8s);
  cluster.crash_rank(0);
  cluster.scheduler.run_for(3s);
  EXPECT_EQ(cluster.count_attempts(), 2);
  cluster.scheduler.run_for(20s);
  cluster.cut_power(1);
  expect_success(3);
}

TEST_F(Scenario, ASpareThatIsBrieflyPausedIsAwaitedForALostNode) {
  Cluster& cluster = start_job(
      {.spare_count = 1, .is_exit_provable = true, .can_hosts_rejoin = false, .should_restart_on_survivors = true});
  cluster.get_agent(4).pause(8s);
  cluster.get_agent(1).kill();
  expect_success(2);
  EXPECT_EQ(cluster.get_agent(4).attempts.size(), 1);
}

}  // namespace
}  // namespace libra::simulation
