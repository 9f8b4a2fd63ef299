#include "network/blockage_meter.h"

#include <gtest/gtest.h>

#include <functional>

#include "network/link_set.h"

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
              meter.record_connection(0);
              return BlockageMeter::Sample{.has_segments_in_flight = index != 20};
            }),
            18s);
}

TEST(BlockageMeter, IgnoresASlowNetworkAndASlowPeer) {
  EXPECT_EQ(measure_blockage([](auto&, int index) { return BlockageMeter::Sample{index + 1U, true, true}; }), 0s);
  EXPECT_LE(measure_blockage([](auto& meter, int index) {
              meter.record_connection(0);
              return BlockageMeter::Sample{0, index % 4 == 0, true};
            }),
            BlockageMeter::kSampleInterval);
}

TEST(BlockageMeter, CountsTheDeliveryOfResentBytesAsProgress) {
  constexpr int kSamplesPerConnection = 4;
  EXPECT_LE(measure_blockage([](auto& meter, int index) {
              if (index % kSamplesPerConnection == 0) meter.record_connection(0);
              return BlockageMeter::Sample{index == 0 ? 100'000U : 1448U, true, false};
            }),
            kSamplesPerConnection * BlockageMeter::kSampleInterval);
}

TEST(BlockageMeter, IgnoresAPauseOfItsProcess) {
  BlockageMeter meter{TimePoint()};
  meter.record_sample(TimePoint(1h), {.is_connecting = true});
  EXPECT_LE(meter.get_blocked_time(), 1s);
}

TEST(BlockageMeter, ReportsOnlyThePlanesThatTheProgramNeeds) {
  const LinkSetConfig config{.on_blocked = [](int /*peer_index*/, Duration /*blocked_time*/) {}};
  for (const Plane plane : {Plane::kData, Plane::kStorage, Plane::kDirect})
    EXPECT_TRUE(config.select_plane(plane).on_blocked);
  for (const Plane plane : {Plane::kControl, Plane::kDiskCheck}) EXPECT_FALSE(config.select_plane(plane).on_blocked);
}

}  // namespace
}  // namespace libra
