// The start of a job, with the default timeouts and the exact texts.
#include "simulation/membership/scenario_fixture.h"

namespace libra::simulation {
namespace {

TEST_F(Scenario, AJobStartsAndEndsWithoutWaitingForATimer) {
  for (const int node_count : {1, 2, 8, 512}) {
    Cluster& cluster = create_cluster({.node_count = node_count, .work_time = 0s});
    cluster.start_job();
    cluster.run_to_end(10ms);
    expect_success(1);
    EXPECT_EQ(std::ranges::count_if(cluster.agents, &SimulatedAgent::is_reporter), 1);
  }
}

TEST_F(Scenario, AnyAgentCanBeTheRendezvous) {
  Cluster& cluster = create_cluster({.node_count = 3, .work_time = 0s});
  for (int host = 0; host < 3; ++host) cluster.start_agent(host, 2 - host);
  cluster.run_to_end(20ms);
  expect_success(1);
}

TEST_F(Scenario, TheJoinTimeoutNamesTheMissingNodes) {
  Cluster& cluster = create_cluster({.node_count = 5});
  for (const int host : {0, 1, 4}) cluster.start_agent(host, host);
  cluster.run_to_end(121s);
  for (const int host : {0, 1, 4}) expect_outcome(host, 1, "--join-timeout of 120 s expired: nodes 2-3 did not join");
}

TEST_F(Scenario, TheJoinTimeoutNamesASilentRendezvous) {
  create_cluster({}).start_agent(1, 1);
  cluster_->run_to_end(121s);
  expect_outcome(1, 1, "node 0 did not answer through --rendezvous 0:0");
}

// A paused agent stands for the relay or the launcher that has got the port of a killed job's agent.
TEST_F(Scenario, OnlyJoinModeUsesTheAddressesOfAKilledJob) {
  for (const bool is_join_mode : {false, true}) {
    Cluster& cluster = start_job({.node_count = 3, .can_hosts_rejoin = is_join_mode});
    const JobOptions old_options = cluster.get_agent(2).options;
    for (int host = 0; host < 3; ++host) cluster.get_agent(host).kill();
    SimulatedAgent& port_owner = cluster.start_agent(2, old_options);
    port_owner.pause(kForever);
    cluster.scheduler.run_for(5s);
    const std::size_t event_count = port_owner.count_deferred_events();
    cluster.start_agent(1, 1);
    cluster.scheduler.run_for(30s);
    EXPECT_EQ(port_owner.count_deferred_events() > event_count, is_join_mode);
  }
}

TEST_F(Scenario, AMissingSpareDoesNotPreventTheStart) {
  Cluster& cluster = create_cluster({.node_count = 2, .spare_count = 1});
  for (const int host : {0, 1}) cluster.start_agent(host, host);
  expect_success(1);
}

TEST_F(Scenario, DuplicateIndicesAndOtherParametersAreRejected) {
  Cluster& cluster = create_cluster({.node_count = 3});
  const auto start_wrong_agents = [&] {
    cluster.scheduler.run_for(1s);
    cluster.start_agent(10, 0);
    cluster.start_agent(11, 1);
    JobOptions options = cluster.create_options(12, 2);
    ++options.parameter_digest;
    cluster.start_agent(12, options);
    cluster.scheduler.run_for(1s);
    expect_outcome(10, 1, "--node-index 0 is already in use by the agent at 0:0 (host0)");
    expect_outcome(11, 1, "--node-index 1 is already in use");
    expect_outcome(12, 1, "the job parameters of --node-index 2 differ");
  };
  for (const int host : {0, 1}) cluster.start_agent(host, host);
  start_wrong_agents();
  cluster.start_agent(2, 2);
  start_wrong_agents();
  cluster.run_to_end();
  for (const int host : {0, 1, 2}) expect_outcome(host, 0, "");
}

}  // namespace
}  // namespace libra::simulation
