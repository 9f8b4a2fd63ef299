#include <gtest/gtest.h>

#include "p2p/send_buffer.h"
#include "transport/port.h"
#include "unit/p2p/local_node.h"

namespace libra {
namespace {

TEST(FlowControl, StopsCompletingSendsAndResumesInOrder) {
  LocalNode node(2);
  std::vector<Bytes> payloads;
  std::vector<Ref<Request>> sends;
  for (int index = 0; index < 2000; ++index) {
    payloads.push_back(create_payload(8000, index));
    sends.push_back(node.get_engine(1).start_send(view_buffer(payloads.back()), {0, 0, 0}, SendMode::kStandard));
    node.deliver_packets();
  }
  const auto completed_count = std::ranges::count_if(sends, [](const auto& send) { return send->is_complete(); });
  EXPECT_GT(completed_count, 100);
  EXPECT_LE(completed_count * 8000, 8 * kMiB);
  for (const Bytes& expected : payloads) {
    Bytes received(8000);
    node.wait(*node.get_engine(0).start_receive(view_buffer(received), {0, kAnySource, kAnyTag}));
    ASSERT_TRUE(received == expected);
  }
}

TEST(FlowControl, DeliversALaterMessageWhileCreditIsExhausted) {
  LocalNode node(2);
  Bytes payload(60'000);
  for (int index = 0; index < 500; ++index) {
    node.get_engine(1).start_send(view_buffer(payload), {0, 0, 1}, SendMode::kStandard);
  }
  Bytes last = create_payload(100, 1);
  node.get_engine(1).start_send(view_buffer(last), {0, 0, 2}, SendMode::kStandard);
  Bytes received(100);
  node.wait(*node.get_engine(0).start_receive(view_buffer(received), {0, 1, 2}));
  EXPECT_TRUE(received == last);
}

TEST(FlowControl, ReturnsTheCreditOfASmallExchangeWithoutPackets) {
  LocalNode node(256);
  Bytes payload(2 * kKiB);
  const auto exchange_messages = [&] {
    for (const int rank : {0, 1}) {
      node.get_engine(rank).start_send(view_buffer(payload), {0, 1 - rank, 0}, SendMode::kStandard);
      node.wait(*node.get_engine(1 - rank).start_receive(view_buffer(payload), {0, rank, 0}));
    }
    return node.get_engine(0).get_inspector().list_peer_traffic().front().sent_packet_count;
  };
  const std::uint32_t first_packet_count = exchange_messages();
  for (std::uint32_t step = 1; step <= 10; ++step) EXPECT_EQ(exchange_messages(), first_packet_count + step);
}

TEST(SendBuffer, TakesMessagesUpToItsLimit) {
  for (const std::int64_t byte_count : {kSendBufferLimit, kSendBufferLimit + 1}) {
    LocalNode node(2);
    Bytes payload(byte_count);
    const auto send = node.get_engine(1).start_send(view_buffer(payload), {0, 0, 0}, SendMode::kBuffered);
    EXPECT_EQ(send->is_complete(), byte_count == kSendBufferLimit);
  }
}

TEST(SynchronousSend, CompletesOnlyAfterTheMatch) {
  LocalNode node(2);
  Bytes payload(4);
  const auto send = node.get_engine(1).start_send(view_buffer(payload), {0, 0, 0}, SendMode::kSynchronous);
  node.deliver_packets();
  EXPECT_FALSE(send->is_complete());
  node.wait(*node.get_engine(0).start_receive(view_buffer(payload), {0, 1, 0}));
  node.deliver_packets();
  EXPECT_TRUE(send->is_complete());
}

TEST(SendToSelf, CopiesAtTheMatchAndWithinTheReceiveBuffer) {
  LocalNode node(1);
  Engine& engine = node.get_engine(0);
  Bytes payload = create_payload(200'000, 1);
  const auto send = engine.start_send(view_buffer(payload), {0, 0, 0}, SendMode::kOverlapped);
  node.deliver_packets();
  EXPECT_FALSE(send->is_complete());
  Bytes received(payload.size());
  const auto receive = engine.start_receive(TypedBuffer::from_bytes(received.data(), 150'000), {0, 0, 0});
  EXPECT_TRUE(receive->is_complete() && receive->get_completion().error.has_value());
  node.wait(*send);
  std::fill(payload.begin() + 150'000, payload.end(), std::byte{0});
  EXPECT_TRUE(received == payload);
}

TEST(SendToSelf, CompletesFromTheSendBufferWithoutAReceive) {
  LocalNode node(1);
  Engine& engine = node.get_engine(0);
  Bytes payload = create_payload(200'000, 1);
  engine.wait(*engine.start_send(view_buffer(payload), {0, 0, 0}, SendMode::kOverlapped));
  std::ranges::fill(payload, std::byte{0});
  node.wait(*engine.start_receive(view_buffer(payload), {0, 0, 0}));
  EXPECT_TRUE(payload == create_payload(200'000, 1));
}

TEST(Doorbell, WakesOnlyForTheLastAwaitedEagerMessage) {
  LocalNode node(2, true);
  Doorbell& doorbell = node.get_segment().get_doorbell(0);
  doorbell.missing_message_count = 2;
  doorbell.is_sleeping = 1;
  Bytes payload(100'000);
  node.get_engine(1).start_send(view_buffer(payload), {0, 0, 0}, SendMode::kStandard);
  EXPECT_EQ(doorbell.is_sleeping, 1);
  node.get_engine(1).start_send(view_buffer(payload), {0, 0, 0}, SendMode::kStandard);
  EXPECT_EQ(doorbell.is_sleeping, 0);
}

TEST(Doorbell, WakesForAPacketThatHidesALaterOne) {
  LocalNode node(3, true);
  Port receiver(node.get_segment(), 0);
  Port first_sender(node.get_segment(), 1);
  Port second_sender(node.get_segment(), 2);
  const PacketHeader header{.kind = PacketKind::kEager, .is_last_range = true};
  first_sender.try_send(0, header, 8, [&](MutableByteView) {
    second_sender.try_send(0, header, 0, [](MutableByteView) {});
    receiver.announce_sleep(2);
    EXPECT_FALSE(receiver.poll([](Packet&) {}));
  });
  EXPECT_EQ(node.get_segment().get_doorbell(0).is_sleeping, 0);
}

TEST(Failure, LeavesTheBufferOfAPendingReceiveUntouched) {
  LocalNode node(2);
  Bytes received(8);
  Bytes payload = create_payload(8, 1);
  const auto receive = node.get_engine(0).start_receive(view_buffer(received), {0, 1, 0});
  node.get_engine(1).start_send(view_buffer(payload), {0, 0, 0}, SendMode::kStandard);
  node.get_segment().publish_failure({ErrorClass::kProcessAborted, "rank 1 failed"}, {1});
  EXPECT_THROW(node.get_engine(0).wait(*receive), Error);
  EXPECT_THROW(node.get_engine(0).poll(), Error);
  EXPECT_TRUE(received == Bytes(8));
}

}  // namespace
}  // namespace libra
