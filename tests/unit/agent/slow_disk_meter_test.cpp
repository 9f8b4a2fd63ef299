#include "agent/health/slow_disk_meter.h"

#include <gtest/gtest.h>

namespace libra {
namespace {

using namespace std::chrono_literals;

constexpr Duration kInterval = 250ms;

void record_operation(SlowDiskMeter& meter, Duration duration) {
  for (Duration stall{}; stall <= duration; stall += kInterval) meter.record_sample(stall, kInterval);
}

TEST(SlowDiskMeter, AddsUpSlowOperationsUntilTheDiskRecovers) {
  SlowDiskMeter meter;
  record_operation(meter, 3s);
  EXPECT_EQ(meter.get_slow_time(), 0s);
  record_operation(meter, 250ms);
  record_operation(meter, 2s);
  EXPECT_EQ(meter.get_slow_time(), 5s);
  for (int count = 0; count < 10; ++count) record_operation(meter, 500ms);
  EXPECT_EQ(meter.get_slow_time(), 0s);
  EXPECT_LT(meter.get_peak_time(), 6s);
  EXPECT_GE(meter.get_peak_time(), 5s);
}

}  // namespace
}  // namespace libra
