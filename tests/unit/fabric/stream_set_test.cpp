// Two real links over socket pairs, with a simulated fabric as their bypass.
#include "fabric/stream_set.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include "fabric/packet_stream.h"
#include "unit/fabric/fake_endpoint.h"

namespace libra::fabric {
namespace {

using Fault = FakeFabric::Fault;

constexpr Duration kTimeout = std::chrono::seconds(60);
constexpr std::byte kAnnouncementMark{1};
constexpr std::byte kMessageMark{2};

Bytes create_message(std::size_t index) {
  constexpr std::size_t kSizes[] = {9, 100, 1, 70'000, 5000, 16, 20'000};
  Bytes message(kSizes[index % std::size(kSizes)]);
  for (std::size_t offset = 0; offset < message.size(); ++offset) message[offset] = std::byte(index + offset / 3);
  return message;
}

// One rank, whose only peer has the index 0.
struct End {
  explicit End(LinkContext::ConnectorFactory create_connector)
      : context{loop, std::move(create_connector), [this](int, ByteView message) { handle_message(message); }} {
    context.create_bypass = std::bind_front(&StreamSet::create_bypass, &streams);
  }

  void send_bytes(std::byte mark, ByteView bytes) {
    const MutableByteView message = link.append_message(1 + bytes.size());
    message[0] = mark;
    std::ranges::copy(bytes, message.begin() + 1);
    link.flush();
  }

  void handle_message(ByteView message) {
    if (message[0] == kAnnouncementMark) return streams.handle_announcement(0, message.subspan(1));
    EXPECT_TRUE(std::ranges::equal(message.subspan(1), create_message(received_count))) << received_count;
    ++received_count;
  }

  void poll() {
    streams.poll();
    loop.run_once(Duration::zero());
  }

  EventLoop loop;
  std::size_t sent_count = 0;
  std::size_t received_count = 0;
  std::size_t fabric_byte_count = 0;
  std::vector<std::string> errors;
  StreamSet streams{loop,
                    {[this](int, ByteView announcement) { send_bytes(kAnnouncementMark, announcement); },
                     [this](const std::string& text) { errors.push_back(text); },
                     [this](std::size_t byte_count) { fabric_byte_count += byte_count; }, [] {}}};
  LinkContext context;
  Link link{context, 0};
};

class StreamSetTest : public testing::Test {
 protected:
  StreamSetTest() {
    for (End* end : {&first_, &second_}) end->streams.attach_endpoint(std::make_unique<FakeEndpoint>(fabric_));
  }

  LinkContext::ConnectorFactory create_connector_factory() {
    return [this](int, std::uint64_t) {
      needs_connection_ = true;
      return std::make_shared<int>();
    };
  }

  void connect_ends() {
    std::array<int, 2> sockets{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
    SessionKeys keys;
    for (FrameKey* key : {&keys.send, &keys.receive}) {
      for (auto& byte : key->secret) byte = static_cast<Digest::value_type>(fabric_.random());
    }
    const ConnectionIdentity identity{.generation = ++connection_count_};
    first_.link.adopt_connection({FileDescriptor(sockets[0]), identity, keys});
    second_.link.adopt_connection({FileDescriptor(sockets[1]), identity, {keys.receive, keys.send}});
    needs_connection_ = false;
  }

  void poll_until(const std::function<bool()>& condition) {
    for (const TimePoint deadline = Clock::now() + kTimeout; !condition();) {
      if (Clock::now() > deadline) throw std::runtime_error("the condition has timed out");
      if (needs_connection_) connect_ends();
      first_.poll();
      second_.poll();
    }
  }

  static void send_messages(End& end, int count) {
    for (int index = 0; index < count; ++index) end.send_bytes(kMessageMark, create_message(end.sent_count++));
  }

  void wait_for_delivery() {
    poll_until(
        [this] { return first_.received_count == second_.sent_count && second_.received_count == first_.sent_count; });
  }

  void exchange_messages(int count) {
    send_messages(first_, count);
    send_messages(second_, count);
    wait_for_delivery();
  }

  // The messages keep bytes in the sockets while the streams leave them.
  void wait_for_fabric() {
    while (!first_.streams.has_all_traffic() || !second_.streams.has_all_traffic()) {
      ASSERT_LT(Clock::now(), start_time_ + kTimeout);
      exchange_messages(10);
    }
  }

  const TimePoint start_time_ = Clock::now();
  FakeFabric fabric_;
  bool needs_connection_ = false;
  std::uint64_t connection_count_ = 0;
  End first_{create_connector_factory()};
  End second_{create_connector_factory()};
};

TEST_F(StreamSetTest, MessagesStayInOrderOnAFabricThatReordersAndBlocks) {
  wait_for_fabric();
  const std::uint64_t write_count = first_.context.counters.write_call_count;
  exchange_messages(700);
  EXPECT_GT(first_.fabric_byte_count, 9'000'000);
  EXPECT_EQ(first_.context.counters.write_call_count, write_count);
}

TEST_F(StreamSetTest, PacketsForAReceiverThatDoesNotPollAreBounded) {
  wait_for_fabric();
  send_messages(first_, 700);
  for (int index = 0; index < 1000; ++index) first_.poll();
  const auto has_payload = [](const Bytes& packet) { return packet.size() > sizeof(PacketHeader); };
  const auto packet_count = static_cast<std::uint64_t>(std::ranges::count_if(fabric_.queues[2], has_payload));
  EXPECT_THAT(packet_count, testing::AllOf(testing::Gt(0), testing::Le(PacketStream::kWindowSize)));
  wait_for_delivery();
}

TEST_F(StreamSetTest, PacketsOfEarlierConnectionsAndOfStrangersHaveNoEffect) {
  wait_for_fabric();
  exchange_messages(100);
  std::vector<Bytes> foreign_packets = fabric_.history;
  for (const std::size_t size : {0, 1, 39, 40, 41, 5000}) foreign_packets.emplace_back(size, std::byte(size));
  first_.link.reset_connection();
  wait_for_fabric();
  for (int index = 0; index < 10; ++index) {
    for (auto& [address, queue] : fabric_.queues)
      queue.insert(queue.end(), foreign_packets.begin(), foreign_packets.end());
    exchange_messages(10);
  }
  EXPECT_EQ(first_.context.counters.corrupted_frame_count + second_.context.counters.corrupted_frame_count, 0);
  EXPECT_TRUE(first_.streams.has_all_traffic());
}

TEST_F(StreamSetTest, OneEndReplacesItsEndpointWithPacketsInFlight) {
  for (End* end : {&first_, &second_, &first_}) {
    wait_for_fabric();
    send_messages(first_, 50);
    send_messages(second_, 50);
    end->streams.detach_endpoint();
    exchange_messages(20);
    EXPECT_FALSE(end->streams.has_all_traffic());
    end->streams.attach_endpoint(std::make_unique<FakeEndpoint>(fabric_));
  }
  wait_for_fabric();
}

TEST_F(StreamSetTest, LinkStaysOnItsSocketWithoutAPath) {
  fabric_.select_fault = [](ByteView) { return Fault::kLoss; };
  exchange_messages(100);
  poll_until([this] { return fabric_.history.size() > 10; });
  exchange_messages(100);
  EXPECT_EQ(first_.fabric_byte_count + second_.fabric_byte_count, 0);
}

TEST_F(StreamSetTest, LinkStaysOnItsSocketIfTheProvidersDiffer) {
  second_.streams.detach_endpoint();
  second_.streams.attach_endpoint(std::make_unique<FakeEndpoint>(fabric_, "other"));
  exchange_messages(100);
  poll_until([this] { return !first_.errors.empty(); });
  EXPECT_EQ(first_.errors.front(), "rank 0 uses the provider other");
  EXPECT_TRUE(fabric_.history.empty());
}

TEST_F(StreamSetTest, FabricThatLosesLargePacketsIsTriedAtGrowingIntervals) {
  fabric_.select_fault = [](ByteView packet) { return packet.size() > 1000 ? Fault::kFailure : Fault::kNone; };
  while (connection_count_ < 4) {
    ASSERT_LT(Clock::now(), start_time_ + kTimeout);
    exchange_messages(10);
  }
  EXPECT_GE(Clock::now() - start_time_, std::chrono::milliseconds(250 + 1000));
}

class StreamFaultTest : public StreamSetTest, public testing::WithParamInterface<Fault> {};

TEST_P(StreamFaultTest, FaultCostsOnlyTime) {
  wait_for_fabric();
  int fault_count = 0;
  fabric_.select_fault = [&](ByteView packet) {
    return packet.size() == Endpoint::kMaxPacketSize && fault_count++ == 0 ? GetParam() : Fault::kNone;
  };
  exchange_messages(100);
  EXPECT_GT(connection_count_, 1);
  wait_for_fabric();
  exchange_messages(100);
}

INSTANTIATE_TEST_SUITE_P(EachFault, StreamFaultTest,
                         testing::Values(Fault::kLoss, Fault::kCorruption, Fault::kFailure));

}  // namespace
}  // namespace libra::fabric
