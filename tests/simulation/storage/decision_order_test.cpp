#include <gtest/gtest.h>

#include "simulation/storage/attempt_driver.h"
#include "simulation/storage/simulated_disk.h"

namespace libra::storage {
namespace {

// Otherwise a decision can outlive the only durable commit record of an unconfirmed save, which then counts as lost.
TEST(DecisionOrder, NoNodeDecidesBeforeAllHaveTheCommitRecord) {
  constexpr int kNodeCount = 3;
  int commit_count = 0;
  int attempt_record_count = 0;
  std::optional<int> commit_count_at_decision;
  SimulatedDisk disk{[&](DiskOperation operation, const std::string& path) {
    if (operation != DiskOperation::kRename) return true;
    if (path.ends_with(kCommitFileName)) ++commit_count;
    // Each node's first record only takes the generation.
    if (path.ends_with(kAttemptFileName) && ++attempt_record_count == kNodeCount + 1)
      commit_count_at_decision = commit_count;
    return true;
  }};
  NodeOptions options{"/local", StartMode::kFresh, 7, 1, 0, Placement::create_even(kNodeCount, kNodeCount)};
  disk.create_directory(options.directory);
  Random random(1);
  AttemptDriver(random, disk, options, 1, 1).run_all_events();

  options.mode = StartMode::kResume;
  ++options.job_id;
  commit_count = attempt_record_count = 0;
  commit_count_at_decision.reset();
  AttemptDriver resume(random, disk, options, 2, 0);
  resume.run_all_events();
  EXPECT_EQ(resume.get_resumed_step(), 1);
  EXPECT_EQ(commit_count_at_decision, kNodeCount);
}

}  // namespace
}  // namespace libra::storage
