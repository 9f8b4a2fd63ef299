#include "network/handshake.h"

#include "base/checksum.h"

namespace libra {
namespace {

constexpr std::uint64_t kProtocolVersion = 0x0500'0041'5242'494c;  // "LIBRA", 0, 0, 5

struct Hello {
  std::uint64_t protocol_version;
  ConnectionIdentity identity;
  Digest nonce;

  LIBRA_FIELDS(protocol_version, identity, nonce)
};

struct Challenge {
  Digest nonce;
  Digest proof;

  LIBRA_FIELDS(nonce, proof)
};

struct Secrets {
  Digest responder_proof;
  Digest initiator_proof;
  FrameKey responder_key;
  FrameKey initiator_key;
};

Secrets derive_secrets(const JobKey& key, Plane plane, ByteView hello, const Digest& responder_nonce) {
  Bytes transcript(hello.begin(), hello.end());
  codec::write_value(transcript, responder_nonce);
  const Digest session_secret = compute_digest(key.bytes, transcript);
  const auto derive_digest = [&](std::uint8_t label) { return compute_digest(session_secret, view_bytes(label)); };
  const bool uses_mac =
      plane == Plane::kMembership || plane == Plane::kControl || plane == Plane::kDiskCheck || plane == Plane::kFreeze;
  return {derive_digest(1), derive_digest(2), {derive_digest(3), uses_mac}, {derive_digest(4), uses_mac}};
}

// The checksum distinguishes a corrupted message or a foreign service from a key mismatch.
template <typename Message>
Bytes encode_with_checksum(const Message& message) {
  Bytes bytes = encode(message);
  codec::write_value(bytes, compute_checksum(bytes));
  return bytes;
}

template <typename Message>
std::optional<Message> decode_with_checksum(ByteView bytes, std::size_t expected_size) {
  if (bytes.size() != expected_size) return std::nullopt;
  const ByteView body = bytes.first(bytes.size() - sizeof(std::uint64_t));
  if (decode<std::uint64_t>(bytes.subspan(body.size())) != compute_checksum(body)) return std::nullopt;
  return decode<Message>(body);
}

}  // namespace

InitiatorHandshake::InitiatorHandshake(const JobKey& key, const ConnectionIdentity& identity)
    : key_(key),
      plane_(identity.channel.plane),
      hello_(encode_with_checksum(Hello{kProtocolVersion, identity, generate_random_digest()})) {}

std::variant<InitiatorHandshake::Result, ConnectError> InitiatorHandshake::handle_challenge(ByteView challenge) const {
  const auto message = decode_with_checksum<Challenge>(challenge, kChallengeSize);
  if (!message) return ConnectError::kProtocol;
  const Secrets secrets = derive_secrets(key_, plane_, hello_, message->nonce);
  if (!are_digests_equal(message->proof, secrets.responder_proof)) return ConnectError::kKeyMismatch;
  return Result{encode(secrets.initiator_proof), {.send = secrets.initiator_key, .receive = secrets.responder_key}};
}

std::optional<ResponderHandshake> ResponderHandshake::handle_hello(const JobKey& key, ByteView hello) {
  const auto message = decode_with_checksum<Hello>(hello, kHelloSize);
  if (!message || message->protocol_version != kProtocolVersion) return std::nullopt;
  const Digest nonce = generate_random_digest();
  const Secrets secrets = derive_secrets(key, message->identity.channel.plane, hello, nonce);
  return ResponderHandshake{.identity = message->identity,
                            .challenge = encode_with_checksum(Challenge{nonce, secrets.responder_proof}),
                            .expected_response = secrets.initiator_proof,
                            .keys = {.send = secrets.responder_key, .receive = secrets.initiator_key}};
}

bool ResponderHandshake::is_response_valid(ByteView response) const {
  return response.size() == kResponseSize && are_digests_equal(decode<Digest>(response), expected_response);
}

}  // namespace libra
