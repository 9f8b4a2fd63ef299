#include "coastal_model/coast.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "coastal_model/diagnostics.h"
#include "single_block.h"

namespace coastal {
namespace {

class CoastTest : public testing::TestWithParam<Triple> {
 protected:
  CoastTest() { initialize_tracers(tracers_); }

  // Takes the longest time step that the rate allows, and returns it.
  double advance_step() {
    flow_.set_forcing(compute_forcing(time_s_));
    const double time_step_s = 1 / compute_max_exchange_rate(flow_, tracers_.block);
    advance_periodic_block(flow_, time_step_s, tracers_);
    time_s_ += time_step_s;
    return time_step_s;
  }

  Tracers tracers_{create_whole_block(GetParam()), 2};
  Flow flow_ = create_coastal_flow(tracers_.block);
  double time_s_ = 0;
};

TEST_P(CoastTest, ConservesTheInventoryAndCreatesNoExtremes) {
  const double inventory = compute_inventory(flow_, tracers_);
  auto bounds = std::ranges::minmax(tracers_.values);
  EXPECT_TRUE(bounds.min >= kMinConcentration && bounds.max <= kMaxConcentration);
  for (int step = 0; step < 100; ++step) {
    advance_step();
    const auto old_bounds = std::exchange(bounds, std::ranges::minmax(tracers_.values));
    ASSERT_GE(bounds.min, old_bounds.min - 1e-12) << "step " << step;
    ASSERT_LE(bounds.max, old_bounds.max + 1e-12) << "step " << step;
  }
  EXPECT_NEAR(compute_inventory(flow_, tracers_) / inventory, 1, 1e-13);
}

TEST_P(CoastTest, FlowHasNoDivergence) {
  std::ranges::fill(tracers_.values, 3.0);
  for (int step = 0; step < 50; ++step) advance_step();
  for (const double value : tracers_.values) ASSERT_NEAR(value, 3, 1e-12);
}

TEST_P(CoastTest, NoWaterFlowsThroughLand) {
  const Triple grid = GetParam();
  flow_.set_forcing(compute_forcing(1e5));
  FaceRow x_faces;
  FaceRow y_faces;
  for (int y = 0; y < grid[kY]; ++y) {
    flow_.compute_faces(kX, y, x_faces);
    flow_.compute_faces(kY, y + 1, y_faces);
    for (int x = 0; x < grid[kX]; ++x) {
      if (!is_land(grid, x, y)) continue;
      ASSERT_TRUE(x_faces.half_transport[x] == 0 && x_faces.half_transport[x + 1] == 0) << x << ", " << y;
      ASSERT_TRUE(y_faces.half_transport[x] == 0 && y_faces.half_overturning[x] == 0) << x << ", " << y;
    }
  }
}

TEST_P(CoastTest, ChecksumDependsOnTheLastBitOfEachCell) {
  const std::uint64_t checksum = compute_checksum(tracers_);
  for (std::size_t index = 0; index < tracers_.values.size(); index += tracers_.values.size() / 100 + 1) {
    const double value = std::exchange(tracers_.values[index], std::nextafter(tracers_.values[index], 0));
    EXPECT_NE(compute_checksum(tracers_), checksum) << "index " << index;
    tracers_.values[index] = value;
  }
}

INSTANTIATE_TEST_SUITE_P(Grids, CoastTest,
                         testing::Values(Triple{61, 37, 7}, Triple{1, 1, 1}, Triple{1, 9, 40}, Triple{33, 1, 2},
                                         Triple{16, 8, 1}),
                         [](const auto& info) { return format_triple(info.param); });

TEST(GridTest, BlocksTileAnUnevenGrid) {
  int next_offset = 0;
  for (int index = 0; index < 7; ++index) {
    const Block block = create_block({100, 5, 3}, {7, 1, 3}, {index, 0, 2});
    EXPECT_EQ(block.offset, (Triple{next_offset, 0, 2}));
    EXPECT_TRUE(block.size[kX] == 14 || block.size[kX] == 15);
    next_offset += block.size[kX];
  }
  EXPECT_EQ(next_offset, 100);
}

TEST(GridTest, DefaultDimsHaveTheSmallestHalosAndNoEmptyBlock) {
  EXPECT_EQ(choose_dims({8192, 4096, 200}, 4096), (Triple{64, 32, 2}));
  EXPECT_EQ(choose_dims({2, 3, 7}, 7), (Triple{1, 1, 7}));
  EXPECT_EQ(choose_dims({4, 4, 4}, 5), std::nullopt);
}

}  // namespace
}  // namespace coastal
