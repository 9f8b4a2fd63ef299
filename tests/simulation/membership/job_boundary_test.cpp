// Two jobs in sequence, with the same key, rendezvous addresses and layout.
#include "simulation/membership/scenario_fixture.h"

namespace libra::simulation {
namespace {

class JobBoundary : public Scenario {
 protected:
  void start_other_command(int host) {
    JobOptions options = cluster_->create_options(host, host);
    ++options.command_digest;
    cluster_->start_agent(host, options);
  }

  void wait_for_exit(int host) {
    ASSERT_TRUE(cluster_->scheduler.run_until([&] { return !cluster_->get_agent(host).is_alive(); }, 10min));
  }

  void expect_new_job(int host) {
    expect_outcome(host, 0, "");
    ASSERT_EQ(cluster_->get_agent(host).attempts.size(), 1) << "host " << host;
    EXPECT_EQ(cluster_->get_agent(host).attempts.front().roster.epoch, 1);
  }
};

TEST_F(JobBoundary, ARerunWithAnotherCommandIsRefused) {
  start_job({.node_count = 3, .is_exit_provable = true}).get_agent(2).kill();
  start_other_command(2);
  wait_for_exit(2);
  expect_outcome(2, 1, "--node-index 2 cannot join the running job");
  EXPECT_TRUE(cluster_->get_agent(2).attempts.empty());
  cluster_->start_agent(2, 2);
  cluster_->run_to_end();
  expect_outcome(2, 0, "");
}

TEST_F(JobBoundary, TheNextJobDoesNotStandByForThePreviousOne) {
  for (const int early_host : {0, 2}) {
    Cluster& cluster = start_job({.node_count = 3, .spare_count = 1, .is_exit_provable = true, .work_time = 8s});
    cluster.get_agent(early_host).kill();
    cluster.scheduler.run_for(2s);
    start_other_command(early_host);
    for (const int host : {2 - early_host, 1, 3}) {
      wait_for_exit(host);
      start_other_command(host);
    }
    cluster.run_to_end();
    expect_new_job(early_host);
  }
}

// Host 8, the spare, is still in the first job when host 20 starts the next one on an empty disk.
TEST_F(JobBoundary, TheNextJobDoesNotTakeTheStatusFromASpareThatMissedTheEnd) {
  Cluster& cluster = start_job({.node_count = 8, .spare_count = 1, .rendezvous_count = 9, .work_time = 3s});
  std::set<int> nodes{0, 1, 2, 3, 4, 5, 6, 7};
  cluster.cut_between(nodes, {8}, 5s);
  cluster.scheduler.run_for(2s);
  std::erase_if(nodes, [&](int host) { return cluster.get_agent(host).is_alive(); });
  ASSERT_FALSE(nodes.empty());
  const int slot = *nodes.begin();
  cluster.start_agent(20, slot);
  for (int host = 0; host < 9; ++host) wait_for_exit(host);
  EXPECT_TRUE(cluster.get_agent(20).is_alive());
  for (int host = 0; host < 9; ++host) {
    if (host != slot) cluster.start_agent(host, host);
  }
  cluster.run_to_end();
  expect_new_job(20);
}

TEST_F(JobBoundary, ASpareThatMissedTheEndLearnsItFromTheNextJob) {
  for (const int node_count : {1, 3}) {
    Cluster& cluster = start_job({.node_count = node_count, .spare_count = 1, .work_time = 20s});
    cluster.isolate_hosts({node_count}, 40s);
    cluster.scheduler.run_for(41s);
    for (int host = 0; host < node_count; ++host) {
      expect_outcome(host, 0, "");
      cluster.start_agent(host, host);
    }
    cluster.run_to_end();
    expect_new_job(0);
    expect_outcome(node_count, 0, "");
    EXPECT_TRUE(cluster.get_agent(node_count).attempts.empty());
  }
}

TEST_F(JobBoundary, AStandbyOfALostJobJoinsTheNextOneOrMakesRoom) {
  for (const auto& [standby, can_join] : {std::pair{0, true}, {1, true}, {2, true}, {0, false}, {2, false}}) {
    Cluster& cluster = start_job(
        {.node_count = 3, .spare_count = 1, .rendezvous_count = 2, .work_time = 60s, .can_join_next_job = can_join});
    cluster.get_agent(standby).pause(20s);
    cluster.scheduler.run_for(25s);
    for (int host = 0; host < 4; ++host) {
      if (host != standby) cluster.cut_power(host);
    }
    for (int host = 0; host < 4; ++host) {
      if (host != standby) cluster.start_agent(host, host);
    }
    if (!can_join) {
      cluster.scheduler.run_for(15s);
      expect_outcome(standby, 1, "the other hosts have started another\nto resume");
      cluster.start_agent(standby, standby);
    }
    cluster.run_to_end();
    for (int host = 0; host < 3; ++host) expect_new_job(host);
  }
}

TEST_F(JobBoundary, ALateRerunOfThePreviousJobIsRefused) {
  for (const int late_host : {0, 2}) {
    Cluster& cluster = start_job({.node_count = 3, .spare_count = 1, .is_exit_provable = true, .work_time = 8s});
    cluster.get_agent(late_host).kill();
    cluster.run_to_end();
    cluster.start_agent(late_host, late_host);
    for (const int host : {2 - late_host, 1, 3}) start_other_command(host);
    wait_for_exit(late_host);
    expect_outcome(late_host, 1, "a job that has ended");
    EXPECT_TRUE(cluster.get_agent(late_host).attempts.empty());
    start_other_command(late_host);
    cluster.run_to_end();
    for (int host = 0; host < 3; ++host) expect_new_job(host);
  }
}

TEST_F(JobBoundary, HostsThatSawTheEndMayDifferInTheirNextCommands) {
  Cluster& cluster = start_job({.node_count = 3, .work_time = 8s});
  cluster.run_to_end();
  start_other_command(0);
  for (const int host : {1, 2}) cluster.start_agent(host, host);
  cluster.run_to_end();
  for (int host = 0; host < 3; ++host) expect_new_job(host);
}

TEST_F(JobBoundary, DISABLED_ANewHostMayKeepTheCommandThatAnotherChanges) {
  Cluster& cluster = start_job({.node_count = 3, .work_time = 8s});
  cluster.run_to_end();
  cluster.get_disk(2).restore({});
  start_other_command(0);
  for (const int host : {1, 2}) cluster.start_agent(host, host);
  cluster.run_to_end();
  expect_new_job(2);
}

// The next job has another directory, so no record tells the spare of the end.
class MissedJobEnd : public JobBoundary {
 protected:
  void run_next_job(int node_count, bool has_other_command) {
    Cluster& cluster = start_job({.node_count = node_count, .spare_count = 1, .work_time = 20s});
    cluster.isolate_hosts({node_count}, 40s);
    cluster.scheduler.run_for(41s);
    for (int host = 0; host < node_count; ++host) {
      expect_outcome(host, 0, "");
      cluster.get_disk(host).restore({});
      has_other_command ? start_other_command(host) : void(cluster.start_agent(host, host));
    }
    cluster.run_to_end();
    expect_new_job(0);
    EXPECT_TRUE(cluster.get_agent(node_count).attempts.empty());
  }
};

TEST_F(MissedJobEnd, ASpareMakesRoomForAnotherCommand) {
  for (const int node_count : {1, 2, 3}) run_next_job(node_count, true);
}

TEST_F(MissedJobEnd, DISABLED_ASpareMakesRoomForTheSameCommand) { run_next_job(3, false); }

TEST_F(JobBoundary, DISABLED_ALateRerunIsRefusedWithoutTheRecordOfTheEnd) {
  Cluster& cluster = start_job({.node_count = 3, .spare_count = 1, .is_exit_provable = true, .work_time = 8s});
  cluster.get_agent(2).kill();
  cluster.run_to_end();
  cluster.start_agent(2, 2);
  for (const int host : {0, 1, 3}) {
    cluster.get_disk(host).restore({});
    start_other_command(host);
  }
  wait_for_exit(2);
  EXPECT_TRUE(cluster.get_agent(2).attempts.empty());
}

class RollingReboot : public JobBoundary {
 protected:
  void reboot_hosts(const std::vector<int>& hosts, bool can_resume, bool has_dead_spare = false) {
    Cluster& cluster = start_job({.node_count = 3,
                                  .spare_count = has_dead_spare ? 1 : 0,
                                  .rendezvous_count = 2,
                                  .can_join_next_job = can_resume});
    if (has_dead_spare) cluster.cut_power(3);
    for (const int host : hosts) {
      cluster.cut_power(host);
      cluster.start_agent(host, host);
      cluster.scheduler.run_for(4s);
    }
    cluster.run_to_end();
  }
};

TEST_F(RollingReboot, HostsThatCanResumeStartANewJob) {
  for (const std::vector<int>& hosts : {std::vector{0, 1, 2}, {2, 1, 0}, {1, 0, 2}}) {
    reboot_hosts(hosts, true);
    for (const int host : hosts) expect_new_job(host);
  }
}

TEST_F(RollingReboot, DISABLED_HostsStartANewJobWithoutADeadSpare) {
  reboot_hosts({0, 1, 2}, true, true);
  expect_new_job(0);
}

TEST_F(RollingReboot, HostsThatCannotResumeStartNoJob) {
  reboot_hosts({0, 1, 2}, false);
  expect_outcome(0, 1, "to resume");
  EXPECT_EQ(cluster_->count_attempts(), 1);
}

}  // namespace
}  // namespace libra::simulation
