#include "agent/monitoring/rank_sampler.h"

#include <gtest/gtest.h>

namespace libra {
namespace {

using namespace std::chrono_literals;

TEST(RankSampler, OnlyARankThatDoesLittleButTestCountsAsWaiting) {
  const HostSegments segments({Placement::create_even(2, 1)});
  RankSampler sampler(segments);
  segments.get_rank_status(0).failed_test_count += 500'000;
  segments.get_rank_status(1).failed_test_count += 1000;
  const std::span<const RankSample> samples = sampler.sample_ranks(100ms);
  EXPECT_TRUE(samples[0].is_waiting);
  EXPECT_FALSE(samples[1].is_waiting);
  EXPECT_FALSE(sampler.sample_ranks(100ms)[0].is_waiting);
}

}  // namespace
}  // namespace libra
