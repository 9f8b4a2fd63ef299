// What a receiver of many senders spends on waking them and on mapping their mailboxes.
#include <gtest/gtest.h>

#include <deque>

#include "transport/port.h"

namespace libra {
namespace {

constexpr int kSenderCount = 9;

bool send_packet(Port& port, int endpoint, PacketKind kind) {
  return port.try_send(endpoint, {.kind = kind}, 0, [](MutableByteView) {});
}

// Endpoint 0 receives, and the others sleep until its mailbox has space.
class IncastTest : public testing::Test {
 protected:
  IncastTest() {
    for (int endpoint = 0; endpoint <= kSenderCount; ++endpoint) ports.emplace_back(segment, endpoint);
    send_packet(ports[1], 0, PacketKind::kEager);
    for (int endpoint = 1; endpoint <= kSenderCount; ++endpoint) {
      ports[endpoint].request_space_notification(0);
      ports[endpoint].announce_sleep();
    }
  }

  void poll_receiver() {
    ports[0].poll([](Packet&) {});
  }

  int count_sleepers() const {
    int count = 0;
    for (int endpoint = 1; endpoint <= kSenderCount; ++endpoint)
      count += segment.get_doorbell(endpoint).is_sleeping != 0;
    return count;
  }

  const NodeSegment segment = NodeSegment::create({Placement::create_even(1 + kSenderCount, 1)});
  std::deque<Port> ports;
};

TEST_F(IncastTest, PollsWakeTheWaitersAFewAtATime) {
  poll_receiver();
  EXPECT_GT(count_sleepers(), kSenderCount / 2);
  EXPECT_LT(count_sleepers(), kSenderCount);
  for (int index = 0; index < kSenderCount; ++index) poll_receiver();
  EXPECT_EQ(count_sleepers(), 0);
}

TEST_F(IncastTest, ReceiverWakesAllWaitersBeforeItSleeps) {
  poll_receiver();
  ports[0].announce_sleep();
  EXPECT_EQ(count_sleepers(), 0);
}

TEST_F(IncastTest, OnlyMessagesClaimALane) {
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(send_packet(ports[0], 1, PacketKind::kCredit));
    ASSERT_TRUE(send_packet(ports[0], 2, PacketKind::kEager));
  }
  EXPECT_EQ(segment.get_mailbox(1).claimed_lane_count, 0);
  EXPECT_EQ(segment.get_mailbox(2).claimed_lane_count, 1);
}

}  // namespace
}  // namespace libra
