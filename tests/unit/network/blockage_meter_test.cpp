#include "network/blockage_meter.h"

#include <gtest/gtest.h>

#include <functional>

namespace libra {
namespace {

using namespace std::chrono_literals;

// Returns the result of 40 samples.
Duration measure_blockage(const std::function<BlockageMeter::Sample(BlockageMeter&, int index)>& create_sample) {
  BlockageMeter meter{TimePoint()};
  for (int index = 0; index < 40; ++index)
    meter.record_sample(meter.get_next_sample_time(), create_sample(meter, index));
  return meter.get_blocked_time();
}

TEST(BlockageMeter, CountsTimeWithoutAConnectionOrWithLostSegments) {
  EXPECT_EQ(measure_blockage([](auto&, int) { return BlockageMeter::Sample{.is_connecting = true}; }), 20s);
  EXPECT_GE(measure_blockage([](auto& meter, int index) {
              meter.record_connection();
              return BlockageMeter::Sample{.has_segments_in_flight = index != 20};
            }),
            18s);
}

TEST(BlockageMeter, IgnoresASlowNetworkAndASlowPeer) {
  EXPECT_EQ(measure_blockage([](auto&, int index) { return BlockageMeter::Sample{index + 1U, true, true}; }), 0s);
  EXPECT_LE(measure_blockage([](auto& meter, int index) {
              meter.record_connection();
              return BlockageMeter::Sample{0, index % 4 == 0, true};
            }),
            BlockageMeter::kSampleInterval);
}

TEST(BlockageMeter, IgnoresAPauseOfItsProcess) {
  BlockageMeter meter{TimePoint()};
  meter.record_sample(TimePoint(1h), {.is_connecting = true});
  EXPECT_LE(meter.get_blocked_time(), 1s);
}

}  // namespace
}  // namespace libra
