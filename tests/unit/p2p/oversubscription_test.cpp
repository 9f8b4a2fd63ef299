#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "transport/backoff.h"
#include "transport/node_segment.h"

namespace libra {
namespace {

bool is_oversubscribed_on_one_core(int process_count) {
  bool is_oversubscribed = false;
  std::jthread([&] {
    cpu_set_t affinity;
    CPU_ZERO(&affinity);
    CPU_SET(::sched_getcpu(), &affinity);
    ASSERT_EQ(::sched_setaffinity(0, sizeof affinity, &affinity), 0);
    NodeConfiguration configuration{Placement::create_even(process_count, 1)};
    configuration.host_process_count = process_count + 1;  // with the agent
    is_oversubscribed = NodeSegment::create(configuration).get_host_policy().waiting.is_oversubscribed;
  }).join();
  return is_oversubscribed;
}

TEST(OversubscriptionTest, IsDetectedFromTheAffinityMask) {
  EXPECT_FALSE(is_oversubscribed_on_one_core(1));
  EXPECT_TRUE(is_oversubscribed_on_one_core(2));
}

constexpr int kOverloadedRankCount = 4096;

TEST(OversubscriptionTest, WaitSpinsOnlyWithASpareCore) {
  const NodeSegment segment = NodeSegment::create({Placement::create_even(1, 1)});
  EXPECT_TRUE(Backoff(segment).try_spin());
  const NodeSegment overloaded_segment =
      NodeSegment::create({Placement::create_even(kOverloadedRankCount, 1), 0, kOverloadedRankCount + 1});
  Backoff backoff(overloaded_segment);
  EXPECT_FALSE(backoff.try_spin());
  const TimePoint start;
  EXPECT_TRUE(backoff.try_yield(start));
  EXPECT_FALSE(backoff.try_yield(start + std::chrono::milliseconds(2)));
}

TEST(OversubscriptionTest, RankWithItsOwnCoreYieldsLonger) {
  const NodeSegment segment = NodeSegment::create({Placement::create_even(1, 1), 0, 2});
  Backoff backoff(segment);
  while (backoff.try_spin()) continue;
  const TimePoint start;
  EXPECT_TRUE(backoff.try_yield(start));
  EXPECT_TRUE(backoff.try_yield(start + std::chrono::milliseconds(19)));
  EXPECT_FALSE(backoff.try_yield(start + std::chrono::milliseconds(20)));
}

TEST(OversubscriptionTest, OverloadedHostSleepsAtOnceIfThereAreOtherHosts) {
  const NodeSegment segment =
      NodeSegment::create({Placement::create_even(2 * kOverloadedRankCount, 2), 0, kOverloadedRankCount + 1});
  Backoff backoff(segment);
  EXPECT_FALSE(backoff.try_spin());
  EXPECT_FALSE(backoff.try_yield_untimed());
  EXPECT_FALSE(backoff.try_yield(TimePoint()));
}

}  // namespace
}  // namespace libra
