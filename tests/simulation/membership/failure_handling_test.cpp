// Which nodes a verdict names when faults overlap, end near the timeout or spare the heartbeats, and what follows.
#include "simulation/membership/scenario_fixture.h"

namespace libra::simulation {
namespace {

class Diagnosis : public Scenario {
 protected:
  void cut_link(int first_host, int second_host, Duration duration) {
    cluster_->cut_between({first_host}, {second_host}, duration);
    cluster_->cut_between({second_host}, {first_host}, duration);
  }

  // Reports as the links of `host` in the attempt of `epoch` do.
  void block_links(int host, const std::vector<int>& peers, Duration duration, std::uint64_t epoch = 1) {
    for (Duration time = 2s; time < duration; time += 500ms) {
      cluster_->scheduler.schedule(time, [=, this] {
        cluster_->get_agent(host).post_event([=](Membership& membership) {
          for (const int peer : peers) membership.report_blocked_link(epoch, peer, time);
        });
      });
    }
  }
};

TEST_F(Diagnosis, AShortPauseDuringTheLossOfANodeNamesOnlyTheLostOne) {
  for (const int paused_host : {2, 5}) {
    for (Duration delay = 0s; delay <= 6s; delay += 500ms) {
      for (const Duration pause : {6s, 7s, 8s}) {
        SCOPED_TRACE(format_text("host {} after {} s", paused_host, convert_to_seconds(delay)));
        Cluster& cluster = start_job({.node_count = 5, .spare_count = 1, .work_time = 60s});
        cluster.isolate_hosts({1}, kForever);
        cluster.scheduler.run_for(delay);
        cluster.get_agent(paused_host).pause(pause);
        cluster.scheduler.run_for(20s);
        expect_error(0, "ranks 8-15 failed: node 1 .host1. unreachable for SECONDS");
      }
    }
  }
}

TEST_F(Diagnosis, APauseDuringTheCutOfALinkDoesNotNameTheCoordinator) {
  for (Duration delay = 3s; delay < 7s; delay += 100ms) {
    SCOPED_TRACE(convert_to_seconds(delay));
    Cluster& cluster = start_job({.node_count = 5, .work_time = 60s});
    cut_link(2, 3, kForever);
    cluster.scheduler.run_for(delay);
    cluster.get_agent(4).pause(kForever);
    cluster.scheduler.run_for(20s);
    expect_error(0, "ranks (16|32)-.*", 20s);
  }
}

TEST_F(Diagnosis, APauseOfANodeThatEndsJustAfterTheTimeoutIsReported) {
  for (const int host : {0, 2}) {
    for (Duration delay = 0ms; delay < 500ms; delay += 50ms) {
      Cluster& cluster = start_job({.work_time = 60s});
      cluster.scheduler.run_for(delay);
      cluster.get_agent(host).pause(10s + 10ms);
      expect_success(2);
      expect_error(1, format_text("ranks .* failed: node {} .* unreachable for SECONDS", host), 16s);
    }
  }
}

TEST_F(Diagnosis, APauseOfAllNodesIsNoFailure) {
  Cluster& cluster = start_job({.work_time = 60s});
  for (int host = 0; host < 4; ++host) {
    cluster.get_agent(host).pause(25s);
    cluster.scheduler.run_for(1s);
  }
  expect_success(1);
}

TEST_F(Diagnosis, ASpareReplacesTheNodeWhoseDataLinksAreBlocked) {
  Cluster& cluster = start_job({.spare_count = 1, .work_time = 60s});
  block_links(2, {1, 3}, 40s);
  expect_success(2);
  expect_error(0, "ranks 8-31 failed: nodes 1-3 .* from each other", 27s);
  EXPECT_EQ(cluster.get_agent(4).attempts.at(0).node_index, 2);
}

TEST_F(Diagnosis, AShortBlockageIsNoFailure) {
  start_job({.work_time = 60s});
  block_links(2, {1, 3}, 17s);
  expect_success(1);
}

TEST_F(Diagnosis, ALinkThatStaysCutWithoutASpareCostsOneOfItsEnds) {
  Cluster& cluster = start_job({.should_restart_on_survivors = true, .work_time = 60s});
  cut_link(2, 3, kForever);
  cluster.run_to_end();
  expect_outcome(0, 0, "");
  EXPECT_EQ(cluster.get_agent(0).attempts.at(1).roster.node_numbers, std::vector({0, 1, 2, 3}));
  EXPECT_EQ(cluster.get_agent(0).attempts.at(2).roster.node_numbers, std::vector({0, 1, 2}));
}

// Ranks stop at their first blocked link, so each verdict has only one of the links of host 0.
TEST_F(Diagnosis, TheHostThatAllBlockedLinksShareLeavesTheJob) {
  Cluster& cluster = start_job({.node_count = 3, .should_restart_on_survivors = true, .work_time = 200s});
  for (int attempt_count = 1; const int peer_index : {2, 2, 1}) {
    block_links(0, {peer_index}, 30s, cluster.get_agent(0).attempts.back().roster.epoch);
    ++attempt_count;
    ASSERT_TRUE(cluster.scheduler.run_until([&] { return cluster.count_attempts() == attempt_count; }, 200s));
    cluster.scheduler.run_for(1s);
  }
  EXPECT_EQ(cluster.get_agent(1).attempts.back().roster.node_numbers, std::vector({1, 2}));
  cluster.run_to_end();
  expect_outcome(1, 0, "");
}

TEST_F(Diagnosis, TheRestartTimeoutDoesNotInterruptTheVerdictOnASilentSpare) {
  Cluster& cluster = start_job({.node_count = 3, .spare_count = 1, .restart_timeout = 0s});
  cluster.cut_power(3);
  cluster.crash_rank(1);
  expect_success(2);
}

TEST_F(Diagnosis, TheRestartTimeoutNamesTheReplacedHostsWhoseFilesAreMissing) {
  Cluster& cluster = start_job({.node_count = 5, .spare_count = 2, .work_time = 60s});
  for (const int host : {1, 2}) cluster.cut_power(host);
  ASSERT_TRUE(cluster.scheduler.run_until([&] { return cluster.count_attempts() == 2; }, 30s));
  cluster.scheduler.run_for(1s);
  report_cause(0, {StopKind::kFailure, 1, "missing ranks", {}, std::map<int, int>{{1, 0}, {2, 0}}});
  cluster.run_to_end();
  expect_outcome(0, 1, "expired: nodes 1-2 missing");
}

TEST_F(Diagnosis, AnAttemptKnowsOnlyTheSparesThatRemain) {
  Cluster& cluster = start_job({.spare_count = 2, .work_time = 60s});
  cluster.cut_power(1);
  expect_success(2);
  EXPECT_EQ(cluster.get_agent(0).attempts.at(0).roster.spare_count, 2);
  EXPECT_EQ(cluster.get_agent(0).attempts.at(1).roster.spare_count, 1);
}

TEST_F(Diagnosis, AHostWhoseDiskFailsAtItsStartDoesNotRejoin) {
  Cluster& cluster = start_job({.should_restart_on_survivors = true, .restart_timeout = 5s, .work_time = 60s});
  cluster.get_agent(2).kill();
  JobOptions options = cluster.create_options(2, 2);
  options.disk_error = "read-only";
  cluster.start_agent(2, std::move(options));
  cluster.run_to_end();
  expect_outcome(0, 0, "");
  expect_outcome(2, 1, "its disk returns errors: read-only");
}

TEST_F(Diagnosis, ANodeThatIsLostAfterAnInterruptIsNamed) {
  Cluster& cluster = start_job({.work_time = 60s});
  for (SimulatedAgent& agent : cluster.agents) agent.ignores_errors = true;
  cluster.cut_power(2);
  report_cause(0, {StopKind::kInterrupt, 143, "interrupted"});
  cluster.run_to_end();
  expect_outcome(0, 143, "interrupted\nranks 16-23 failed");
}

}  // namespace
}  // namespace libra::simulation
