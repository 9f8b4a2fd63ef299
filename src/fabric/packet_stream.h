// The byte streams of one connection as packets of an Endpoint; see "Fabric packets" in docs/wire-format.md.
//
// Invariant: a direction leaves the socket only after the peer has confirmed a packet, and has at most kWindowSize
// packets that the peer has not read. That bounds the provider's memory and the packets that wait for earlier ones.
// Nothing is resent: a lost packet stalls the link, which resumes on a new connection.
#pragma once

#include <map>

#include "fabric/endpoint.h"
#include "network/frame.h"

namespace libra::fabric {

struct PacketHeader {
  std::uint64_t token;              // names the connection and the direction
  std::uint64_t socket_byte_count;  // the offset of packet 0 in the stream
  std::uint64_t index;              // counts the packets with a payload from 0
  std::uint64_t read_count;         // of the opposite direction's packets
  std::uint32_t has_received;       // whether any packet of the opposite direction has arrived
  std::uint32_t is_probe;           // asks for an answer
};
static_assert(sizeof(PacketHeader) == 40);

// The token is secret, and differs between all connections and directions.
std::uint64_t get_token(const FrameKey& key);

class PacketStream {
 public:
  static constexpr std::uint64_t kWindowSize = 16;

  explicit PacketStream(const SessionKeys& keys)
      : send_token_(get_token(keys.send)), receive_token_(get_token(keys.receive)) {}

  std::uint64_t get_send_token() const { return send_token_; }
  std::uint64_t get_receive_token() const { return receive_token_; }

  // Allows sends, whose id is the send token. `endpoint` outlives this object.
  void set_peer(Endpoint& endpoint, Endpoint::PeerHandle peer);
  bool has_peer() const { return endpoint_ != nullptr; }
  // Asks the peer for a confirmation, unless the previous request is still with the provider.
  void send_probe();
  void handle_send_completion(bool has_succeeded);

  // `payload` stays valid until release_packet, and read_input uses it in place until then.
  void handle_packet(const PacketHeader& header, ByteView payload);
  void release_packet();

  // As in Bypass.
  std::optional<std::size_t> write_output(std::span<const ByteView> views, std::uint64_t socket_byte_count);
  bool has_input(std::uint64_t socket_byte_count) const;
  std::size_t read_input(MutableByteView buffer);

  bool is_sending() const { return is_sending_; }
  // Whether a packet of a confirmed path is lost, so that the connection must be replaced.
  bool has_failed() const { return has_failed_; }
  // Whether the endpoint has refused a packet. After a poll, call retry_status and write the output again.
  bool is_blocked() const { return is_blocked_; }
  void retry_status();

 private:
  bool try_send_packet(MutableByteView buffer, std::size_t payload_size);
  void send_status_if_due();

  const std::uint64_t send_token_;
  const std::uint64_t receive_token_;
  Endpoint* endpoint_ = nullptr;
  Endpoint::PeerHandle peer_ = 0;
  bool has_received_ = false;
  bool is_sending_ = false;
  bool is_answer_due_ = false;
  bool is_blocked_ = false;
  bool has_failed_ = false;
  std::size_t incomplete_send_count_ = 0;

  std::uint64_t output_offset_ = 0;  // of packet 0
  std::uint64_t sent_count_ = 0;
  std::uint64_t peer_read_count_ = 0;

  std::uint64_t input_offset_ = 0;  // of packet 0
  std::uint64_t read_count_ = 0;
  std::uint64_t reported_read_count_ = 0;
  ByteView borrowed_payload_;                       // of packet read_count_
  std::map<std::uint64_t, Bytes> stored_payloads_;  // by index
  std::size_t payload_offset_ = 0;                  // in packet read_count_
};

}  // namespace libra::fabric
