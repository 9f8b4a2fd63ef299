#include "network/handshake.h"

#include <gtest/gtest.h>

namespace libra {
namespace {

struct Exchange {
  Exchange(const JobKey& key, const ConnectionIdentity& identity)
      : initiator(key, identity),
        responder(ResponderHandshake::handle_hello(key, initiator.get_hello()).value()),
        result(std::get<InitiatorHandshake::Result>(initiator.handle_challenge(responder.challenge))) {}

  InitiatorHandshake initiator;
  ResponderHandshake responder;
  InitiatorHandshake::Result result;
};

TEST(HandshakeTest, BothEndsAgreeOnTheIdentityAndOnOneKeyPerDirection) {
  const ConnectionIdentity identity{{Plane::kData, 5, 6}, 1, 2, 3, create_loopback_address(4)};
  const Exchange exchange(generate_job_key(), identity);
  EXPECT_TRUE(exchange.responder.is_response_valid(exchange.result.response));
  EXPECT_EQ(exchange.responder.identity, identity);
  EXPECT_EQ(exchange.result.keys.send.secret, exchange.responder.keys.receive.secret);
  EXPECT_EQ(exchange.result.keys.receive.secret, exchange.responder.keys.send.secret);
  EXPECT_NE(exchange.result.keys.send.secret, exchange.result.keys.receive.secret);
}

TEST(HandshakeTest, ProofsCannotBeReplayedOrReflected) {
  const JobKey key = generate_job_key();
  const Exchange first(key, {});
  const Exchange second(key, {});
  EXPECT_NE(first.result.keys.send.secret, second.result.keys.send.secret);
  EXPECT_EQ(std::get<ConnectError>(second.initiator.handle_challenge(first.responder.challenge)),
            ConnectError::kKeyMismatch);
  const auto replayed = ResponderHandshake::handle_hello(key, first.initiator.get_hello());
  EXPECT_FALSE(replayed->is_response_valid(first.result.response));
  EXPECT_FALSE(replayed->is_response_valid(ByteView(replayed->challenge).subspan(sizeof(Digest), kResponseSize)));
}

TEST(HandshakeTest, MembershipAndControlFramesHaveAMac) {
  for (const Plane plane : {Plane::kMembership, Plane::kControl}) {
    EXPECT_TRUE(Exchange({}, {.channel = {plane}}).result.keys.send.uses_mac);
  }
}

}  // namespace
}  // namespace libra
