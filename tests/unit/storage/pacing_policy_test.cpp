#include "storage/pacing_policy.h"

#include <gtest/gtest.h>

#include "base/bytes.h"

namespace libra::storage {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleInterval = 5ms;

// Returns the pace after the last sample.
Pace record_samples(PacingPolicy& policy, bool has_idle_core, Duration duration) {
  Pace pace = Pace::kFullSpeed;
  for (; duration > Duration::zero(); duration -= kSampleInterval)
    pace = policy.record_sample(has_idle_core, kSampleInterval);
  return pace;
}

TEST(PacingPolicyTest, DurationGrowsWithTheStateUpToItsLimit) {
  EXPECT_EQ(compute_pacing_duration(16 * kMiB, 70s), 0s);
  EXPECT_EQ(compute_pacing_duration(16 * kMiB + 130'000'000, 70s), 10s);
  EXPECT_EQ(compute_pacing_duration(6600 * kMiB, 70s), 70s);
  EXPECT_EQ(compute_pacing_duration(6600 * kMiB, 0s), 0s);
}

TEST(PacingPolicyTest, UsesLongWaitsAndSkipsShortOnes) {
  PacingPolicy policy(60s);
  for (int step = 0; step < 10; ++step) {
    EXPECT_EQ(record_samples(policy, false, 2s), Pace::kPaused);
    EXPECT_EQ(record_samples(policy, true, 10ms), Pace::kPaused);
    EXPECT_EQ(record_samples(policy, true, 1s), Pace::kLimited);
    EXPECT_EQ(record_samples(policy, false, kSampleInterval), Pace::kPaused);
  }
  EXPECT_FALSE(policy.has_ended());
}

TEST(PacingPolicyTest, RunsAtFullSpeedWhileTheRanksWaitForTheSave) {
  PacingPolicy blocking_policy(60s);
  EXPECT_EQ(record_samples(blocking_policy, true, kSampleInterval), Pace::kFullSpeed);
  PacingPolicy policy(60s);
  record_samples(policy, false, 10s);
  EXPECT_EQ(record_samples(policy, true, 3s), Pace::kFullSpeed);
  EXPECT_EQ(record_samples(policy, false, kSampleInterval), Pace::kPaused);
}

TEST(PacingPolicyTest, EndsAtTheDeadline) {
  PacingPolicy policy(60s);
  record_samples(policy, true, 10s);
  EXPECT_EQ(record_samples(policy, false, 49s), Pace::kPaused);
  EXPECT_EQ(record_samples(policy, false, 1s), Pace::kFullSpeed);
  EXPECT_TRUE(policy.has_ended());
  EXPECT_EQ(policy.get_elapsed_time(), 60s);
}

TEST(PacingPolicyTest, NodeThatHasHadIdleTimeWaitsUntilTheDeadline) {
  PacingPolicy policy(60s, true);
  EXPECT_EQ(record_samples(policy, false, 59s), Pace::kPaused);
  EXPECT_EQ(record_samples(policy, false, 1s), Pace::kFullSpeed);
}

TEST(PacingPolicyTest, EndsEarlyWithoutIdleTime) {
  PacingPolicy policy(60s);
  EXPECT_EQ(record_samples(policy, false, 19s), Pace::kPaused);
  EXPECT_EQ(record_samples(policy, false, 2s), Pace::kFullSpeed);
  record_samples(policy, true, 10s);
  EXPECT_EQ(record_samples(policy, false, kSampleInterval), Pace::kFullSpeed);
}

}  // namespace
}  // namespace libra::storage
