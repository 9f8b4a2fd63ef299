#pragma once

#include <deque>
#include <random>

#include "p2p/engine.h"
#include "transport/agent_connection.h"

namespace libra {

// The engines of all ranks of one node, driven by one thread.
class LocalNode {
 public:
  explicit LocalNode(int rank_count, bool is_oversubscribed = false)
      : segment_(NodeSegment::create({Placement::create_even(rank_count, 1), 0, is_oversubscribed ? 1'000'000 : 1})) {
    for (int rank = 0; rank < rank_count; ++rank) {
      connections_.emplace_back(NodeSegment::attach(FileDescriptor(::dup(segment_.get_memory_descriptor())), {}), rank);
      engines_.emplace_back(connections_.back());
    }
  }

  const NodeSegment& get_segment() const { return segment_; }
  Engine& get_engine(int rank) { return engines_[rank]; }

  // Polls until no packet is queued.
  void deliver_packets() {
    for (bool is_busy = true; is_busy;) {
      std::uint32_t packet_balance = 0;
      is_busy = false;
      for (Engine& engine : engines_) engine.poll();
      for (const Engine& engine : engines_) {
        for (const PeerTraffic& peer : engine.get_inspector().list_peer_traffic()) {
          packet_balance += peer.sent_packet_count - peer.received_packet_count;
          is_busy |= peer.has_backlog;
        }
      }
      is_busy |= packet_balance != 0;
    }
  }

  void wait(const Request& request) {
    while (!request.is_complete()) deliver_packets();
  }

 private:
  NodeSegment segment_;
  std::deque<AgentConnection> connections_;
  std::deque<Engine> engines_;
};

inline Bytes create_payload(std::size_t byte_count, std::uint64_t seed) {
  Bytes payload(round_up<std::size_t>(byte_count, 8));
  for (std::size_t offset = 0; offset < payload.size(); offset += 8) {
    const std::uint64_t word = (seed * 0x9e37'79b9'7f4a'7c15 + offset + 1) * 0xbf58'476d'1ce4'e5b9;
    std::memcpy(&payload[offset], &word, 8);
  }
  payload.resize(byte_count);
  return payload;
}

inline TypedBuffer view_buffer(Bytes& bytes) { return TypedBuffer::from_bytes(bytes.data(), std::ssize(bytes)); }

}  // namespace libra
