#include "p2p/progress_request.h"

#include <gtest/gtest.h>

#include "unit/p2p/local_node.h"

namespace libra {
namespace {

class ProgressRequestTest : public testing::Test {
 protected:
  bool take_request(int rank) const { return node_.get_segment().wait_for_progress_request(rank, Duration::zero()); }

  LocalNode node_{2};
  PacketHub& hub_ = node_.get_engine(0).get_packet_hub();
  Peer& peer_ = hub_.peers.get_peer(1);
  ProgressRequester requester_{hub_, peer_};
};

TEST_F(ProgressRequestTest, ASilentPeerGetsRepeatedRequests) {
  const TimePoint deadline = Clock::now() + std::chrono::minutes(1);
  int request_count = 0;
  while (request_count < 2 && Clock::now() < deadline) {
    requester_.request_if_due();
    request_count += take_request(1) ? 1 : 0;
  }
  EXPECT_EQ(request_count, 2);
  EXPECT_FALSE(take_request(0));
}

TEST_F(ProgressRequestTest, APeerThatSendsPacketsGetsNoRequest) {
  for (const TimePoint end = Clock::now() + std::chrono::milliseconds(10); Clock::now() < end;) {
    ++peer_.received_packet_count;
    requester_.request_if_due();
  }
  EXPECT_FALSE(take_request(1));
}

}  // namespace
}  // namespace libra
