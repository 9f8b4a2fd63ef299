#include "agent/routing/link_activity.h"

#include <gtest/gtest.h>

#include "agent/routing/recent_blockages.h"

namespace libra {
namespace {

TEST(LinkActivityTest, OnlyUnusedLinksWithoutDirectLinksBecomeIdle) {
  LinkActivity activity(3);
  activity.record_direct_link(2);
  for (std::uint32_t period = 0; period <= LinkActivity::kIdlePeriodCount; ++period) {
    EXPECT_FALSE(activity.is_idle(0));
    activity.record_use(1);
    activity.start_next_period();
  }
  EXPECT_TRUE(activity.is_idle(0));
  EXPECT_FALSE(activity.is_idle(1));
  EXPECT_FALSE(activity.is_idle(2));
  EXPECT_EQ(activity.list_nodes_with_direct_links(), std::vector{2});

  activity.record_use(0);
  EXPECT_FALSE(activity.is_idle(0));
}

TEST(RecentBlockagesTest, ListsANodeUntilItsLatestBlockageExpires) {
  RecentBlockages blockages(3);
  const TimePoint start = Clock::now();
  EXPECT_TRUE(blockages.list_nodes(start).empty());
  blockages.record_blockage(0, start);
  blockages.record_blockage(2, start);
  blockages.record_blockage(2, start + std::chrono::seconds(1));
  EXPECT_EQ(blockages.list_nodes(start), (std::vector{0, 2}));
  EXPECT_EQ(blockages.list_nodes(start + RecentBlockages::kLifetime), std::vector{2});
}

}  // namespace
}  // namespace libra
