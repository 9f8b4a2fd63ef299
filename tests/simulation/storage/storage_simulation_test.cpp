// LIBRA_SIMULATION_SEED_COUNT sets the number of seeds, and LIBRA_SIMULATION_FIRST_SEED the first one.
#include <gtest/gtest.h>

#include <cstdlib>
#include <iostream>

#include "simulation/storage/promise_checker.h"
#include "simulation/storage/scenario.h"

namespace libra::storage {
namespace {

constexpr std::uint64_t kDefaultSeedCount = 500;

std::uint64_t read_variable(const char* name, std::uint64_t default_value) {
  const char* value = std::getenv(name);
  return value == nullptr ? default_value : std::stoull(value);
}

Coverage run_seeds(ScenarioOptions options, std::uint64_t seed_count) {
  Coverage coverage;
  const std::uint64_t first_seed = read_variable("LIBRA_SIMULATION_FIRST_SEED", 0);
  for (options.seed = first_seed; options.seed < first_seed + seed_count && !testing::Test::HasFailure();
       ++options.seed) {
    EXPECT_NO_THROW(run_scenario(options, coverage)) << "seed " << options.seed;
  }
  for (const auto& [event, count] : coverage) std::cout << event << ": " << count << '\n';
  return coverage;
}

TEST(StorageSimulation, KeepsThePromisesUnderRandomFaults) {
  const std::uint64_t seed_count = read_variable("LIBRA_SIMULATION_SEED_COUNT", kDefaultSeedCount);
  Coverage coverage = run_seeds({}, seed_count);
  if (seed_count < kDefaultSeedCount) return;
  for (const char* event : {"confirmed save", "failed save", "interrupted save", "interrupted recovery",
                            "recovery with repair", "empty disk", "old disk", "corrupted disk",
                            "disk error on a commit record", "discard", "resume on another node count"}) {
    EXPECT_GT(coverage[event], 0) << event;
  }
}

TEST(StorageSimulation, KeepsThePromisesOnAThousandNodes) {
  const std::uint64_t seed_count = 1 + read_variable("LIBRA_SIMULATION_SEED_COUNT", kDefaultSeedCount) / 5000;
  EXPECT_GT(run_seeds({.node_count = 1000, .attempt_count = 3}, seed_count)["confirmed save"], 0);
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
