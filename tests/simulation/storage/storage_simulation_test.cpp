#include <gtest/gtest.h>

#include <iostream>

#include "simulation/framework/seeds.h"
#include "simulation/storage/promise_checker.h"
#include "simulation/storage/scenario.h"

namespace libra::storage {
namespace {

constexpr std::uint64_t kDefaultSeedCount = 500;
constexpr std::uint64_t kSeedsPerLargeScenario = 5000;

std::uint64_t read_seed_count() { return simulation::read_setting("LIBRA_SIMULATION_SEED_COUNT", kDefaultSeedCount); }

TEST(StorageSimulation, KeepsThePromisesUnderRandomFaults) {
  Coverage coverage;
  simulation::run_seeds(kDefaultSeedCount, [&](std::uint64_t seed) { run_scenario({.seed = seed}, coverage); });
  for (const auto& [event, count] : coverage) std::cout << event << ": " << count << '\n';
  if (read_seed_count() < kDefaultSeedCount) return;
  for (const char* event :
       {"confirmed save", "failed save", "interrupted save", "interrupted recovery", "recovery with repair",
        "repair behind the ranks", "recovery from several lost disks", "refusal", "empty disk", "old disk",
        "corrupted disk", "disk error on a commit record", "discard", "resume on another node count"}) {
    EXPECT_GT(coverage[event], 0) << event;
  }
}

TEST(StorageSimulation, KeepsThePromisesWithUnchangedPages) {
  constexpr std::uint64_t kSeedCount = simulation::kIsSanitized ? 30 : 100;
  Coverage coverage;
  simulation::run_seeds(
      kSeedCount, [&](std::uint64_t seed) { run_scenario({.seed = seed, .has_unchanged_pages = true}, coverage); });
  for (const auto& [event, count] : coverage) std::cout << event << ": " << count << '\n';
  if (read_seed_count() < kSeedCount) return;
  for (const char* event : {"save with 0 base layers", "save with 1 base layers", "save with 4 base layers",
                            "recovery of layers", "recovery of layers with repair", "disk corrupted between saves",
                            "failed save", "interrupted save", "resume on another node count"}) {
    EXPECT_GT(coverage[event], 0) << event;
  }
}

TEST(StorageSimulation, KeepsThePromisesWithSkippedHolders) {
  constexpr std::uint64_t kSeedCount = simulation::kIsSanitized ? 16 : 48;
  Coverage coverage;
  simulation::run_seeds(kSeedCount, [&](std::uint64_t seed) {
    run_scenario({.seed = seed,
                  .node_count = 9 + static_cast<int>(seed % 13),
                  .has_unchanged_pages = seed % 8 == 0,
                  .may_skip_holders = true},
                 coverage);
  });
  if (read_seed_count() < kSeedCount) return;
  for (int count = 0; count <= 2; ++count)
    EXPECT_GT(coverage[format_text("recovery with skipped holders and {} lost disks", count)], 0) << count;
}

TEST(StorageSimulation, KeepsThePromisesWithLanes) {
  constexpr std::uint64_t kSeedCount = simulation::kIsSanitized ? 40 : 100;
  Coverage coverage;
  simulation::run_seeds(kSeedCount, [&](std::uint64_t seed) {
    run_scenario({.seed = seed,
                  .node_count = seed % 20 == 1 ? 10 : 0,
                  .has_unchanged_pages = seed % 20 == 0,
                  .may_skip_holders = true,
                  .has_lanes = true},
                 coverage);
  });
  if (read_seed_count() < kSeedCount) return;
  for (int count = 0; count <= 2; ++count)
    EXPECT_GT(coverage[format_text("recovery of lanes with {} lost disks", count)], 0) << count;
}

TEST(StorageSimulation, KeepsThePromisesOnAThousandNodes) {
  Coverage coverage;
  const std::uint64_t first_seed = simulation::read_setting("LIBRA_SIMULATION_FIRST_SEED", 1);
  for (std::uint64_t seed = first_seed; seed <= first_seed + read_seed_count() / kSeedsPerLargeScenario; ++seed) {
    ASSERT_NO_THROW(run_scenario({.seed = seed, .node_count = 1000, .attempt_count = 3}, coverage)) << "seed " << seed;
  }
  EXPECT_GT(coverage["confirmed save"], 0);
}

class SeededBugTest : public testing::TestWithParam<SeededBug> {};

TEST_P(SeededBugTest, IsDetected) {
  const auto run_all_seeds = [] {
    Coverage coverage;
    for (std::uint64_t seed = 0; seed < kDefaultSeedCount; ++seed)
      run_scenario({.seed = seed, .bug = GetParam()}, coverage);
  };
  EXPECT_THROW(run_all_seeds(), PromiseViolation);
}

INSTANTIATE_TEST_SUITE_P(StorageSimulation, SeededBugTest,
                         testing::Values(SeededBug::kNoFileSync, SeededBug::kNoDirectorySync,
                                         SeededBug::kNoAttemptRecord, SeededBug::kCommitOnFirstNodeOnly));

}  // namespace
}  // namespace libra::storage
