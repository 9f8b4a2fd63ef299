// Links and the mesh over real sockets, through proxies that inject faults (P3).
#include "fault_proxy.h"
#include "network/mesh.h"
#include "network/tcp_stall_detector.h"
#include "network_fixture.h"

namespace libra {
namespace {

class LinkFaultTest : public NetworkTest {
 protected:
  LinkFaultTest() {
    addresses_ = {proxies_[0].get_address(), proxies_[1].get_address()};
    create_link_sets();
  }

  // Both nodes send in each round, and `inject_fault` runs once some of the messages have arrived.
  void run_rounds(int round_count, const std::function<void()>& inject_fault) {
    for (int round = 0; round < round_count; ++round) {
      for (const int node_index : {0, 1}) send_messages(node_index, 64);
      ASSERT_TRUE(run_until([&] { return streams_[0].received_count + 48 >= streams_[0].sent_count; }));
      inject_fault();
    }
  }

  std::array<FaultProxy, 2> proxies_{FaultProxy(loop_, addresses_[0]), FaultProxy(loop_, addresses_[1])};
};

TEST_F(LinkFaultTest, ResetsLoseNothing) {
  run_rounds(60, [&] {
    for (FaultProxy& proxy : proxies_) proxy.reset_connections();
  });
  expect_delivery();
  EXPECT_GT(links_[0]->get_counters().connection_count, 20);
}

TEST_F(LinkFaultTest, CorruptedBitsLoseNothing) {
  for (FaultProxy& proxy : proxies_) proxy.set_corruption_interval(400'000);
  run_rounds(60, [] {});
  expect_delivery();
  EXPECT_GT(links_[0]->get_counters().corrupted_frame_count + links_[1]->get_counters().corrupted_frame_count, 10);
}

TEST_F(LinkFaultTest, ALinkThatCorruptsEveryResendOfAFrameIsBlocked) {
  bool is_blocked = false;
  const auto record_blockage = [&](int, Duration) { is_blocked = true; };
  links_[0].emplace(loop_, LinkSetConfig{listeners_.data(), {}, 0, addresses_, record_blockage}, [](int, ByteView) {});
  for (FaultProxy& proxy : proxies_) proxy.set_corruption_interval(5'000);
  links_[0]->send(1, Bytes(200'000));
  links_[0]->flush();
  EXPECT_TRUE(run_until([&] { return is_blocked; }));
}

// TCP alone would retransmit 6.2 s and 12.6 s after the start of the cut, and so miss the timeout by 1.6 s.
TEST_F(LinkFaultTest, LinkAndMeshRecoverFromAnEightSecondCutBeforeTcpDoes) {
  if (!FaultProxy::is_cut_permitted()) GTEST_SKIP() << "SO_ATTACH_FILTER needs CAP_NET_ADMIN or a user namespace";
  constexpr Duration kRecoveryTimeout = 3s;
  TimePoint last_heartbeat_time;
  const Mesh receiver(loop_, listeners_[1], addresses_[1], {[&](const Address&, ByteView message) {
                        last_heartbeat_time = TimePoint(Duration(decode<Duration::rep>(message)));
                      }});
  Mesh sender(loop_, listeners_[0], addresses_[0], {});
  Timer heartbeat_timer(loop_, [&] {
    sender.send(addresses_[1], encode(Clock::now().time_since_epoch().count()));
    heartbeat_timer.start_after(100ms);
  });
  heartbeat_timer.start_after(0s);
  run_rounds(2, [] {});
  expect_delivery();

  for (FaultProxy& proxy : proxies_) proxy.set_cut(true);
  for (const int node_index : {0, 1}) send_messages(node_index, 500);
  run_for(8s);
  ASSERT_EQ(streams_[0].received_count + streams_[1].received_count, 256);
  for (FaultProxy& proxy : proxies_) proxy.set_cut(false);

  const TimePoint heal_time = Clock::now();
  EXPECT_TRUE(run_until(
      [&] { return last_heartbeat_time > heal_time && streams_[0].is_complete() && streams_[1].is_complete(); },
      kRecoveryTimeout));
  RecordProperty("recovery_s", std::to_string(convert_to_seconds(Clock::now() - heal_time)));
  expect_delivery();
}

// A round trip that spans an earlier cut raises TCP's retransmission timeout by chance; here the route sets it.
class LongRetransmissionTimeoutTest : public LinkFaultTest {
 protected:
  void SetUp() override {
    if (std::getenv("RTO_MIN") == nullptr) GTEST_SKIP() << "needs run_in_network_namespace.sh with RTO_MIN=20s";
  }
};

TEST_F(LongRetransmissionTimeoutTest, LinkRecoversFromACutWhileInputArrives) {
  proxies_[0].set_cut(true);  // Node 1 cannot connect, so only node 0 can replace the connection.
  send_messages(0, 1);
  expect_delivery();

  proxies_[1].set_cut(true);
  send_messages(0, 500);
  run_for(4s);
  ASSERT_EQ(streams_[0].received_count, 1);
  proxies_[1].set_cut(false);

  const TimePoint heal_time = Clock::now();
  Timer input_timer(loop_, [&] {
    send_messages(1, 1);
    input_timer.start_after(50ms);
  });
  input_timer.start_after(0s);
  EXPECT_TRUE(run_until([&] { return streams_[0].is_complete(); }, 3s));
  RecordProperty("recovery_s", std::to_string(convert_to_seconds(Clock::now() - heal_time)));
  input_timer.cancel();
  expect_delivery();
}

TEST_F(LongRetransmissionTimeoutTest, NeitherAFullReceiveWindowNorASlowReaderIsAStall) {
  const FileDescriptor listening_socket = open_loopback_socket();
  const FileDescriptor sender = start_connect(get_socket_address(listening_socket));
  FileDescriptor receiver;
  ASSERT_TRUE(run_until([&] { return bool(receiver = accept_connection(listening_socket)); }));
  Bytes block(kMiB);
  const ByteView view = block;
  TcpStallDetector detector;
  for (const std::size_t read_size : {std::size_t{0}, 4 * kKiB}) {
    const auto detect_stall = [&] {
      EXPECT_TRUE(read_size == 0 || read_socket(receiver, std::span(block).first(read_size)));
      EXPECT_TRUE(write_socket(sender, {&view, 1}));
      return detector.detect_stall(sender, Clock::now());
    };
    EXPECT_FALSE(run_until(detect_stall, 3s)) << "read_size=" << read_size;
  }
}

}  // namespace
}  // namespace libra
