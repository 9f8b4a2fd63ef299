#include "storage/recovery_plan.h"

#include "support/error_matcher.h"

namespace libra::storage {
namespace {

constexpr std::uint64_t kJobId = 100;
constexpr SeriesId kOldSeries = 1;
constexpr SeriesId kOtherSeries = 2;

class RecoveryPlanTest : public testing::Test {
 protected:
  SeriesInventory& add_commit(SeriesId id, Generation generation, std::uint32_t sequence) {
    SeriesInventory& series = scan.inventory.series[id];
    series.add_attempt({.series = id, .generation = generation, .job_id = id, .may_have_confirmed = true});
    series.add_commit({id, compose_version(generation, sequence), id, sequence});
    return series;
  }

  RecoveryPlan create_plan(StartMode mode) {
    scan.modes.insert(mode);
    return create_recovery_plan(scan, {"D", mode, kJobId, 1, 0, Placement::create_even(4, 2)});
  }

  void expect_refusal(StartMode mode, const std::string& text, ErrorClass error_class = ErrorClass::kIo) {
    EXPECT_THAT([&] { create_plan(mode); }, throws_error(error_class, text));
  }

  ScanResult scan;
};

TEST_F(RecoveryPlanTest, ResumesFromTheHighestCommitAndKeepsTwo) {
  for (const std::uint32_t sequence : {7, 8, 9}) add_commit(kOldSeries, 1, sequence);
  add_commit(kOldSeries, 2, 1);
  const RecoveryPlan plan = create_plan(StartMode::kResume);
  EXPECT_EQ(plan.checkpoint->version, compose_version(2, 1));
  EXPECT_EQ(plan.list_kept_versions(), (std::set{compose_version(1, 9), compose_version(2, 1)}));
  EXPECT_EQ(plan.attempt.generation, 3U);
}

TEST_F(RecoveryPlanTest, RepeatedSavesOfOneStepDoNotEvictTheStepBefore) {
  add_commit(kOldSeries, 1, 1);
  for (const Generation generation : {1, 2, 3}) add_commit(kOldSeries, generation, 2);
  EXPECT_EQ(create_plan(StartMode::kResume).list_kept_versions(),
            (std::set{compose_version(1, 1), compose_version(3, 2)}));
}

TEST_F(RecoveryPlanTest, TakesTheHighestRevisionOfACheckpoint) {
  SeriesInventory& series = add_commit(kOldSeries, 1, 4);
  CommitRecord record = series.commits.begin()->second;
  for (const Generation revision : {3, 2}) {
    record.revision = revision;
    series.add_commit(record);
  }
  EXPECT_EQ(create_plan(StartMode::kResume).checkpoint->revision, 3U);
}

TEST_F(RecoveryPlanTest, ResumeOrStartStartsAfterAnInterruptedFirstSave) {
  SeriesInventory& series = scan.inventory.series[kOldSeries];
  series.uncommitted_versions.insert(compose_version(1, 1));
  series.add_attempt({kOldSeries, 1, kOldSeries});
  EXPECT_EQ(create_plan(StartMode::kResumeOrStart).attempt.series, kJobId);
  series.add_attempt({.series = kOldSeries, .generation = 1, .job_id = kOldSeries, .may_have_confirmed = true});
  expect_refusal(StartMode::kResumeOrStart, "incomplete checkpoint");
}

TEST_F(RecoveryPlanTest, IgnoresASaveThatASealShowsUnconfirmed) {
  SeriesInventory& archived = scan.archive.series[kOldSeries];
  archived = add_commit(kOldSeries, 1, 4);
  add_commit(kOldSeries, 1, 5);
  EXPECT_EQ(create_plan(StartMode::kResume).checkpoint->step, 5);
  archived.seals.emplace(compose_version(1, 4), 1);
  EXPECT_EQ(create_plan(StartMode::kResume).checkpoint->step, 4);
}

TEST_F(RecoveryPlanTest, TakesOnlyAConfirmedSaveAboveASealForABranch) {
  SeriesInventory& archived = scan.archive.series[kOldSeries];
  archived = add_commit(kOldSeries, 1, 4);
  archived.seals.emplace(compose_version(1, 4), 1);
  SeriesInventory& local = add_commit(kOldSeries, 1, 5);
  add_resume_evidence(scan, {.job_id = kJobId, .resume_evidence = {kOldSeries, {compose_version(1, 5)}}});
  EXPECT_EQ(create_plan(StartMode::kResume).checkpoint->step, 4);
  archived.add_commit({.series = kOldSeries,
                       .version = compose_version(2, 1),
                       .job_id = kJobId + 1,
                       .step = 6,
                       .ancestors = {{compose_version(1, 4), kOldSeries}}});
  archived.max_generation = 2;
  archived.seals = {{compose_version(2, 1), 2}};
  EXPECT_EQ(create_plan(StartMode::kResume).checkpoint->step, 6);
  local.last_marked_version = compose_version(1, 5);
  expect_refusal(StartMode::kResume, "different jobs");
}

TEST_F(RecoveryPlanTest, IgnoresAVoidCommit) {
  add_commit(kOldSeries, 1, 4);
  add_commit(kOldSeries, 1, 5).add_attempt({kOldSeries, 2, kOldSeries, {compose_version(1, 4), compose_version(2, 0)}});
  EXPECT_EQ(create_plan(StartMode::kResume).checkpoint->step, 4);
}

TEST_F(RecoveryPlanTest, SkipsADamagedCommitOnlyIfItWasNeverConfirmed) {
  SeriesInventory& series = add_commit(kOldSeries, 1, 4);
  series.damaged_commits[compose_version(1, 5)] = "FILE is damaged";
  expect_refusal(StartMode::kResume, "FILE is damaged");
  series.uncommitted_versions.insert(compose_version(1, 5));
  EXPECT_EQ(create_plan(StartMode::kResume).checkpoint->step, 4);
}

TEST_F(RecoveryPlanTest, ResumeOrStartStartsOnlyIfNoSaveCanHaveBeenConfirmed) {
  SeriesInventory& series = scan.inventory.series[kOldSeries];
  series.uncommitted_versions.insert(compose_version(1, 1));
  expect_refusal(StartMode::kResumeOrStart, "incomplete checkpoint");
  series.void_range = {0, compose_version(2, 0)};
  EXPECT_EQ(create_plan(StartMode::kResumeOrStart).attempt.series, kJobId);
  series.uncommitted_versions.clear();
  series.void_range.base = compose_version(1, 1);
  expect_refusal(StartMode::kResumeOrStart, "incomplete checkpoint");
}

TEST_F(RecoveryPlanTest, RefusesACheckpointBelowTheConfirmedOne) {
  add_commit(kJobId, 1, 4);
  scan.confirmed_version = compose_version(1, 5);
  expect_refusal(StartMode::kFresh, "ranks 0-3 are missing");
}

TEST_F(RecoveryPlanTest, ARestartNeitherUsesNorDeletesAnotherJob) {
  add_commit(kJobId, 1, 4);
  add_commit(kOtherSeries, 9, 9);
  const RecoveryPlan plan = create_plan(StartMode::kDiscard);
  EXPECT_EQ(plan.checkpoint->step, 4);
  EXPECT_TRUE(plan.obsolete_series.empty());
  EXPECT_TRUE(plan.attempt.pending_discards.empty());
}

TEST_F(RecoveryPlanTest, ADiscardedSeriesIsNoConflict) {
  add_commit(kOldSeries, 1, 4);
  SeriesInventory& series = add_commit(kOtherSeries, 1, 2);
  expect_refusal(StartMode::kResume, "conflicting job ids");
  series.discarded_series.insert(kOldSeries);
  const RecoveryPlan plan = create_plan(StartMode::kResume);
  EXPECT_EQ(plan.attempt.series, kOtherSeries);
  EXPECT_EQ(plan.obsolete_series, std::set{kOldSeries});
}

TEST_F(RecoveryPlanTest, RefusesTwoRecordsOfOneVersion) {
  add_commit(kOldSeries, 2, 1).add_commit({kOldSeries, compose_version(2, 1), 55});
  expect_refusal(StartMode::kResume, "conflicting job ids");
}

TEST_F(RecoveryPlanTest, RefusesDifferentModesInANewJob) {
  scan.modes.insert(StartMode::kResume);
  expect_refusal(StartMode::kDiscard, "differ in --resume, --resume-or-start or --discard-checkpoints",
                 ErrorClass::kArgument);
}

TEST(InterruptedSave, IsNotEvictedIfAnAbsentNodeMayHaveCommittedIt) {
  RecoveryPlan plan;
  plan.series.max_generation = 1;
  plan.series.add_commit({.series = 1, .version = compose_version(1, 1), .unix_time_s = 1});
  plan.series.uncommitted_versions = {compose_version(1, 2)};
  plan.select_version(compose_version(1, 1));
  EXPECT_EQ(plan.list_interrupted_save_versions(true), plan.series.uncommitted_versions);
  EXPECT_TRUE(plan.list_interrupted_save_versions(false).empty());
  plan.series.max_generation = 2;  // That attempt may have copied the absent node's shards.
  EXPECT_TRUE(plan.list_interrupted_save_versions(true).empty());
}

}  // namespace
}  // namespace libra::storage
