// Resumed jobs whose last checkpoint is on a few of their hosts.
#include "simulation/job/scenario_fixture.h"

namespace libra::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ResumeScenario : public JobScenario {
 protected:
  void cut_all_power() {
    for (int host = 0; host < job_->cluster.get_slot_count(); ++host) {
      if (job_->cluster.get_agent(host).is_alive()) job_->cut_power(host);
    }
    job_->run_agents();
  }

  // Hosts 0 and 1 then have steps 1 and 101, and the spares that have replaced them step 201.
  SimulatedJob& move_job_to_spares() {
    SimulatedJob& job = start_job({{.node_count = 2, .spare_count = 2, .is_exit_provable = true}});
    job.kill_agent(0);
    wait_for_step(101);
    job.kill_agent(1);
    wait_for_step(201);
    cut_all_power();
    return job;
  }

  void expect_refusal(const std::string& text) {
    const std::size_t start_count = job_->model.get_start_steps().size();
    EXPECT_FALSE(job_->run_agents());
    EXPECT_EQ(job_->model.get_start_steps().size(), start_count);
    EXPECT_THAT(job_->cluster.get_agent(0).outcome->text, HasSubstr(text));
  }
};

// The image's nodes are those of the survivors, which had taken single ranks before it.
TEST_F(ResumeScenario, AResumeWhosePlacementSplitsANodeOfTheImageRestartsOnce) {
  SimulatedJob& job =
      start_job({.cluster = {.node_count = 4, .is_exit_provable = true, .should_restart_on_survivors = true},
                 .takes_images = true},
                0);
  run_for(1s);
  job.kill_agent(3);
  wait_for_step(101);
  cut_all_power();
  job.start_resume(StartMode::kResume);
  EXPECT_TRUE(job.run_agents());
  EXPECT_EQ(job.model.get_start_steps().back(), 101);
  const std::vector<AttemptRecord>& attempts = job.cluster.get_agent(0).attempts;
  ASSERT_EQ(attempts.size(), 2);
  EXPECT_EQ(attempts.front().cause.value_or(StopCause()).text, "the placement splits a node");
  EXPECT_EQ(attempts.back().roster.placement, attempts.back().roster.checkpoint.image_nodes);
}

TEST_F(JobScenario, AResumeThatLosesTheHostWithTheLastCheckpointNeverStartsFromAnEarlierStep) {
  for (int index = 1; index < 60; ++index) {
    SimulatedJob& job = start_job({{.node_count = 2, .is_exit_provable = true, .should_restart_on_survivors = true}});
    job.kill_agent(0);
    wait_for_step(101);
    job.cut_power(1);
    job.run_agents();
    job.start_resume(StartMode::kResume);
    aim_fault(Phase::kRecovery, index, [&] { job.kill_agent(1); });
    if (!job.run_agents()) expect_resume(101);
    ASSERT_EQ(std::ranges::count(job.model.get_start_steps(), 1), 1) << "operation " << index;
  }
}

TEST_F(ResumeScenario, ASpareWaitsForTheOnlyNodeInsteadOfStartingFromTheBeginning) {
  for (const bool allows_older : {false, true}) {
    for (int index = 0; index < 12; ++index) {
      SimulatedJob& job = start_job({{.node_count = 1, .spare_count = 1, .is_exit_provable = true}});
      cut_all_power();
      job.start_resume(StartMode::kResumeOrStart, {}, {.allows_older = allows_older});
      aim_fault(Phase::kRecovery, index, [&] {
        job.kill_agent(0);
        job.schedule_rerun(0, 0, 10s);
      });
      wait_for_start_count(2);
      EXPECT_THAT(job.model.get_start_steps(), ElementsAre(0, 1));
    }
  }
}

TEST_F(ResumeScenario, ASpareDoesNotStartFromTheBeginningIfTheNodeCannotWriteItsDisk) {
  SimulatedJob& job = start_job({{.node_count = 1, .spare_count = 1, .is_exit_provable = true}});
  cut_all_power();
  job.disks.set_error(0, ErrorClass::kIo);
  job.start_resume(StartMode::kResumeOrStart);
  EXPECT_FALSE(job.run_agents());
  EXPECT_THAT(job.model.get_start_steps(), ElementsAre(0));
}

TEST_F(ResumeScenario, FormerHostsDoNotReplaceADamagedCheckpointWithTheirOlderOne) {
  SimulatedJob& job = move_job_to_spares();
  for (const int host : {2, 3}) {
    storage::SimulatedDisk& disk = job.disks.get_disk(host);
    const std::string path = job.disks.list_checkpoint_paths(host).back();
    for (const std::string& name : disk.list_directory(path)) {
      if (name != storage::kCommitFileName) disk.remove_path(storage::join_path(path, name));
    }
  }
  job.start_resume(StartMode::kResume);
  expect_refusal("--allow-older-checkpoint");
}

TEST_F(ResumeScenario, AbsentSparesThatMayHaveContinuedTheJobRefuseTheResume) {
  SimulatedJob& job = move_job_to_spares();
  job.start_resume(StartMode::kResume, {2, 3});
  expect_refusal("--node-index 2,3 are absent");
  job.start_resume(StartMode::kResume, {2, 3}, {.allows_older = true});
  EXPECT_TRUE(job.run_agents());
  EXPECT_EQ(job.model.get_start_steps().back(), 101);
}

TEST_F(ResumeScenario, AbsentSparesThatCannotHaveContinuedTheJobDoNotPreventTheResume) {
  for (const int node_count : {1, 2, 8}) {
    SimulatedJob& job = start_job({{.node_count = node_count, .spare_count = 2}});
    cut_all_power();
    job.start_resume(StartMode::kResume, {node_count, node_count + 1});
    EXPECT_TRUE(job.run_agents());
    EXPECT_THAT(job.model.get_start_steps(), ElementsAre(0, 1));
  }
}

TEST_F(ResumeScenario, TheSaveOfTheOnlyNodeIsAcknowledgedOnceEachSpareKnowsOfItOrHasLeft) {
  for (const Duration cut_duration : {Duration(20s), kForever}) {
    SimulatedJob& job = start_job({.cluster = {.node_count = 1, .spare_count = 2}, .save_count = 100}, 0);
    job.cut_between({0, 1}, {2}, cut_duration);
    job.cut_between({2}, {0, 1}, cut_duration);
    run_for(19s);
    EXPECT_EQ(job.cluster.get_agent(0).acknowledged_version, 0U);
    wait_until([&] { return job.cluster.get_agent(0).acknowledged_version != 0; });
    EXPECT_EQ(job.cluster.get_agent(2).outcome.has_value(), cut_duration == kForever);
  }
}

TEST_F(ResumeScenario, TheOnlyNodeCreatesNoJobWhileNoRendezvousHostAnswers) {
  SimulatedJob& job = start_job({{.node_count = 1, .spare_count = 2}});
  job.cut_power(0);
  const int host = job.add_host();
  job.schedule_rerun(host, 0, 1s);
  EXPECT_FALSE(job.run_agents());
  EXPECT_THAT(job.model.get_start_steps(), ElementsAre(0));
  EXPECT_THAT(job.cluster.get_agent(host).outcome->text, HasSubstr("no agent answered through --rendezvous"));
}

// The job has lost all other hosts before its first image, whose nodes are therefore those of `holders`.
TEST_F(JobScenario, AnImageOfFewerNodesResumesOnAllHosts) {
  const std::vector<std::pair<int, std::set<int>>> cases{
      {5, {0, 1}}, {5, {3, 4}}, {5, {0, 3}}, {8, {1, 4, 7}}, {8, {3, 4, 5, 6, 7}}, {12, {0, 2, 5, 9, 10, 11}}};
  for (const int redundancy : {0, 1, 2}) {
    for (const auto& [node_count, holders] : cases) {
      SCOPED_TRACE(format_text("redundancy {}, holders {}", redundancy, testing::PrintToString(holders)));
      SimulatedJob& job = start_job(
          {.cluster = {.node_count = node_count, .is_exit_provable = true, .should_restart_on_survivors = true},
           .redundancy = redundancy,
           .takes_images = true},
          0);
      for (int host = 0, start_count = 0; host < node_count; ++host) {
        if (holders.contains(host)) continue;
        wait_for_start_count(++start_count);
        job.kill_agent(host);
      }
      wait_for_step(1);
      const std::int64_t step = job.model.get_confirmed_step();
      for (const int host : holders) job.cut_power(host);
      EXPECT_FALSE(job.run_to_end());
      expect_resume(step);
    }
  }
}

}  // namespace
}  // namespace libra::simulation
