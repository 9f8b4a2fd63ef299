#include "agent/stops/time_budget.h"

#include <gtest/gtest.h>

namespace libra {
namespace {

using namespace std::chrono_literals;

TEST(TimeBudget, ReservesTenMinutesUntilASaveIsMeasured) {
  EXPECT_EQ(TimeBudget(6h).compute_stop_time(), 6h - 10min);
  EXPECT_EQ(TimeBudget(4min).compute_stop_time(), 3min);
}

TEST(TimeBudget, FollowsTheLongestSaveAndArchiveCopy) {
  TimeBudget budget(6h);
  budget.record_save(20s, 0s);
  budget.record_save(5s, 0s);
  EXPECT_EQ(budget.compute_stop_time(), 6h - 2min);
  budget.record_archive_copy(10min);
  budget.record_archive_copy(1min);
  EXPECT_EQ(budget.compute_stop_time(), 6h - 32min);
  EXPECT_EQ(budget.compute_interrupt_time(), 6h - 16min);
}

TEST(TimeBudget, ReservesThePacedPartOfASaveOnce) {
  TimeBudget budget(6h);
  budget.record_save(75s, 0s, 60s);
  EXPECT_EQ(budget.compute_stop_time(), 6h - 60s - 3 * 15s - 60s);
}

TEST(TimeBudget, WaitsForTheProgramsSaveForATenthOfTheLimitAtMost) {
  TimeBudget budget(10h);
  budget.record_save(0s, 8min);
  EXPECT_EQ(budget.compute_stop_time(), 10h - 11min);
  budget.record_save(0s, 3h);
  EXPECT_EQ(budget.compute_stop_time(), 9h - 1min);
}

TEST(TimeBudget, LeavesHalfOfTheLimitToTheRanks) {
  TimeBudget budget(1h);
  budget.record_archive_copy(5h);
  EXPECT_EQ(budget.compute_stop_time(), 30min);
}

}  // namespace
}  // namespace libra
