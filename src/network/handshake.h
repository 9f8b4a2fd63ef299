// Mutual challenge-response authentication, without I/O; see docs/wire-format.md.
//
//   initiator -> responder   hello: version, identity, nonce
//   responder -> initiator   challenge: nonce, proof
//   initiator -> responder   response: proof
//
// The proofs and the frame keys are keyed hashes of the hello and the responder's nonce under distinct labels, so
// none can be replayed, reflected or moved to another identity. Every message has a fixed size.
#pragma once

#include <variant>

#include "network/channel.h"
#include "network/frame.h"
#include "network/job_key.h"

namespace libra {

inline constexpr std::size_t kHelloSize = 99;
inline constexpr std::size_t kChallengeSize = 72;
inline constexpr std::size_t kResponseSize = 32;

class InitiatorHandshake {
 public:
  struct Result {
    Bytes response;
    SessionKeys keys;
  };

  InitiatorHandshake(const JobKey& key, const ConnectionIdentity& identity);

  const Bytes& get_hello() const { return hello_; }
  std::variant<Result, ConnectError> handle_challenge(ByteView challenge) const;

 private:
  JobKey key_;
  Plane plane_;
  Bytes hello_;
};

struct ResponderHandshake {
  // Returns nothing if `hello` is malformed.
  static std::optional<ResponderHandshake> handle_hello(const JobKey& key, ByteView hello);

  bool is_response_valid(ByteView response) const;

  ConnectionIdentity identity;  // Unauthenticated until the response is valid.
  Bytes challenge;
  Digest expected_response;
  SessionKeys keys;
};

}  // namespace libra
