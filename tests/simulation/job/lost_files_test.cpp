// Jobs whose nodes lack files of the checkpoint, with the default timeouts.
#include "simulation/job/scenario_fixture.h"

namespace libra::simulation {
namespace {

using testing::ElementsAre;

TEST_F(JobScenario, ANeighborThatDiesDuringARecoveryOrRepairIsAwaited) {
  for (const int redundancy : {1, 2}) {
    for (const Phase phase : {Phase::kRecovery, Phase::kRepair}) {
      for (int index = 0; index < 40; ++index) {
        SCOPED_TRACE(format_text("redundancy {}, phase {}, operation {}", redundancy, static_cast<int>(phase), index));
        SimulatedJob& job = start_job(
            {.cluster = {.node_count = 5, .spare_count = 2, .is_exit_provable = true}, .redundancy = redundancy});
        job.kill_agent(1);
        aim_fault(phase, index * 3, [&] {
          job.kill_agent(2);
          job.schedule_rerun(2, 2, 5s);
        });
        EXPECT_TRUE(job.run_to_end());
        EXPECT_EQ(job.model.get_start_steps().back(), 1);
      }
    }
  }
}

TEST_F(JobScenario, ARestartWaitsForOneOfTheHostsWhoseFilesAreNeeded) {
  for (const int returning_host : {3, 4, 6}) {
    SimulatedJob& job = start_job({{.node_count = 8, .spare_count = 3}});
    for (const int host : {3, 4, 6}) job.cut_power(host);
    job.schedule_rerun(returning_host, returning_host, 60s);
    run_for(60s);
    EXPECT_THAT(job.model.get_start_steps(), ElementsAre(0));
    wait_for_start_count(2, 2s);
    expect_success({0, 1});
    EXPECT_EQ(list_node_hosts(0)[returning_host], returning_host);
    EXPECT_EQ(job.cluster.count_attempts(), 3);
  }
}

TEST_F(JobScenario, SparesReplaceAnyTwoHostsWithoutWaitingForThem) {
  for (int first_host = 0; first_host < 8; ++first_host) {
    for (int second_host = 0; second_host < first_host; ++second_host) {
      SimulatedJob& job = start_job({{.node_count = 8, .spare_count = 2}});
      for (const int host : {first_host, second_host}) job.cut_power(host);
      wait_for_start_count(2, 20s);
      expect_success({0, 1});
      EXPECT_EQ(job.cluster.count_attempts(), 2);
    }
  }
}

TEST_F(JobScenario, MissingFilesAreAwaitedForTheWholeRestartTimeout) {
  SimulatedJob& job = start_job({{.node_count = 8, .spare_count = 3}});
  for (const int host : {0, 1, 7}) job.cut_power(host);
  run_for(130s);
  EXPECT_FALSE(job.has_given_up());
  expect_give_up("the checkpoint of step 1 is missing ranks 0-3,14-15");
  expect_resume(1);
}

TEST_F(JobScenario, CutLinksNeverCostTheCheckpoint) {
  for (const int redundancy : {0, 1, 2}) {
    SimulatedJob& job =
        start_job({.cluster = {.node_count = 8, .spare_count = 3}, .redundancy = redundancy, .save_count = 10});
    for (const int host : {1, 2, 3}) job.cut_between({host}, {host + 4}, 14s);
    wait_until([&] { return job.cluster.count_attempts() == 2; });
    const std::int64_t step = job.model.get_confirmed_step();
    wait_for_start_count(2, 10s);
    expect_success({0, step});
  }
}

TEST_F(JobScenario, SparesReplaceOneEndOfEachOfTwoCutLinks) {
  for (const Duration duration : {Duration(14s), kForever}) {
    SimulatedJob& job = start_job({{.node_count = 8, .spare_count = 2}});
    for (const int host : {1, 2}) job.cut_between({host}, {host + 4}, duration);
    expect_success({0, 1});
    EXPECT_EQ(job.cluster.count_attempts(), 2);
    EXPECT_THAT(list_node_hosts(0), ElementsAre(0, 1, 2, 3, 4, 8, 9, 7));
  }
}

TEST_F(JobScenario, AHostThatHasFilledAnotherVacancyIsRecalledForItsOwnFiles) {
  start_job({.cluster = {.node_count = 5, .spare_count = 1}, .redundancy = 0});
  reboot_host(1, 30s);
  run_for(25s);
  reboot_host(2, 40s);
  expect_success({0, 1});
}

TEST_F(JobScenario, AReturningHostIsPreferredToAnEmptyStandbyForANodeThatWasLostAfterARefusal) {
  SimulatedJob& job =
      start_job({.cluster = {.node_count = 2, .spare_count = 2, .rendezvous_count = 2}, .redundancy = 0});
  reboot_host(0, 70s);
  wait_until([&] { return !job.cluster.get_agent(2).attempts.empty(); });
  reboot_host(2, 20s);
  run_for(30s);
  EXPECT_THAT(list_node_hosts(1), ElementsAre(2, 1));
  EXPECT_EQ(job.cluster.get_agent(3).attempts.size(), 1);
  job.cut_power(2);
  expect_success({0, 1});
}

TEST_F(JobScenario, AHostWithACorruptedCommitRecordDoesNotEndTheWaitForAnIntactOne) {
  SimulatedJob& job = start_job({{.node_count = 2, .spare_count = 3}});
  reboot_host(0, 1s);
  reboot_host(1, 40s);
  const std::string path = job.disks.list_checkpoint_paths(0).front() + "/commit";
  job.disks.get_disk(0).write_file(path, Bytes(100), storage::Durability::kDurable);
  expect_success({0, 1});
}

TEST_F(JobScenario, AResumeFindsFilesOnTheHostOfASpare) {
  SimulatedJob& job = start_job({.cluster = {.node_count = 3, .spare_count = 1}, .redundancy = 0});
  // Host 3 then has the directory of the checkpoint too, so the first placement must choose between four hosts.
  job.disks.get_disk(3).restore_snapshot("checkpoints", job.disks.get_disk(1).take_snapshot("checkpoints"));
  const std::string path = job.disks.list_checkpoint_paths(1).front();
  job.disks.get_disk(1).remove_path(path + "/rank-2");
  job.disks.get_disk(1).sync_directory(path);
  for (int host = 0; host < 4; ++host) job.cut_power(host);
  EXPECT_FALSE(job.run_to_end());
  expect_resume(1);
  EXPECT_THAT(list_node_hosts(0), ElementsAre(0, 3, 2));
}

// A known issue, which tests/known_issues/test_membership.py runs. Hosts 0 and 2 together have all four shards.
TEST_F(JobScenario, DISABLED_AResumeFindsTheOnlySetOfHostsWithAllFiles) {
  SimulatedJob& job = start_job({.cluster = {.node_count = 2, .spare_count = 1}, .redundancy = 0});
  auto& node_disk = job.disks.get_disk(0);
  auto& spare_disk = job.disks.get_disk(2);
  spare_disk.restore_snapshot("checkpoints", job.disks.get_disk(1).take_snapshot("checkpoints"));
  const std::string node_path = job.disks.list_checkpoint_paths(0).front();
  const std::string spare_path = job.disks.list_checkpoint_paths(2).front();
  const auto file = node_disk.open_file(node_path + "/rank-1");
  Bytes shard(file->get_byte_count());
  file->read_bytes(0, shard);
  spare_disk.write_file(spare_path + "/rank-1", shard, storage::Durability::kDurable);
  spare_disk.sync_directory(spare_path);
  node_disk.remove_path(node_path + "/rank-1");
  node_disk.sync_directory(node_path);
  for (int host = 0; host < 3; ++host) job.cut_power(host);
  EXPECT_FALSE(job.run_to_end());
  expect_resume(1);
}

TEST_F(JobScenario, ASpareCoordinatesTheRestartOfBothNodesFromTheirCheckpoint) {
  for (const int spare_count : {1, 2, 3}) {
    for (const DiskDamage damage : {DiskDamage::kNone, DiskDamage::kEmpty}) {
      for (const int first_host : {0, 1}) {
        start_job({{.node_count = 2, .spare_count = spare_count}});
        reboot_host(first_host, 1s, damage);
        reboot_host(1 - first_host, 40s);
        expect_success({0, 1});
      }
    }
  }
}

TEST_F(JobScenario, NodesThatReturnWithEmptyOrOldDisksNeverGoBehindWhatTheSparesKnow) {
  for (const int spare_count : {1, 2, 3}) {
    for (const DiskDamage damage : {DiskDamage::kEmpty, DiskDamage::kOld}) {
      SimulatedJob& job = start_job(
          {.cluster = {.node_count = 2, .spare_count = spare_count}, .start_mode = StartMode::kResumeOrStart});
      const std::array snapshots{job.disks.get_disk(0).take_snapshot("checkpoints"),
                                 job.disks.get_disk(1).take_snapshot("checkpoints")};
      wait_for_step(2);
      for (const int host : {0, 1}) {
        reboot_host(host, 1s, damage);
        if (damage == DiskDamage::kOld) job.disks.get_disk(host).restore_snapshot("checkpoints", snapshots[host]);
      }
      const bool has_quorum = damage == DiskDamage::kOld || spare_count > 1;
      expect_give_up(has_quorum ? "no node has the last confirmed checkpoint" : "agents can vote");
      EXPECT_THAT(job.model.get_start_steps(), ElementsAre(0));
    }
  }
}

TEST_F(JobScenario, AFirstSaveThatIsInterruptedAnywhereLeavesAWorkingResumeCommand) {
  std::set<std::int64_t> start_steps;
  for (int index = 0; index < 150; ++index) {
    SimulatedJob& job = start_job({{.node_count = 3}}, 0);
    run_for(1s);
    aim_fault(Phase::kSave, index, [&] {
      for (const int host : {0, 1, 2}) job.cut_power(host);
    });
    EXPECT_FALSE(job.run_to_end());
    EXPECT_TRUE(job.resume());
    start_steps.insert(job.model.get_start_steps().back());
  }
  EXPECT_THAT(start_steps, ElementsAre(0, 1));
}

TEST_F(JobScenario, ARestartWithoutAttemptRecordsIgnoresTheShardsOfItsInterruptedFirstSave) {
  for (int index = 0; index < 80; ++index) {
    SimulatedJob& job =
        start_job({.cluster = {.node_count = 2, .spare_count = 3}, .start_mode = StartMode::kResumeOrStart}, 0);
    run_for(1s);
    aim_fault(Phase::kSave, index, [&] {
      for (const int host : {0, 1}) reboot_host(host, 5s);
    });
    run_for(2s);
    for (const int host : {0, 1}) {
      for (const std::string& path : job.disks.list_checkpoint_paths(host))
        job.disks.get_disk(host).remove_path(path.substr(0, path.rfind('/')) + "/attempt-1");
    }
    EXPECT_TRUE(job.run_to_end()) << "operation " << index;
  }
}

}  // namespace
}  // namespace libra::simulation
