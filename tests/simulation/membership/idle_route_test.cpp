// Faults in a large job whose hosts are slow to reach each other over new routes.
#include "simulation/membership/scenario_fixture.h"

namespace libra::simulation {
namespace {

// A host needs 12 s to reach all others over new routes. The fault comes after the routes of the join have expired.
class IdleRouteScenario : public Scenario {
 protected:
  static constexpr int kNodeCount = 512;

  Cluster& start_idle_job(int node_count = kNodeCount) {
    Cluster& cluster = start_job({.node_count = node_count,
                                  .spare_count = 4,
                                  .work_time = 90s,
                                  .conditions = {.route_delay = 2s, .route_interval = 20ms}});
    cluster.scheduler.run_for(50s);
    fault_time_ = cluster.scheduler.get_time();
    return cluster;
  }

  double measure_restart_s() {
    const auto has_restarted = [](const SimulatedAgent& agent) {
      return !agent.attempts.empty() && agent.attempts.back().roster.epoch == 2;
    };
    while (std::ranges::count_if(cluster_->agents, has_restarted) < kNodeCount &&
           cluster_->scheduler.get_time() < fault_time_ + 40s) {
      cluster_->scheduler.run_for(10ms);
    }
    return convert_to_seconds(cluster_->scheduler.get_time() - fault_time_);
  }
};

TEST_F(IdleRouteScenario, ARestartAfterACrashUsesNoNewRoute) {
  start_idle_job().crash_rank(300);
  EXPECT_LT(measure_restart_s(), 0.5);
}

TEST_F(IdleRouteScenario, ARestartWithoutNode0UsesNoNewRoute) {
  start_idle_job().cut_power(0);
  EXPECT_LT(measure_restart_s(), 12);
  expect_error(300, "ranks 0-7 failed: node 0 .host0. unreachable for SECONDS");
}

TEST_F(IdleRouteScenario, ACoordinatorWithoutRoutesNamesOnlyTheLostNodes) {
  start_idle_job().cut_power(0);
  cluster_->cut_power(1);
  EXPECT_LT(measure_restart_s(), 25);
  expect_error(300, "ranks 0-15 failed: nodes 0-1 .host0, host1. unreachable for SECONDS");
}

TEST_F(IdleRouteScenario, ACoordinatorWithoutRoutesReportsWithin15SecondsOn1000Nodes) {
  constexpr int kLargeNodeCount = 1000;
  start_idle_job(kLargeNodeCount).cut_power(0);
  cluster_->cut_power(1);
  cluster_->scheduler.run_for(15s);
  for (int host = 2; host < kLargeNodeCount; ++host) {
    expect_error(host, "ranks 0-15 failed: nodes 0-1 .host0, host1. unreachable for SECONDS");
  }
}

TEST_F(IdleRouteScenario, AShortCutIsNoFailure) {
  start_idle_job().isolate_hosts({0, 1, 300}, 8s);
  expect_success(1);
}

}  // namespace
}  // namespace libra::simulation
