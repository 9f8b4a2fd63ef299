// Links and the mesh over real sockets, through proxies that inject faults (P3).
#include "fault_proxy.h"
#include "network/mesh.h"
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

}  // namespace
}  // namespace libra
