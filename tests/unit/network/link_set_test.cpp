#include <atomic>
#include <list>
#include <thread>

#include "network_fixture.h"

namespace libra {
namespace {

using LinkSetTest = NetworkTest;

TEST_F(LinkSetTest, SimultaneousConnectionsCarryBothStreamsInOrder) {
  create_link_sets();
  EXPECT_TRUE(links_[0]->list_linked_nodes().empty());
  send_messages(0, 2000);
  send_messages(1, 2000);
  expect_delivery();
  EXPECT_EQ(links_[0]->list_linked_nodes(), std::vector{1});
  EXPECT_EQ(links_[0]->get_queued_byte_count(), 0);
}

TEST_F(LinkSetTest, EmptyAndLargestMessagesArriveAligned) {
  const std::vector<std::size_t> expected_sizes = {0, 1, kMaxMessageSize, 7, kMaxMessageSize - 1, 0};
  std::vector<std::size_t> sizes;
  const LinkSet receiver(loop_, {&listeners_[1], {}, 1, addresses_}, [&](int, ByteView message) {
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(message.data()) % 8, 0);
    sizes.push_back(message.size());
  });
  LinkSet& sender = create_link_set(0);
  for (const std::size_t size : expected_sizes) sender.send(1, Bytes(size / 2), Bytes(size - size / 2));
  sender.flush();
  ASSERT_TRUE(run_until([&] { return sender.is_acknowledged(); }));
  EXPECT_EQ(sizes, expected_sizes);
}

TEST_F(LinkSetTest, MessagesWaitForAPeerThatStartsLater) {
  create_link_set(0);
  send_messages(0, 100);
  run_for(200ms);
  EXPECT_GT(links_[0]->get_queued_byte_count(1), 0);
  create_link_set(1);
  expect_delivery();
  EXPECT_EQ(links_[0]->get_queued_byte_count(1), 0);
}

TEST_F(LinkSetTest, OneFlushIsOneWriteWithNoAcknowledgementFrame) {
  create_link_sets();
  send_messages(0, 1);
  expect_delivery();
  const LinkCounters before = links_[0]->get_counters();
  send_messages(0, 10);
  EXPECT_EQ(links_[0]->get_counters().write_call_count, before.write_call_count + 1);
  EXPECT_EQ(links_[0]->get_counters().acknowledgement_frame_count, before.acknowledgement_frame_count);
  expect_delivery();
}

TEST_F(LinkSetTest, HandlerOnAnotherThreadCanReply) {
  std::atomic<bool> is_stopped = false;
  const std::jthread echo_thread([&] {
    EventLoop loop;
    LinkSet echo(loop, {&listeners_[1], {}, 1, addresses_}, [&](int source, ByteView message) {
      echo.send(source, message);
      echo.flush();
    });
    while (!is_stopped) loop.run_once(5ms);
  });
  links_[0].emplace(loop_, LinkSetConfig{&listeners_[0], {}, 0, addresses_},
                    [&](int, ByteView message) { streams_[0].record_message(message); });
  send_messages(0, 3000);
  EXPECT_TRUE(run_until([&] { return streams_[0].is_complete(); }));
  EXPECT_EQ(streams_[0].mismatch_count, 0);
  is_stopped = true;
}

TEST_F(LinkSetTest, OtherEpochsJobsAndPlanesAreFenced) {
  const Channel channel{Plane::kData, 7, 2};
  std::list<LinkSet> other_senders;
  for (const Channel& other : {Channel{Plane::kData, 7, 1}, {Plane::kData, 8, 2}, {Plane::kStorage, 7, 2}}) {
    LinkSet& sender = other_senders.emplace_back(loop_, LinkSetConfig{&listeners_[0], other, 0, addresses_}, nullptr);
    sender.send(1, Bytes(300));
    sender.flush();
  }
  create_link_set(1, channel);
  ASSERT_TRUE(run_until([&] { return other_senders.back().get_counters().connection_count > 0; }));
  create_link_set(0, channel);
  send_messages(0, 50);
  expect_delivery();
  for (const LinkSet& sender : other_senders) EXPECT_FALSE(sender.is_acknowledged());
}

TEST_F(LinkSetTest, NewEpochReceivesNothingThatWasInFlight) {
  create_link_sets();
  send_messages(0, 1);
  expect_delivery();
  send_messages(0, 20);
  create_link_set(1, {.epoch = 1});
  run_for(300ms);
  EXPECT_EQ(streams_[0].received_count, 1);
}

TEST_F(LinkSetTest, ConnectionForAnotherNodeIsRefused) {
  create_link_set(1);
  LinkSet sender(loop_, {&listeners_[0], {}, 0, {addresses_[0], addresses_[1], addresses_[1]}}, nullptr);
  sender.send(2, Bytes(8));
  sender.flush();
  ASSERT_TRUE(run_until([&] { return sender.get_counters().connection_count >= 2; }));
  EXPECT_EQ(streams_[0].received_count, 0);
}

}  // namespace
}  // namespace libra
