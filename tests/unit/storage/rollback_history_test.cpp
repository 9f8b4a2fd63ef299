#include "storage/recovery_plan.h"
#include "support/error_matcher.h"

namespace libra::storage {
namespace {

// Only the archive has recorded the rollback of generation 3. The later jobs did not read it.
TEST(RollbackHistory, ALaterDecisionCancelsAnInterruptedRollback) {
  const Version first_version = compose_version(1, 1);
  const Version second_version = compose_version(2, 1);
  const Version third_version = compose_version(4, 1);
  AttemptRecord rollback{1, 3, 30, {first_version, compose_version(3, 0)}};
  rollback.rollbacks.add_range(rollback.void_range);
  Inventory archive;
  archive.series[1].add_attempt(rollback);
  Inventory inventory;
  inventory.series[1].add_attempt({1, 5, 50, {third_version, compose_version(5, 0)}});
  for (const Version version : {second_version, third_version}) inventory.series[1].add_commit({1, version});
  merge(inventory, archive);
  EXPECT_EQ(inventory.series[1].list_valid_versions(), (std::vector{third_version, second_version}));
}

TEST(RollbackHistory, ALaterSaveWithALowerVersionIsAnotherBranch) {
  ScanResult scan{.modes = {StartMode::kResume}};
  scan.inventory.series[1].add_commit(
      {.series = 1, .version = compose_version(2, 8), .job_id = 20, .unix_time_s = 200});
  scan.archive.series[1].add_commit({.series = 1, .version = compose_version(4, 1), .job_id = 40, .unix_time_s = 100});
  scan.archive.series[1].seals.emplace(compose_version(4, 1), 4);
  const NodeOptions options{"D", StartMode::kResume, 50, 1, 0, Placement::create_even(1, 1)};
  EXPECT_THAT([&] { create_recovery_plan(scan, options); }, throws_error(ErrorClass::kIo, "different jobs"));
}

TEST(RollbackHistory, ARollbackWithASlowClockIsLaterThanTheRecordsThatItHasRead) {
  RecoveryPlan plan{.attempt = {1, 2, 20}, .unix_time_ns = 1, .rollback = {.step = 0}};
  plan.series.add_attempt({.series = 1, .generation = 1, .job_id = 10, .decision_time_ns = 100});
  const CommitRecord given_up{.series = 1, .version = compose_version(1, 2), .job_id = 10, .unix_time_s = 200};
  plan.series.add_commit({.series = 1, .version = compose_version(1, 1), .job_id = 10});
  plan.series.add_commit(given_up);
  plan.select_version(compose_version(1, 1));
  plan.series.add_attempt(plan.create_decision());
  EXPECT_TRUE(plan.series.is_void(given_up.version));
  EXPECT_FALSE(plan.series.has_continued_after_rollback(given_up));
}

}  // namespace
}  // namespace libra::storage
