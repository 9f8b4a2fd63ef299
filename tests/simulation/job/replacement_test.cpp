// Which hosts run the next attempt, and when a job gives up, with the default timeouts.
#include "simulation/job/scenario_fixture.h"

namespace libra::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(JobScenario, TheSecondSpareIsTriedIfTheDiskOfTheFirstIsUnusableOrFull) {
  for (const ErrorClass error : {ErrorClass::kIo, ErrorClass::kNoSpace}) {
    SimulatedJob& job = start_job({{.spare_count = 2, .max_restarts = 1}});
    job.fail_disk(4, error);
    job.cut_power(2);
    expect_success({0, 1});
    EXPECT_THAT(list_node_hosts(0), ElementsAre(0, 1, 5, 3));
  }
}

TEST_F(JobScenario, AFullDiskFailsOnlyTheSavesUntilARecoveryReplacesItsHost) {
  SimulatedJob& job = start_job({{.spare_count = 1}});
  job.fail_disk(1, ErrorClass::kNoSpace);
  run_for(3s);
  EXPECT_EQ(job.cluster.count_attempts(), 1);
  job.crash_rank(3);
  expect_success({0, 1});
  EXPECT_THAT(list_node_hosts(0), ElementsAre(0, 4, 2, 3));
}

TEST_F(JobScenario, FourNodesThatDieWithinASecondDoNotUseUpTheRestarts) {
  SimulatedJob& job = start_job({{.node_count = 40, .spare_count = 4, .is_exit_provable = true}});
  for (const int host : {0, 11, 22, 33}) {
    job.kill_agent(host);
    run_for(300ms);
  }
  EXPECT_TRUE(job.run_to_end());
  EXPECT_EQ(job.cluster.count_attempts(), 5);
  EXPECT_EQ(job.model.get_start_steps().back(), 1);
}

// The verdict names hosts 0 to 2 as a minority.
TEST_F(JobScenario, NodesThatOutliveTheMajorityDoNotUseUpTheirFirstLosses) {
  SimulatedJob& job = start_job({.cluster = {.node_count = 6, .spare_count = 1, .max_restarts = 1}, .save_count = 20});
  for (const int host : {3, 4, 5, 6}) reboot_host(host, 20s);
  wait_for_start_count(2);
  job.crash_rank(0);
  wait_for_start_count(3);
  reboot_host(1, 20s);
  expect_success({0, 1, 1, 1});
}

TEST_F(JobScenario, APausedNodeWhoseSlotWasRerunStandsByAndTakesOverLater) {
  SimulatedJob& job = start_job({.save_count = 30});
  job.pause_agent(2, 30s);
  job.schedule_rerun(job.add_host(), 2, 5s);
  run_for(40s);
  EXPECT_THAT(list_node_hosts(0), ElementsAre(0, 1, 4, 3));
  EXPECT_TRUE(job.cluster.get_agent(2).is_alive());
  job.cut_power(1);
  EXPECT_TRUE(job.run_to_end());
  EXPECT_THAT(list_node_hosts(0), ElementsAre(0, 2, 4, 3));
}

TEST_F(JobScenario, AProgramThatSavesOneStepAgainAndCrashesEndsAndKeepsTheEarlierCheckpoint) {
  SimulatedJob& job = start_job({.should_repeat_step = true}, 2);
  for (int count = 0; count < 10 && !job.has_given_up(); ++count) {
    job.crash_rank(1);
    run_for(3s);
  }
  expect_give_up("--max-restarts 3 reached");
  EXPECT_THAT(job.model.get_start_steps(), ElementsAre(0, 2, 2, 2));
  std::vector<std::int64_t> steps;
  for (const auto& [id, files] : list_stored_files(job.disks, {0, 1, 2, 3})) steps.push_back(files.record->step);
  EXPECT_THAT(steps, ElementsAre(1, 2));
  expect_resume(2);
}

TEST_F(JobScenario, EachHostPrintsItsOwnResumeCommandAtEveryKindOfGiveUp) {
  start_job({{.max_restarts = 0}}).crash_rank(1);
  expect_give_up("rank 2 failed");
  expect_resume(1);

  start_job({}).cut_power(0);
  expect_give_up("--restart-timeout of 120 s expired: node 0 missing");
  expect_resume(1);

  start_job({{.max_ranks_per_host = 2, .should_restart_on_survivors = true}}).cut_power(0);
  expect_give_up("lack the memory for the ranks of node 0");
  expect_resume(1);

  start_job({{.node_count = 2, .spare_count = 2}});
  for (const int host : {0, 1}) job_->cut_power(host);
  expect_give_up("no contact with its job");
  expect_resume(1);

  start_job({}).crash_rank(1);
  for (const int host : {0, 1, 2}) job_->fail_disk(host, ErrorClass::kIo);
  expect_give_up("cannot use --checkpoint-dir");
  expect_resume(1);
}

TEST_F(JobScenario, SurvivorsRunALostNodesRanksAndThenTolerateTwoMoreLosses) {
  SimulatedJob& job = start_job({{.node_count = 6, .should_restart_on_survivors = true}});
  job.cut_power(2);
  wait_for_start_count(2, 16s);
  const Roster& roster = job.cluster.get_agent(0).attempts.back().roster;
  EXPECT_EQ(roster.placement, Placement({2, 3, 3, 2, 2}));
  EXPECT_THAT(roster.restart_text, HasSubstr("a step may take 1.5 times as long"));
  run_for(1s);
  for (const int host : {1, 3}) job.cut_power(host);
  expect_success({0, 1, 1});
  EXPECT_THAT(list_node_hosts(0), ElementsAre(0, 4, 5));
}

// With 19 nodes the two groups of the layout become one, so every node lacks its new fragments.
TEST_F(JobScenario, SurvivorsStartTheRanksDuringTheRepairAndTolerateAnotherLoss) {
  for (int second_host = 3; second_host < 9; ++second_host) {
    SimulatedJob& job = start_job(
        {{.node_count = 20, .is_exit_provable = true, .can_hosts_rejoin = false, .should_restart_on_survivors = true}});
    job.kill_agent(2);
    wait_for_start_count(2);
    ASSERT_EQ(job.find_node(job.cluster.get_agent(0))->get_phase(), Phase::kRepair);
    job.cut_power(second_host, DiskDamage::kEmpty);
    expect_success({0, 1, 1});
  }
}

TEST_F(JobScenario, SurvivorsRestartAtOnceIfNoHostCanReturn) {
  start_job({{.is_exit_provable = true, .can_hosts_rejoin = false, .should_restart_on_survivors = true}}).kill_agent(0);
  wait_for_start_count(2, 2s);
  expect_success({0, 1});
}

TEST_F(JobScenario, SurvivorsWait10SecondsForTheRerunOfAnAgentThatHasExited) {
  for (const Duration downtime : {8s, 13s}) {
    SimulatedJob& job = start_job({{.is_exit_provable = true, .should_restart_on_survivors = true}});
    job.kill_agent(2);
    job.schedule_rerun(2, 2, downtime);
    wait_for_start_count(2, 12s);
    EXPECT_EQ(list_node_hosts(0).size(), downtime < 10s ? 4 : 3);
  }
}

TEST_F(JobScenario, TheFirstHostThatRestoresTheQuorumWaitsForTheNextOne) {
  start_job({{.node_count = 5, .should_restart_on_survivors = true}});
  for (const int host : {2, 3, 4}) reboot_host(host, 40s + 3s * host);
  expect_success({0, 1});
  EXPECT_THAT(list_node_hosts(0), ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(JobScenario, SurvivorsThatLackTheMemoryWaitForARerun) {
  start_job({{.max_ranks_per_host = 2, .should_restart_on_survivors = true}});
  reboot_host(2, 100s);
  expect_success({0, 1});
}

TEST_F(JobScenario, AHostThatReturnsLateGetsItsNodeBackAtTheNextRestart) {
  SimulatedJob& job = start_job({.cluster = {.should_restart_on_survivors = true}, .save_count = 20});
  reboot_host(2, 20s);
  run_for(25s);
  EXPECT_THAT(list_node_hosts(0), ElementsAre(0, 1, 3));
  job.crash_rank(0);
  EXPECT_TRUE(job.run_to_end());
  EXPECT_THAT(list_node_hosts(0), ElementsAre(0, 1, 2, 3));
}

}  // namespace
}  // namespace libra::simulation
