#include "p2p/sender.h"

#include "transport/transfer_slot.h"

namespace libra {
namespace {

constexpr std::int64_t kStagingChunkSize = 256 * kKiB;
constexpr std::int64_t kMinSingleCopySize = 16 * kKiB;
// The receiver of a paced send may have to wait for a core. After a timeout, some messages are not paced:
// few if timeouts are rare, and up to kMaxPacingDelay if they recur.
constexpr Duration kPacingTimeout = std::chrono::milliseconds(50);
constexpr int kMaxPacingDelay = 1000;
// An overlapped send from this size leaves over a direct link without a copy, and completes on the peer's
// acknowledgement. If the program waits this many copy times for that, the bytes are copied after all. Any other
// rendezvous copies only what is unacknowledged after its last write.
constexpr std::int64_t kMinInPlaceSize = 192 * kKiB;
constexpr int kInPlaceCopyDelayFactor = 16;
// A clearance over a direct link takes a round trip, and the data then takes several copy times.
constexpr int kDirectStagingDelayFactor = 8;
// If a receiver on this node has not confirmed a cancellation by then, a synchronous send is withdrawn. Any other
// is staged, and its cancellation fails.
constexpr Duration kCancellationTimeout = std::chrono::seconds(1);
// A send that DeferredSends throttles waits this long for its receiver.
constexpr Duration kThrottleTimeout = std::chrono::milliseconds(10);

class CompletedRequest final : public Request {
 public:
  CompletedRequest() { mark_complete(); }
};

std::size_t get_fragment_size(std::int64_t remaining_byte_count) {
  return std::min<std::size_t>(remaining_byte_count, kMaxPayloadSize);
}

// A large overlapped send to the own rank is a rendezvous, so that the receive can copy from the program's buffer.
bool prefers_single_copy(bool is_to_self, std::int64_t byte_count, SendMode mode) {
  return is_to_self && byte_count >= kMinSingleCopySize && mode == SendMode::kOverlapped;
}

// A copy runs at about 8 bytes per nanosecond.
Duration estimate_copy_time(std::int64_t byte_count) { return std::chrono::nanoseconds(20'000 + byte_count / 8); }

}  // namespace

class Sender::Send final : public Request, public Recycled<Send> {
 public:
  // A send is kReleased from when it leaves DeferredSends until its envelope is written.
  enum class State { kQueued, kDeferred, kReleased, kEager, kAnnounced, kStreaming };

  Send(Sender& sender, Peer& peer, const TypedBuffer& buffer, const PacketHeader& header, SendMode mode)
      : sender(sender), peer(peer), buffer(buffer), datatype(buffer.type), header(header), mode(mode) {}

  std::int64_t get_byte_count() const { return header.message.byte_count; }

  ByteView get_contiguous_bytes() const { return ByteView(buffer.get_contiguous_data(), get_byte_count()); }

  RemoteTransport* find_in_place_transport() const {
    if (get_byte_count() < kMinInPlaceSize || buffer.get_contiguous_data() == nullptr) return nullptr;
    return sender.outbox_.find_in_place_transport(peer);
  }

  void complete() {
    transport = nullptr;
    is_written = false;
    --sender.open_send_count_;
    sender.open_user_send_count_ -= is_library_context(header.message.context) ? 0 : 1;
    mark_complete();
  }
  void mark_cancelled() { get_mutable_completion().is_cancelled = true; }
  void cancel() override { sender.cancel(*this); }

  void collect_pending_operations(std::vector<PendingOperation>& operations) const override {
    if (is_complete()) return;
    const MessageFields& message = header.message;
    const Envelope envelope{message.context, peer.rank, message.tag, message.signature};
    const bool is_matched = state != State::kAnnounced && state != State::kDeferred;
    operations.push_back({true, envelope, message.byte_count, is_matched, classify_buffering()});
  }

  bool is_stageable() const { return mode != SendMode::kSynchronous && mode != SendMode::kLibrary; }

  bool is_withdrawable() const { return mode == SendMode::kSynchronous && peer.is_local; }

  // Such a message needs no copy to advance while this rank computes, so it stays in the program's attached buffer.
  bool is_buffered_to_self() const { return mode == SendMode::kBuffered && peer.rank == sender.rank_; }

  Buffering classify_buffering() const {
    if (!is_stageable()) return Buffering::kNotAllowed;
    return get_byte_count() > kSendBufferLimit ? Buffering::kOverLimit : Buffering::kWaitingForSpace;
  }

  void handle_stall(TimePoint now) override {
    if (stall_start == TimePoint()) stall_start = now;
    if (is_cancel_requested && now - stall_start < kCancellationTimeout && transport == nullptr) return;
    if (is_cancel_requested && is_withdrawable()) return sender.try_withdraw(*this);
    const Duration copy_time = estimate_copy_time(get_byte_count());
    if (state == State::kDeferred) {
      if (now - stall_start >= kThrottleTimeout || now == TimePoint::max()) sender.deferred_.record_stall(peer);
      if (now - stall_start >= copy_time || now == TimePoint::max())
        sender.try_stage_deferred(*this, /*is_awaited=*/true);
    } else if (now - stall_start >= (is_served_directly ? kDirectStagingDelayFactor : 1) * copy_time) {
      sender.try_stage(*this, /*is_awaited=*/true);
    }
    if (is_written && now - stall_start >= kInPlaceCopyDelayFactor * copy_time) complete_by_copy();
  }

  void complete_by_copy() {
    transport->copy_payloads(peer.rank, get_contiguous_bytes());
    complete();
  }

  // Follows the last fragment.
  void finish_writing() {
    if (transport == nullptr) return complete();
    is_written = true;
    transport->request_release(peer.rank, [send = Ref(this)] {
      if (!send->is_complete()) send->complete();
    });
    if (mode != SendMode::kOverlapped) complete_by_copy();
  }

  Sender& sender;
  Peer& peer;
  const TypedBuffer buffer;
  const Ref<const Datatype> datatype;
  PacketHeader header;
  const SendMode mode;
  State state = State::kQueued;
  bool is_rendezvous = false;  // even with credit
  bool is_paced = false;
  bool is_served_directly = false;  // see kServedBySenderFlag
  bool is_cancel_requested = false;
  bool is_written = false;       // in place, and it waits only for the acknowledgement
  std::uint32_t slot_index = 0;  // or the index in DeferredSends
  std::int64_t written_byte_count = 0;
  RemoteTransport* transport = nullptr;  // set while it refers to the buffer
  TimePoint stall_start;
  TimePoint pause_start;
};

Sender::Sender(const NodeSegment& segment, int rank, Outbox& outbox, const CachePressure& cache_pressure)
    : segment_(segment),
      rank_(rank),
      cache_pressure_(cache_pressure),
      outbox_(outbox),
      send_buffer_(segment, segment.get_local_index(rank)),
      deferred_(outbox, std::bind_front(&Sender::submit_deferred, this)),
      completed_request_(make_ref<CompletedRequest>()) {}

Sender::~Sender() = default;

Ref<Request> Sender::start_send(Peer& peer, const TypedBuffer& buffer, const Envelope& envelope, SendMode mode) {
  if (is_near_open_send_limit()) check_open_send_limit(envelope.context);
  const std::int64_t byte_count = buffer.get_byte_count();
  const PacketHeader header = create_header(envelope, byte_count);
  const int user_send_count = is_library_context(envelope.context) ? 0 : 1;
  const bool is_rendezvous =
      mode == SendMode::kSynchronous || prefers_single_copy(peer.rank == rank_, byte_count, mode);
  const bool is_paced = should_pace(peer, buffer, mode);
  if (byte_count <= static_cast<std::int64_t>(kMaxPayloadSize) && !is_rendezvous &&
      !(is_paced && outbox_.has_unread_packets(peer)) && Credits::can_send_eager(peer, byte_count, envelope.context) &&
      !outbox_.has_backlog(peer) && try_write_eager(peer, header, buffer)) {
    peer.send_credit -= compute_eager_cost(byte_count);
    user_message_count_ += user_send_count;
    return completed_request_;
  }
  auto send = create_request<Send>(*this, peer, buffer, header, mode);
  user_message_count_ += user_send_count;
  send->is_rendezvous = is_rendezvous || send->is_buffered_to_self();
  send->is_paced = is_paced;
  ++open_send_count_;
  open_user_send_count_ += user_send_count;
  outbox_.submit(peer, [this, send] { return write_message(*send); });
  return send;
}

void Sender::check_open_send_limit(ContextId context) const {
  if (!is_library_context(context) && open_user_send_count_ == kMaxOpenUserSendCount) {
    throw_error(ErrorClass::kNoMemory,
                "rank {} has {} incomplete sends, which is the limit for one rank: wait for some before starting more",
                rank_, open_user_send_count_);
  }
  if (open_send_count_ == kMaxOpenSendCount) {
    throw_error(
        ErrorClass::kNoMemory,
        "rank {} has {} incomplete sends, {} of them in collective calls, which is the limit for one rank: wait "
        "for some before starting more",
        rank_, open_send_count_, open_send_count_ - open_user_send_count_);
  }
}

bool Sender::should_pace(Peer& peer, const TypedBuffer& buffer, SendMode mode) {
  if (mode != SendMode::kOverlapped || !peer.is_local || !cache_pressure_.should_pace(buffer)) return false;
  if (peer.pacing_delay > 0 && --peer.pacing_delay > 0) return false;
  pacing_delay_ = std::max(pacing_delay_ - 1, 0);
  return true;
}

// Returns whether the next fragment of a paced send has to wait. A receiver that does not poll ends the pacing.
bool Sender::should_pause(Send& send) {
  if (!outbox_.has_unread_packets(send.peer)) {
    send.pause_start = {};
    return false;
  }
  const TimePoint now = Clock::now();
  if (send.pause_start == TimePoint()) send.pause_start = now;
  segment_.wake_endpoint(send.peer.endpoint);
  if (now - send.pause_start < kPacingTimeout) return true;
  send.is_paced = false;
  pacing_delay_ = std::min(2 * pacing_delay_ + 4, kMaxPacingDelay);
  send.peer.pacing_delay = static_cast<std::uint16_t>(pacing_delay_);
  return false;
}

Protocol Sender::select_protocol(const Send& send) const {
  const Peer& peer = send.peer;
  const ContextId context = send.header.message.context;
  if (!send.is_rendezvous && Credits::can_send_eager(peer, send.get_byte_count(), context)) return Protocol::kEager;
  if (is_library_context(context)) return Protocol::kRendezvous;
  if (peer.deferred_count > 0) return Protocol::kDeferred;
  if (Credits::can_announce_locally(peer)) return Protocol::kRendezvous;
  return Credits::select_protocol(peer, send.get_byte_count(), send.is_rendezvous, Credits::get_user_credit(peer));
}

// The protocol is chosen when the envelope is written, with the credit of that moment.
bool Sender::write_message(Send& send) {
  if (send.is_complete()) return true;  // cancelled while queued
  if (send.state == Send::State::kQueued) {
    if (send.is_paced && should_pause(send)) return false;
    const Protocol protocol = select_protocol(send);
    if (protocol == Protocol::kDeferred) return try_defer(send);
    if (protocol == Protocol::kRendezvous) {
      if (!try_start_rendezvous(send)) return false;
      send.peer.send_credit -= compute_rendezvous_cost(send.header.message.context);
      return true;
    }
    if (!try_start_eager(send)) return false;
    send.peer.send_credit -= compute_eager_cost(send.get_byte_count());
  } else if (send.state == Send::State::kReleased && !try_start_eager(send)) {
    return false;
  }
  if (!write_fragments(send, {PacketKind::kEagerData}, send.get_byte_count())) return false;
  send.finish_writing();
  return true;
}

bool Sender::try_start_eager(Send& send) {
  if (!try_write_eager(send.peer, send.header, send.buffer)) return false;
  send.state = Send::State::kEager;
  send.written_byte_count = static_cast<std::int64_t>(get_fragment_size(send.get_byte_count()));
  if (send.mode == SendMode::kOverlapped) send.transport = send.find_in_place_transport();
  return true;
}

bool Sender::try_start_rendezvous(Send& send) {
  const std::uint32_t slot_index = transfers_.allocate();
  TransferSlot slot(segment_, rank_, slot_index);
  send.is_withdrawable() ? slot.open_withdrawable() : slot.open();
  send.is_served_directly = !send.peer.is_local && outbox_.find_in_place_transport(send.peer) != nullptr;
  if (!write_slot_packet(send.peer, send.header, PacketKind::kRendezvous,
                         slot_index | (send.is_served_directly ? kServedBySenderFlag : 0))) {
    transfers_.free(slot_index);
    return false;
  }
  transfers_[slot_index] = {&send};
  send.slot_index = slot_index;
  send.state = Send::State::kAnnounced;
  if ((!send.peer.is_local && !send.is_served_directly) ||
      (send.mode == SendMode::kBuffered && !send.is_buffered_to_self())) {
    try_stage(send, /*is_awaited=*/false);
  }
  return true;
}

bool Sender::try_defer(Send& send) {
  const std::optional<std::uint32_t> index = deferred_.try_append(send.peer, send.header, &send, send.is_rendezvous);
  if (!index) return false;
  send.slot_index = *index;
  send.state = Send::State::kDeferred;
  if (send.mode == SendMode::kStandard || (send.mode == SendMode::kBuffered && !send.is_buffered_to_self())) {
    try_stage_deferred(send, /*is_awaited=*/false);
  }
  return true;
}

void Sender::submit_deferred(Peer& peer, const MatchKey& key, const DeferredMessage& message, Protocol protocol) {
  if (!message.send) {
    PacketHeader header = create_header({key.context, peer.rank, key.tag, message.signature}, message.byte_count);
    header.save_count = message.save_count;
    return protocol == Protocol::kEager ? submit_staged_eager(peer, header, message.staged)
                                        : submit_staged_rendezvous(peer, header, message.staged);
  }
  const Ref send(static_cast<Send*>(message.send.get()));
  send->state = Send::State::kReleased;
  outbox_.submit(peer, [this, send, protocol] {
    return protocol == Protocol::kEager ? write_message(*send) : try_start_rendezvous(*send);
  });
}

bool Sender::try_write_fragment(Peer& peer, PacketHeader header, ByteView& unsent) {
  const ByteView fragment = unsent.first(get_fragment_size(std::ssize(unsent)));
  header.is_last_range = fragment.size() == unsent.size();
  const auto fill = [&](MutableByteView payload) { std::copy(fragment.begin(), fragment.end(), payload.begin()); };
  if (!outbox_.try_write(peer, header, fragment.size(), fill)) return false;
  unsent = unsent.subspan(fragment.size());
  return true;
}

void Sender::submit_staged_eager(Peer& peer, PacketHeader header, StagedRange staged) {
  const ByteView bytes = send_buffer_.get_bytes().subspan(staged.offset, header.message.byte_count);
  outbox_.submit(peer, [this, &peer, header, staged, bytes, unsent = bytes]() mutable {
    do {
      if (!try_write_fragment(peer, header, unsent)) return false;
      header.kind = PacketKind::kEagerData;
    } while (!unsent.empty());
    free_range(peer, staged, std::ssize(bytes));
    return true;
  });
}

void Sender::submit_staged_rendezvous(Peer& peer, const PacketHeader& header, StagedRange staged) {
  const std::uint32_t slot_index = transfers_.allocate();
  transfers_[slot_index] = {nullptr, staged, header.message.byte_count};
  TransferSlot slot(segment_, rank_, slot_index);
  slot.open();
  slot.try_mark_staged(staged.offset);
  outbox_.submit(peer, [this, &peer, header, slot_index] {
    return write_slot_packet(peer, header, PacketKind::kRendezvous, slot_index);
  });
}

bool Sender::write_slot_packet(Peer& peer, PacketHeader header, PacketKind kind, std::uint32_t slot_index) {
  header.kind = kind;
  return outbox_.try_write(peer, header, sizeof slot_index, [&](MutableByteView payload) {
    std::memcpy(payload.data(), &slot_index, sizeof slot_index);
  });
}

bool Sender::write_fragments(Send& send, PacketHeader header, std::int64_t end_offset) {
  while (send.written_byte_count < end_offset) {
    if (send.is_paced && should_pause(send)) return false;
    const std::size_t size = get_fragment_size(end_offset - send.written_byte_count);
    const auto fill = [&](MutableByteView payload) {
      if (send.is_paced) return send.buffer.pack(send.written_byte_count, payload);
      send.peer.fragment_writer.write(send.buffer, send.written_byte_count, payload);
    };
    header.is_last_range = send.written_byte_count + static_cast<std::int64_t>(size) == end_offset;
    if (send.transport != nullptr) {
      outbox_.write_in_place(send.peer, header, send.get_contiguous_bytes().subspan(send.written_byte_count, size));
    } else if (!outbox_.try_write(send.peer, header, size, fill)) {
      return false;
    }
    send.written_byte_count += static_cast<std::int64_t>(size);
  }
  return true;
}

void Sender::stream_range(Peer& peer, const PacketHeader& clearance) {
  Ref<Send> send = transfers_[clearance.transfer.slot_index].send;
  if (!send) return stream_staged_range(peer, clearance);
  send->state = Send::State::kStreaming;
  if (clearance.is_last_range) transfers_.free(send->slot_index);
  outbox_.submit(peer, [this, send, range = clearance.transfer, is_last_range = clearance.is_last_range] {
    // A link closes only after it has released all payloads.
    send->transport = send->find_in_place_transport();
    if (!write_fragments(*send, {.kind = PacketKind::kData, .transfer = range}, range.end_offset)) return false;
    if (is_last_range) {
      send->stall_start = {};
      send->finish_writing();
    } else if (send->transport != nullptr) {
      send->transport->request_release(send->peer.rank, [] {});
    }
    return true;
  });
}

void Sender::stream_staged_range(Peer& peer, const PacketHeader& clearance) {
  const TransferFields& range = clearance.transfer;
  const Transfer transfer = transfers_[range.slot_index];
  if (clearance.is_last_range) transfers_.free(range.slot_index);
  ByteView unsent = send_buffer_.get_bytes().subspan(transfer.staged.offset + range.begin_offset,
                                                     range.end_offset - range.begin_offset);
  outbox_.submit(peer, [this, &peer, clearance, transfer, unsent]() mutable {
    while (!unsent.empty()) {
      if (!try_write_fragment(peer, {.kind = PacketKind::kData, .transfer = clearance.transfer}, unsent)) return false;
    }
    if (!clearance.is_last_range) return true;
    free_range(peer, transfer.staged, transfer.staged_byte_count);
    --directly_served_count_;
    return true;
  });
}

std::optional<StagedRange> Sender::allocate_range(const Send& send, bool is_awaited) {
  const SendAccount account =
      is_awaited || send.mode == SendMode::kStandard ? SendAccount::kAwaited : SendAccount::kUnawaited;
  const std::optional<std::size_t> offset = send_buffer_.allocate(send.get_byte_count(), account);
  if (!offset) return std::nullopt;
  ++send.peer.staged_message_count;
  if (account == SendAccount::kAwaited)
    send.peer.awaited_byte_count += static_cast<std::int32_t>(send.get_byte_count());
  return StagedRange{static_cast<std::uint32_t>(*offset), account};
}

void Sender::free_range(Peer& peer, StagedRange staged, std::int64_t byte_count) {
  send_buffer_.free(staged.offset, byte_count, staged.account);
  --peer.staged_message_count;
  if (staged.account == SendAccount::kAwaited) peer.awaited_byte_count -= static_cast<std::int32_t>(byte_count);
}

// The copy stops as soon as a clearance claims the slot.
void Sender::try_stage(Send& send, bool is_awaited) {
  if (!send.is_stageable() || send.is_complete() || send.state != Send::State::kAnnounced) return;
  // A receiver on another node withdraws the envelope without claiming the slot.
  if (send.is_cancel_requested && !send.peer.is_local) return;
  TransferSlot slot(segment_, rank_, send.slot_index);
  if (!slot.is_open()) return;
  const std::optional<StagedRange> staged = allocate_range(send, is_awaited);
  if (!staged) return;
  const std::int64_t byte_count = send.get_byte_count();
  for (std::int64_t position = 0; position < byte_count && slot.is_open(); position += kStagingChunkSize) {
    const std::int64_t size = std::min(kStagingChunkSize, byte_count - position);
    send.buffer.pack(position, send_buffer_.get_bytes().subspan(staged->offset + position, size));
  }
  if (!slot.try_mark_staged(staged->offset)) return free_range(send.peer, *staged, byte_count);
  send.complete();
  directly_served_count_ += send.is_served_directly ? 1 : 0;
  transfers_[send.slot_index] = {nullptr, *staged, byte_count};
}

void Sender::try_stage_deferred(Send& send, bool is_awaited) {
  if (!send.is_stageable() || (send.mode != SendMode::kBuffered && deferred_.should_throttle(send.peer))) return;
  const std::optional<StagedRange> staged = allocate_range(send, is_awaited);
  if (!staged) return;
  const std::int64_t byte_count = send.get_byte_count();
  if (byte_count > 0) send.buffer.pack(0, send_buffer_.get_bytes().subspan(staged->offset, byte_count));
  DeferredMessage& message = deferred_.get_message(send.slot_index);
  message.staged = *staged;
  send.state = Send::State::kReleased;
  send.complete();
  message.send = nullptr;
}

// If a receive has matched the envelope, kCancel has no effect and the clearance completes the send.
void Sender::cancel(Send& send) {
  if (send.is_complete() || std::exchange(send.is_cancel_requested, true)) return;
  if (send.state == Send::State::kQueued) {
    complete_cancellation(send);
  } else if (send.state == Send::State::kDeferred) {
    send.state = Send::State::kReleased;
    complete_cancellation(send);
    deferred_.cancel(send.peer, send.slot_index);
  } else if (send.state == Send::State::kAnnounced || send.state == Send::State::kReleased) {
    send.stall_start = {};
    outbox_.submit(send.peer, [this, send = Ref(&send)] {
      // While this job waits, a clearance or the answer to a withdrawal may pass the slot to another send.
      if (send->state != Send::State::kAnnounced || transfers_[send->slot_index].send.get() != send.get()) return true;
      return write_slot_packet(send->peer, send->header, PacketKind::kCancel, send->slot_index);
    });
  }
}

// The slot stays allocated until the receiver's kCancelled.
void Sender::try_withdraw(Send& send) {
  if (send.is_complete() || send.state != Send::State::kAnnounced) return;
  if (!TransferSlot(segment_, rank_, send.slot_index).try_withdraw()) return;
  ++withdrawal_count_;
  complete_cancellation(send);
}

void Sender::complete_cancellation(Send& send) {
  user_message_count_ -= is_library_context(send.header.message.context) ? 0 : 1;
  send.mark_cancelled();
  send.complete();
}

void Sender::handle_packet(Peer& peer, const PacketHeader& header) {
  if (header.kind == PacketKind::kClearance || header.kind == PacketKind::kDirectClearance)
    return stream_range(peer, header);
  const Transfer& transfer = transfers_[header.transfer.slot_index];
  if (header.kind == PacketKind::kCancelled) {
    if (transfer.send->is_complete()) {
      --withdrawal_count_;
    } else {
      complete_cancellation(*transfer.send);
    }
  } else if (transfer.send) {
    transfer.send->complete();
  } else if (header.is_last_range) {
    free_range(peer, transfer.staged, transfer.staged_byte_count);
  } else {
    return;
  }
  transfers_.free(header.transfer.slot_index);
}

const TypedBuffer* Sender::find_source_buffer(const Peer& peer, std::uint32_t slot_index) const {
  return peer.rank == rank_ ? &transfers_[slot_index].send->buffer : nullptr;
}

std::string Sender::describe_buffering_limit(std::int64_t byte_count) const {
  return format_text("rank {} {}: post the receive first with MPI_Irecv, or use MPI_Sendrecv", rank_,
                     send_buffer_.describe_shortage(byte_count));
}

}  // namespace libra
