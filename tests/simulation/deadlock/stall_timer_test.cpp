#include "deadlock/stall_timer.h"

#include <gtest/gtest.h>

namespace libra {
namespace {

using namespace std::chrono_literals;

class StallTimerTest : public testing::Test {
 protected:
  StallTimerTest() { timer_.add_sample(total_); }

  // Returns the stall duration after `interval_count` intervals of `duration`, each with the usage in `interval`.
  Duration run_intervals(int interval_count, const UsageSample& interval, Duration duration = 1s) {
    Duration stall_duration{};
    for (int index = 0; index < interval_count; ++index) {
      total_.time += duration;
      total_.operation_count += interval.operation_count;
      total_.cpu_time += interval.cpu_time;
      total_.polling_time += interval.polling_time;
      total_.sleep_count += interval.sleep_count;
      total_.system_time += interval.system_time;
      stall_duration = timer_.add_sample(total_);
    }
    return stall_duration;
  }

 private:
  StallTimer timer_;
  UsageSample total_;
};

TEST_F(StallTimerTest, SpinningAndSleepingAreOneStall) {
  EXPECT_EQ(run_intervals(10, {.cpu_time = 1s, .polling_time = 950ms}), 10s);
  EXPECT_EQ(run_intervals(10, {.cpu_time = 30ms, .polling_time = 2ms, .sleep_count = 1000}), 20s);
}

TEST_F(StallTimerTest, ExpensiveSleepsOfAnOverloadedKernelAreAStall) {
  EXPECT_EQ(run_intervals(20, {.cpu_time = 180ms, .polling_time = 15ms, .sleep_count = 500, .system_time = 150ms}),
            20s);
}

TEST_F(StallTimerTest, UserTimeBetweenFrequentSleepsIsComputation) {
  EXPECT_EQ(run_intervals(20, {.cpu_time = 180ms, .polling_time = 15ms, .sleep_count = 500, .system_time = 15ms}), 0s);
}

TEST_F(StallTimerTest, SystemTimeBetweenRareSleepsIsComputation) {
  EXPECT_LT(run_intervals(100, {.cpu_time = 5ms, .sleep_count = 10, .system_time = 5ms}), 10s);
}

TEST_F(StallTimerTest, EarlierPollingHidesNoComputation) {
  run_intervals(10, {.cpu_time = 1s, .polling_time = 5s});
  EXPECT_EQ(run_intervals(1, {.cpu_time = 100ms}), 0s);
}

TEST_F(StallTimerTest, ShortComputationsAddUp) {
  EXPECT_LT(run_intervals(100, {.cpu_time = 5ms, .sleep_count = 10}), 10s);
}

TEST_F(StallTimerTest, AnOperationEndsTheStall) {
  run_intervals(10, {});
  EXPECT_EQ(run_intervals(1, {.operation_count = 1}), 0s);
}

TEST_F(StallTimerTest, ASuspensionIsNoLongStall) { EXPECT_LT(run_intervals(1, {}, 60s), 10s); }

}  // namespace
}  // namespace libra
