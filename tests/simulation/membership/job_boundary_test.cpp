// Two jobs in sequence, with the same key, rendezvous addresses and layout.
#include "simulation/membership/scenario_fixture.h"

namespace libra::simulation {
namespace {

class JobBoundary : public Scenario {
 protected:
  // Both digests are 0 in the first job.
  void start_command(int host, int slot, std::uint64_t command_digest, std::uint64_t directory_digest) {
    JobOptions options = cluster_->create_options(host, slot);
    options.command_digest = command_digest;
    options.directory_digest = directory_digest;
    cluster_->start_agent(host, options);
  }

  void start_other_command(int host) { start_command(host, host, 1, 0); }

  void start_in_other_directory(int host, bool has_other_command) {
    cluster_->get_disk(host).restore({});
    start_command(host, host, has_other_command ? 1 : 0, 1);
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

TEST_F(JobBoundary, ANewHostMayKeepTheCommandThatAnotherChanges) {
  Cluster& cluster = start_job({.node_count = 3, .work_time = 8s});
  cluster.run_to_end();
  cluster.get_disk(2).restore({});
  start_other_command(0);
  for (const int host : {1, 2}) cluster.start_agent(host, host);
  cluster.run_to_end();
  expect_new_job(2);
}

// The next job has an emptied or another directory, so no record tells the spare of the end.
class MissedJobEnd : public JobBoundary {
 protected:
  void run_next_job(int node_count, std::uint64_t command_digest, std::uint64_t directory_digest) {
    Cluster& cluster = start_job({.node_count = node_count, .spare_count = 1, .work_time = 20s});
    cluster.isolate_hosts({node_count}, 40s);
    cluster.scheduler.run_for(41s);
    for (int host = 0; host < node_count; ++host) {
      expect_outcome(host, 0, "");
      cluster.get_disk(host).restore({});
      start_command(host, host, command_digest, directory_digest);
    }
    cluster.run_to_end();
    expect_new_job(0);
    EXPECT_TRUE(cluster.get_agent(node_count).attempts.empty());
  }
};

TEST_F(MissedJobEnd, ASpareMakesRoomForAnotherCommand) {
  for (const int node_count : {1, 2, 3}) run_next_job(node_count, 1, 0);
}

TEST_F(MissedJobEnd, ASpareMakesRoomForAnotherCommandAndDirectory) {
  for (const int node_count : {1, 2, 3}) run_next_job(node_count, 1, 1);
}

TEST_F(MissedJobEnd, ASpareMakesRoomForTheSameCommand) {
  for (const int node_count : {1, 2, 3, 8}) run_next_job(node_count, 0, 1);
}

// A known issue, which tests/known_issues/test_membership.py runs.
TEST_F(MissedJobEnd, DISABLED_ASpareMakesRoomForTheSameCommandAndAnEmptiedDirectory) { run_next_job(3, 0, 0); }

// The new processes may be a next job, or reruns on hosts with other paths, whose checkpoint is lost.
class SpareWithCheckpoint : public JobBoundary {
 protected:
  void start_in_other_directories(int node_count, const std::function<void(JobOptions&)>& set_start_mode) {
    Cluster& cluster = start_job({.node_count = node_count, .spare_count = 1, .has_checkpoints = true});
    cluster.crash_rank(0);  // The simulated ranks save when they are stopped.
    cluster.scheduler.run_for(5s);
    for (int host = 0; host < node_count; ++host) cluster.cut_power(host);
    cluster.scheduler.run_for(20s);
    for (int host = 0; host < node_count; ++host) {
      cluster.get_disk(host).restore({});
      JobOptions options = cluster.create_options(host, host);
      options.directory_digest = 1;
      set_start_mode(options);
      cluster.start_agent(host, options);
    }
    cluster.run_to_end();
  }
};

TEST_F(SpareWithCheckpoint, RefusesAStartWithoutAnOption) {
  for (const int node_count : {1, 2, 3}) {
    start_in_other_directories(node_count, [](JobOptions&) {});
    for (int host = 0; host < node_count; ++host) expect_outcome(host, 1, "that has saved step 1");
  }
}

TEST_F(SpareWithCheckpoint, MakesRoomForADiscard) {
  for (const int node_count : {1, 2, 3}) {
    start_in_other_directories(node_count, [](JobOptions& options) { options.stored_checkpoints.emplace(); });
    for (int host = 0; host < node_count; ++host) expect_outcome(host, 0, "");
  }
}

// A known issue, which tests/known_issues/test_membership.py runs.
TEST_F(SpareWithCheckpoint, DISABLED_RefusesResumeOrStartWithoutACheckpoint) {
  start_in_other_directories(1, [](JobOptions& options) {
    options.stored_checkpoints.emplace();
    options.can_join_next_job = true;
  });
  expect_outcome(0, 1, "that has saved step 1");
}

// Host 0 is a spare and the only rendezvous host. Host 3 is the other spare.
class SpareAsRendezvous : public JobBoundary {
 protected:
  static constexpr std::array kSlots{2, 0, 1, 3};

  Cluster& start_hosts() {
    Cluster& cluster = create_cluster({.node_count = 2, .spare_count = 2, .rendezvous_count = 1, .work_time = 20s});
    for (int host = 0; host < 4; ++host) cluster.start_agent(host, kSlots[host]);
    cluster.scheduler.run_for(3s);
    return cluster;
  }
};

// A known issue, which tests/known_issues/test_membership.py runs.
TEST_F(SpareAsRendezvous, DISABLED_RerunsFindASurvivingSpare) {
  Cluster& cluster = start_hosts();
  for (int host = 0; host < 3; ++host) cluster.cut_power(host);
  cluster.scheduler.run_for(20s);
  for (int host = 0; host < 3; ++host) {
    cluster.get_disk(host).restore({});
    cluster.start_agent(host, kSlots[host]);
  }
  cluster.run_to_end();
  for (const AttemptRecord& attempt : cluster.get_agent(1).attempts) EXPECT_GT(attempt.roster.epoch, 1);
  expect_outcome(1, 1, "");
}

TEST_F(SpareAsRendezvous, ANextJobWithAnotherCommandIgnoresASpareThatMissedTheEnd) {
  Cluster& cluster = start_hosts();
  cluster.isolate_hosts({3}, 40s);
  cluster.scheduler.run_for(41s);
  for (const int host : {0, 1, 2}) {
    cluster.get_disk(host).restore({});
    start_command(host, kSlots[host], 1, 1);
    if (host == 0) cluster.scheduler.run_for(14s);
  }
  cluster.run_to_end();
  expect_new_job(1);
  expect_outcome(0, 0, "");
}

TEST_F(JobBoundary, ASpareRestartsItsJobAlthoughOneRerunHasAnotherDirectory) {
  Cluster& cluster = start_job({.node_count = 3, .spare_count = 1});
  for (int host = 0; host < 3; ++host) cluster.cut_power(host);
  cluster.scheduler.run_for(5s);
  start_in_other_directory(0, false);
  for (const int host : {1, 2}) cluster.start_agent(host, host);
  expect_success(2);
}

// The vote records show that the paths name the same directories as before.
TEST_F(JobBoundary, ASpareRestartsItsJobAlthoughAllRerunsHaveAnotherPathToTheirDirectories) {
  for (const int node_count : {1, 3}) {
    Cluster& cluster = start_job({.node_count = node_count, .spare_count = 1});
    for (int host = 0; host < node_count; ++host) cluster.cut_power(host);
    cluster.scheduler.run_for(5s);
    for (int host = 0; host < node_count; ++host) start_command(host, host, 0, 1);
    expect_success(2);
    EXPECT_EQ(cluster.get_agent(0).attempts.at(0).roster.epoch, 2);
  }
}

// A known issue, which tests/known_issues/test_membership.py runs. A vote file counts only under its canonical path, so
// membership sees a renamed directory as an empty one.
TEST_F(JobBoundary, DISABLED_ASpareRestartsItsJobAlthoughAllRerunsHaveRenamedTheirDirectories) {
  Cluster& cluster = start_job({.node_count = 3, .spare_count = 1});
  for (int host = 0; host < 3; ++host) cluster.cut_power(host);
  cluster.scheduler.run_for(5s);
  for (int host = 0; host < 3; ++host) start_in_other_directory(host, false);
  cluster.run_to_end();
  expect_outcome(3, 0, "");
}

class ResumeWithNewHosts : public JobBoundary {
 protected:
  void resume_job(int node_count, bool has_archive) {
    Cluster& cluster = start_job({.node_count = node_count, .work_time = 8s});
    cluster.run_to_end();
    for (int slot = 0; slot < node_count; ++slot) {
      const bool is_new = 2 * slot >= node_count;
      const int host = is_new ? 10 + slot : slot;
      JobOptions options = cluster.create_options(host, slot);
      options.command_digest = options.directory_digest = is_new ? 1 : 0;
      options.needs_stored_checkpoint = !has_archive;
      options.stored_checkpoints.emplace();
      if (!is_new) options.stored_checkpoints->series[1] = {{.last_version = 1}, 1, slot};
      cluster.start_agent(host, options);
    }
    cluster.run_to_end();
    expect_new_job(0);
  }
};

TEST_F(ResumeWithNewHosts, HalfOfTheNodesMayHaveOtherPaths) {
  for (const int node_count : {2, 4}) resume_job(node_count, false);
}

// Host 2 is late. Of the next job's hosts, only host 0 has its checkpoint.
TEST_F(ResumeWithNewHosts, ALateProcessIsRefusedIfAnotherHostHasTheCheckpoint) {
  Cluster& cluster = start_job({.node_count = 3, .work_time = 8s});
  cluster.run_to_end();
  for (const int host : {2, 0, 1}) {
    JobOptions options = cluster.create_options(host, host);
    options.command_digest = options.directory_digest = host == 2 ? 0 : 1;
    options.needs_stored_checkpoint = true;
    options.stored_checkpoints.emplace();
    if (host != 1) options.stored_checkpoints->series[1 + host] = {{.last_version = 1}, 1, host};
    if (host != 2) cluster.get_disk(host).restore({});
    cluster.start_agent(host, options);
  }
  wait_for_exit(2);
  expect_outcome(2, 1, "a job that has ended");
}

// A known issue, which tests/known_issues/test_membership.py runs.
TEST_F(ResumeWithNewHosts, DISABLED_HalfOfTheNodesMayHaveOtherPathsWithAnArchive) { resume_job(2, true); }

TEST_F(JobBoundary, ALateRerunIsRefusedByAJobInAnotherDirectory) {
  for (const auto& [node_count, late_host] : {std::pair{3, 2}, {3, 0}, {2, 1}}) {
    Cluster& cluster =
        start_job({.node_count = node_count, .spare_count = 1, .is_exit_provable = true, .work_time = 8s});
    cluster.get_agent(late_host).kill();
    cluster.run_to_end();
    cluster.start_agent(late_host, late_host);
    for (int host = 0; host <= node_count; ++host) {
      if (host != late_host) start_in_other_directory(host, true);
    }
    wait_for_exit(late_host);
    expect_outcome(late_host, 1, "a job that has ended");
    ASSERT_TRUE(cluster.get_agent(late_host).attempts.empty());
    start_in_other_directory(late_host, true);
    cluster.run_to_end();
    for (int host = 0; host < node_count; ++host) expect_new_job(host);
  }
}

TEST_F(JobBoundary, HostsMayExchangeTheirCommands) {
  Cluster& cluster = create_cluster({.node_count = 2, .work_time = 8s});
  for (const int job_index : {0, 1}) {
    for (const int host : {0, 1}) start_command(host, host, (host + job_index) % 2, 0);
    cluster.run_to_end();
    for (const int host : {0, 1}) expect_new_job(host);
  }
}

// The spare, host 3, misses the second job and is late for it.
TEST_F(JobBoundary, ALateSpareDoesNotRefuseAJobWithAnEarlierCommand) {
  Cluster& cluster = start_job({.node_count = 3, .spare_count = 1, .work_time = 8s});
  cluster.run_to_end();
  for (const int host : {0, 1, 2}) start_other_command(host);
  cluster.run_to_end();
  start_other_command(3);
  for (const int host : {0, 1, 2}) cluster.start_agent(host, host);
  cluster.run_to_end();
  expect_outcome(3, 1, "a job that has ended");
  for (const int host : {0, 1, 2}) expect_new_job(host);
}

// Slot 1 is still missing when host 10 asks for the slot of the late process.
TEST_F(JobBoundary, ALateProcessGivesItsSlotToAProcessOfTheNextJob) {
  for (const int late_host : {0, 2}) {
    Cluster& cluster = start_job({.rendezvous_count = 4, .work_time = 8s});
    cluster.run_to_end();
    cluster.get_disk(late_host).restore({});
    cluster.start_agent(late_host, late_host);
    for (const int host : {2 - late_host, 3}) start_other_command(host);
    cluster.scheduler.run_for(2s);
    start_command(10, late_host, 1, 0);
    cluster.scheduler.run_for(2s);
    start_other_command(1);
    cluster.run_to_end();
    expect_outcome(late_host, 1, "a job that has ended");
    expect_new_job(10);
  }
}

// Two known issues, which tests/known_issues/test_membership.py runs. In each, the process of host 2 has no record.
TEST_F(JobBoundary, DISABLED_ALateProcessIsRefusedWithoutAnyRecord) {
  Cluster& cluster = start_job({.node_count = 3, .work_time = 8s});
  cluster.run_to_end();
  cluster.get_disk(2).restore({});
  cluster.start_agent(2, 2);
  for (const int host : {0, 1}) start_in_other_directory(host, true);
  wait_for_exit(2);
  EXPECT_TRUE(cluster.get_agent(2).attempts.empty());
}

TEST_F(JobBoundary, DISABLED_ANewHostMayKeepTheCommandThatAllOthersChange) {
  Cluster& cluster = start_job({.node_count = 3, .work_time = 8s});
  cluster.run_to_end();
  cluster.get_disk(2).restore({});
  cluster.start_agent(2, 2);
  for (const int host : {0, 1}) start_other_command(host);
  cluster.run_to_end();
  expect_new_job(2);
}

class RollingReboot : public JobBoundary {
 protected:
  void reboot_hosts(const std::vector<int>& hosts, bool can_resume, bool has_dead_spare = false,
                    Duration failure_timeout = 10s) {
    Cluster& cluster = start_job({.node_count = 3,
                                  .spare_count = has_dead_spare ? 1 : 0,
                                  .rendezvous_count = 2,
                                  .failure_timeout = failure_timeout,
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

TEST_F(RollingReboot, HostsStartANewJobWithoutADeadSpare) {
  reboot_hosts({0, 1, 2}, true, true);
  expect_new_job(0);
}

TEST_F(RollingReboot, TheJoinTimeoutDoesNotInterruptTheWaitForTheLeases) {
  for (const bool has_dead_spare : {false, true}) {
    reboot_hosts({0, 1, 2}, true, has_dead_spare, 100s);
    for (const int host : {0, 1, 2}) expect_new_job(host);
    EXPECT_GT(cluster_->get_agent(0).attempts.at(0).start_time - fault_time_, 250s);
  }
}

TEST_F(RollingReboot, HostsStartNoJobBesideASpareThatHasTakenOverAllRanks) {
  Cluster& cluster = start_job({.node_count = 3,
                                .spare_count = 1,
                                .rendezvous_count = 4,
                                .is_exit_provable = true,
                                .should_restart_on_survivors = true,
                                .restart_timeout = 1s,
                                .work_time = 10min,
                                .can_join_next_job = true});
  for (const int host : {0, 1, 2}) {
    cluster.get_agent(host).kill();
    cluster.scheduler.run_for(10s);
  }
  for (const int host : {0, 1, 2}) {
    cluster.start_agent(host, host);
    cluster.scheduler.run_for(2s);
  }
  cluster.isolate_hosts({3}, kForever);
  cluster.run_to_end();
  expect_outcome(3, 0, "");
  expect_outcome(0, 1, "has had no contact with its job");
}

TEST_F(RollingReboot, HostsThatCannotResumeStartNoJob) {
  reboot_hosts({0, 1, 2}, false);
  expect_outcome(0, 1, "to resume");
  EXPECT_EQ(cluster_->count_attempts(), 1);
}

}  // namespace
}  // namespace libra::simulation
