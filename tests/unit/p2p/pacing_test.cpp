#include <gtest/gtest.h>

#include "unit/p2p/local_node.h"

namespace libra {
namespace {

class Pacing : public testing::Test {
 protected:
  // The first message moves the sender to a lane and gives it credit.
  Pacing() {
    start_send(SendMode::kStandard);
    expect_payload();
    node_.deliver_packets();
  }

  Ref<Request> start_send(SendMode mode) {
    return node_.get_engine(1).start_send(view_buffer(payload_), {0, 0, 0}, mode);
  }

  void expect_payload() {
    Bytes received(payload_.size());
    node_.wait(*node_.get_engine(0).start_receive(view_buffer(received), {0, 1, 0}));
    EXPECT_TRUE(received == payload_);
  }

  LocalNode node_{2, true};
  Bytes payload_ = create_payload(700'001, 1);
};

TEST_F(Pacing, WritesOneFragmentUntilTheReceiverPolls) {
  const auto send = start_send(SendMode::kOverlapped);
  EXPECT_FALSE(send->is_complete());
  EXPECT_EQ(node_.get_engine(1).get_inspector().list_peer_traffic().at(0).sent_packet_count,
            node_.get_engine(0).get_inspector().list_peer_traffic().at(0).received_packet_count + 1);
  expect_payload();
  EXPECT_TRUE(send->is_complete());
}

TEST_F(Pacing, HoldsBackASecondMessageOfOneFragment) {
  payload_.resize(40'000);
  EXPECT_TRUE(start_send(SendMode::kOverlapped)->is_complete());
  const auto second_send = start_send(SendMode::kOverlapped);
  EXPECT_FALSE(second_send->is_complete());
  expect_payload();
  expect_payload();
  EXPECT_TRUE(second_send->is_complete());
}

TEST_F(Pacing, WakesASleepingReceiver) {
  Doorbell& doorbell = node_.get_segment().get_doorbell(0);
  doorbell.missing_message_count = 6;
  doorbell.is_sleeping = 1;
  start_send(SendMode::kOverlapped);
  EXPECT_EQ(doorbell.is_sleeping, 0);
}

TEST_F(Pacing, EndsIfTheReceiverDoesNotPoll) {
  node_.get_engine(1).wait(*start_send(SendMode::kOverlapped));
  expect_payload();
  node_.deliver_packets();
  EXPECT_TRUE(start_send(SendMode::kOverlapped)->is_complete());
  expect_payload();
}

TEST_F(Pacing, ResumesSoonAfterASingleTimeout) {
  node_.get_engine(1).wait(*start_send(SendMode::kOverlapped));
  int unpaced_message_count = 0;
  do {
    expect_payload();
    node_.deliver_packets();
  } while (start_send(SendMode::kOverlapped)->is_complete() && ++unpaced_message_count < 10);
  EXPECT_EQ(unpaced_message_count, 3);
  expect_payload();
}

TEST_F(Pacing, DoesNotDelayABlockingSend) {
  EXPECT_TRUE(start_send(SendMode::kStandard)->is_complete());
  expect_payload();
}

}  // namespace
}  // namespace libra
