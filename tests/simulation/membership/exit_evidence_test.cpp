// Firewalls and moved addresses, which look like the exit of an agent that is alive. The cluster checks P8.
#include "simulation/framework/seeds.h"
#include "simulation/membership/scenario_fixture.h"

namespace libra::simulation {
namespace {

// Reruns the command of rendezvous host 0 on `new_host`, which takes over its IP address.
void take_over_rendezvous(Cluster& cluster, int new_host) {
  JobOptions options = cluster.create_options(new_host, 0);
  options.address = cluster.get_agent(0).options.address;
  cluster.isolate_hosts({0}, kForever);
  cluster.move_address(0, new_host);
  cluster.start_agent(new_host, options);
}

TEST_F(Scenario, RerunsElsewhereLetNeitherSideOfARejectingFirewallContinue) {
  Cluster& cluster = start_job({.rendezvous_count = 3, .should_restart_on_survivors = true, .work_time = 300s});
  cluster.isolate_hosts_with_rejection({0, 1, 10}, kForever);
  cluster.scheduler.run_for(12s);
  cluster.start_agent(10, 2);
  cluster.start_agent(11, 0);
  cluster.run_to_end();
  EXPECT_EQ(cluster.count_attempts(), 1);

  start_job({.node_count = 2, .work_time = 90s}).get_agent(1).ignores_errors = true;
  cluster_->isolate_hosts_with_rejection({1}, kForever);
  cluster_->start_agent(10, 1);
  cluster_->run_to_end();
  EXPECT_EQ(cluster_->count_attempts(), 1);
}

TEST_F(Scenario, ARerunElsewhereDoesNotContinueAVoteFromASharedDirectory) {
  Cluster& cluster = start_job({.node_count = 3, .should_restart_on_survivors = true, .work_time = 200s});
  cluster.isolate_hosts_with_rejection({0, 10}, kForever);
  cluster.start_agent(10, 1).kill();
  cluster.get_disk(10).restore(cluster.get_disk(1).read());
  cluster.start_agent(10, 1);
  cluster.run_to_end();
  expect_outcome(0, 1, "only 1 of 3 agents can vote");
  expect_outcome(1, 0, "");
}

TEST_F(Scenario, TheLeaseOfANodeWhoseAddressHasMovedIsWaitedOut) {
  for (const int node_count : {2, 3}) {
    Cluster& cluster = start_job({.node_count = node_count, .work_time = 60s});
    cluster.get_agent(0).ignores_errors = true;
    take_over_rendezvous(cluster, 10);
    cluster.run_to_end();
    EXPECT_GT(cluster.get_agent(10).attempts.at(0).rank_start_time.value() - fault_time_, 14s);
    expect_outcome(10, 0, "");
  }
}

TEST_F(Scenario, TheOnlyNodeIsNotReplacedWhenItsAddressMoves) {
  take_over_rendezvous(start_job({.node_count = 1, .spare_count = 1, .work_time = 60s}), 10);
  cluster_->run_to_end();
  EXPECT_EQ(cluster_->count_attempts(), 1);
  expect_outcome(1, 1, "node 0 missing");
}

// Hosts 0 and 1 are cut off from hosts 2 and 3. Each side reruns a slot of the other at that slot's address.
void move_one_address_to_each_side(Cluster& cluster, bool are_clones) {
  cluster.isolate_hosts({0, 1, 13}, kForever);
  for (const int slot : {1, 3}) {
    JobOptions options = cluster.create_options(10 + slot, slot);
    options.address = cluster.get_agent(slot).options.address;
    if (are_clones) options.machine_id = cluster.get_agent(slot).options.machine_id;
    cluster.move_address(slot, 10 + slot);
    cluster.start_agent(10 + slot, options);
  }
  cluster.run_to_end();
}

const ClusterConfig kEvenSplitConfig{.rendezvous_count = 4, .should_restart_on_survivors = true, .work_time = 200s};

TEST_F(Scenario, AMovedAddressOnEachSideLetsAtMostOneContinue) {
  move_one_address_to_each_side(start_job(kEvenSplitConfig), false);
  expect_outcome(0, 1, "only 2 of 4 agents can vote");
  expect_outcome(2, 0, "");
}

// A known issue, which tests/known_issues/test_membership.py runs.
TEST_F(Scenario, DISABLED_ACloneOnEachSideLetsAtMostOneContinue) {
  move_one_address_to_each_side(start_job(kEvenSplitConfig), true);
}

TEST_F(Scenario, EitherOfTwoNodesIsReplacedAfterARebootWithAnEmptyDisk) {
  for (const int host : {0, 1}) {
    start_job({.node_count = 2}).cut_power(host);
    cluster_->get_disk(host).restore({});
    cluster_->start_agent(host, host);
    expect_success(2);
  }
}

// A known issue, which tests/known_issues/test_membership.py runs.
TEST_F(Scenario, DISABLED_TheLastOfTwoNodesIsReplacedAfterARebootWithAnEmptyDiskAndAnotherMachineId) {
  Cluster& cluster = start_job({.node_count = 2});
  cluster.cut_power(1);
  cluster.get_disk(1).restore({});
  JobOptions options = cluster.create_options(1, 1);
  ++options.machine_id;
  cluster.start_agent(1, options);
  expect_success(2);
}

TEST_F(Scenario, ARerunOnTheSameKernelProvesTheExit) {
  Cluster& cluster = start_job({.node_count = 3});
  cluster.get_agent(0).kill();
  cluster.start_agent(0, 0);
  expect_success(2);
  EXPECT_LT(cluster.get_agent(0).attempts.at(0).rank_start_time.value() - fault_time_, 3s);
}

TEST(SeededFencing, InvariantsHoldUnderFirewallsAndAMovedAddress) {
  run_seeds(200, [](std::uint64_t seed) {
    Scheduler random(seed);
    const int node_count = random.draw_integer(1, 6);
    Cluster cluster({.node_count = node_count,
                     .spare_count = random.draw_integer(0, 2),
                     .rendezvous_count = node_count,
                     .should_restart_on_survivors = random.draw_chance(0.5),
                     .restart_timeout = 40s,
                     .work_time = 90s},
                    seed);
    cluster.start_job();
    const int slot_count = cluster.get_slot_count();
    std::set<int> side;
    for (int host = 0; host < 2 * slot_count; ++host) {
      if (random.draw_chance(0.5)) side.insert(host);
      if (host < slot_count) cluster.get_agent(host).ignores_errors = random.draw_chance(0.5);
    }
    cluster.scheduler.run_for(2s);
    if (random.draw_chance(0.3)) take_over_rendezvous(cluster, 2 * slot_count);
    cluster.isolate_hosts_with_rejection(side, random.draw_duration(0s, 80s));
    for (int slot = 0; slot < slot_count; ++slot) {
      cluster.scheduler.run_for(random.draw_duration(0s, 5s));
      if (random.draw_chance(0.5)) cluster.start_agent(slot_count + slot, slot);
    }
    cluster.run_to_end();
  });
}

}  // namespace
}  // namespace libra::simulation
