// The sending half of the message protocols.
//
// Eager: with credit, the envelope and the payload are written at once and the send is complete.
// Rendezvous: only the envelope is written. The receiver matches it and clears byte ranges, which the sender streams.
// Deferral: without credit, nothing is written; see DeferredSends.
// Staging: a standard send that is deferred or has no clearance yet is copied to the send buffer and completes;
// clearances are then served without this rank. That happens at once for another node, and on this node after the
// program has waited about as long as the copy takes.
// Over a direct link the send waits longer, and this rank serves the clearances itself, which saves both agents' hops.
// Pacing: if ranks share cores, a large overlapped send on this node writes a fragment only when the receiver has read
// the previous one, so that the fragments never travel through memory.
#pragma once

#include "base/opaque_value.h"
#include "base/recycled.h"
#include "datatype/typed_buffer.h"
#include "p2p/cache_pressure.h"
#include "p2p/credits.h"
#include "p2p/deferred_sends.h"
#include "p2p/request.h"
#include "p2p/send_buffer.h"
#include "p2p/send_mode.h"
#include "p2p/wait_observer.h"

namespace libra {

class Sender {
 public:
  Sender(const NodeSegment& segment, int rank, Outbox& outbox, const CachePressure& cache_pressure);
  ~Sender();

  Ref<Request> start_send(Peer& peer, const TypedBuffer& buffer, const Envelope& envelope, SendMode mode);
  // The short path of start_send for a small message that is not synchronous. Returns null if it does not apply.
  Request* try_send_small(Peer& peer, const TypedBuffer& buffer, const Envelope& envelope) {
    const std::int64_t byte_count = buffer.get_byte_count();
    const auto write_header = [&](PacketHeader& header) { write_envelope(envelope, byte_count, header); };
    const auto fill = [&](MutableByteView payload) { peer.fragment_writer.write(buffer, 0, payload); };
    if (byte_count > static_cast<std::int64_t>(kMaxRingPayloadSize) || !peer.is_local || outbox_.has_backlog() ||
        !Credits::can_send_eager(peer, byte_count, envelope.context) ||
        !outbox_.try_emplace_local(peer, write_header, byte_count, fill)) {
      return nullptr;
    }
    peer.send_credit -= compute_eager_cost(byte_count);
    user_message_count_ += is_library_context(envelope.context) ? 0 : 1;
    return completed_request_.get();
  }
  // Handles kClearance, kDirectClearance, kServed and kCancelled.
  void handle_packet(Peer& peer, const PacketHeader& header);

  DeferredSends& get_deferred_sends() { return deferred_; }
  // The program's buffer of a claimed transfer to this rank itself; null for another peer.
  const TypedBuffer* find_source_buffer(const Peer& peer, std::uint32_t slot_index) const;
  bool has_pending_sends() const {
    return open_send_count_ > 0 || directly_served_count_ > 0 || deferred_.has_pending_output();
  }
  bool is_near_open_send_limit() const { return open_send_count_ >= kMaxOpenUserSendCount; }

  // See EngineInspector.
  std::string describe_buffering_limit(std::int64_t byte_count) const;
  bool has_staged_any() const { return !send_buffer_.get_bytes().empty(); }

  void increment_save_count() { ++save_count_; }
  // The program's messages that were started and not cancelled.
  std::int64_t get_user_message_count() const { return user_message_count_; }
  // The withdrawn sends whose receivers have not answered yet.
  std::int64_t get_withdrawal_count() const { return withdrawal_count_; }
  std::int64_t get_completed_user_send_count() const { return user_message_count_ - open_user_send_count_; }

 private:
  class Send;

  // A rendezvous send whose envelope is written. Its index is that of its TransferSlot.
  struct Transfer {
    Ref<Send> send;  // null once staged
    StagedRange staged;
    std::int64_t staged_byte_count;
  };

  void write_envelope(const Envelope& envelope, std::int64_t byte_count, PacketHeader& header) const {
    header.kind = PacketKind::kEager;
    header.is_last_range = byte_count <= static_cast<std::int64_t>(kMaxPayloadSize);
    header.save_count = save_count_;
    header.message = {envelope.context, make_opaque(envelope.tag), envelope.signature, byte_count};
  }

  PacketHeader create_header(const Envelope& envelope, std::int64_t byte_count) const {
    PacketHeader header{};
    write_envelope(envelope, byte_count, header);
    return header;
  }

  // Writes the envelope and the first fragment.
  bool try_write_eager(Peer& peer, const PacketHeader& header, const TypedBuffer& buffer) {
    const auto fill = [&](MutableByteView payload) { peer.fragment_writer.write(buffer, 0, payload); };
    return outbox_.try_write(peer, header, std::min<std::size_t>(header.message.byte_count, kMaxPayloadSize), fill);
  }

  bool should_pace(Peer& peer, const TypedBuffer& buffer, SendMode mode);
  bool should_pause(Send& send);
  void check_open_send_limit(ContextId context) const;
  bool write_slot_packet(Peer& peer, PacketHeader header, PacketKind kind, std::uint32_t slot_index);
  Protocol select_protocol(const Send& send) const;
  bool write_message(Send& send);
  bool try_start_eager(Send& send);
  bool try_start_rendezvous(Send& send);
  bool try_defer(Send& send);
  bool write_fragments(Send& send, PacketHeader header, std::int64_t end_offset);
  void stream_range(Peer& peer, const PacketHeader& clearance);
  void stream_staged_range(Peer& peer, const PacketHeader& clearance);
  // Removes the fragment from `unsent`.
  bool try_write_fragment(Peer& peer, PacketHeader header, ByteView& unsent);
  void submit_deferred(Peer& peer, const MatchKey& key, const DeferredMessage& message, Protocol protocol);
  void submit_staged_eager(Peer& peer, PacketHeader header, StagedRange staged);
  void submit_staged_rendezvous(Peer& peer, const PacketHeader& header, StagedRange staged);
  std::optional<StagedRange> allocate_range(const Send& send, bool is_awaited);
  void free_range(Peer& peer, StagedRange staged, std::int64_t byte_count);
  void try_stage(Send& send, bool is_awaited);
  void try_stage_deferred(Send& send, bool is_awaited);
  void cancel(Send& send);
  void try_withdraw(Send& send);
  void complete_cancellation(Send& send);

  const NodeSegment& segment_;
  const int rank_;
  const CachePressure& cache_pressure_;
  Outbox& outbox_;
  SendBuffer send_buffer_;
  IndexPool<Transfer> transfers_;
  DeferredSends deferred_;
  Ref<Request> completed_request_;
  std::uint16_t save_count_ = 0;
  std::int64_t user_message_count_ = 0;
  std::int64_t withdrawal_count_ = 0;
  std::uint32_t directly_served_count_ = 0;  // of staged messages
  std::uint32_t open_send_count_ = 0;
  std::uint32_t open_user_send_count_ = 0;
  int pacing_delay_ = 0;  // grows with each pacing timeout and shrinks with each paced message
};

}  // namespace libra
