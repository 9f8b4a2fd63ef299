#include "p2p/receiver.h"

#include "base/opaque_value.h"
#include "p2p/background_progress.h"
#include "p2p/fragment_reader.h"
#include "p2p/sender.h"
#include "transport/transfer_slot.h"

namespace libra {
namespace {

constexpr std::int64_t kClearanceSize = 1 * kMiB;
constexpr std::int64_t kMaxReadSize = 64 * kMiB;

// Here and in Receive, one load of two fields that the caller has just stored would defeat store forwarding.
MatchKey create_key(const Envelope& envelope) { return {envelope.context, envelope.peer, make_opaque(envelope.tag)}; }

std::uint32_t read_slot_index(const Packet& packet) {
  std::uint32_t slot_index = 0;
  std::memcpy(&slot_index, packet.payload.data(), sizeof slot_index);
  return slot_index;
}

}  // namespace

class Receiver::Receive final : public PostedReceive, public Recycled<Receive> {
 public:
  Receive(Receiver& receiver, const TypedBuffer& buffer, const Envelope& envelope)
      : PostedReceive(create_key(envelope)),
        receiver(receiver),
        buffer{make_opaque(buffer.base), buffer.count, buffer.type},
        datatype(buffer.type),
        signature(envelope.signature) {}

  using Request::mark_complete;

  // Decides how many bytes of the message enter the buffer.
  void accept(const MatchKey& key, const Message& message) {
    Completion& completion = get_mutable_completion();
    const std::int64_t capacity = buffer.get_byte_count();
    completion.source = key.source;
    completion.tag = key.tag;
    completion.byte_count = std::min(message.byte_count, capacity);
    message_byte_count = message.byte_count;
    if (message.signature != signature ||
        (signature != 0 && message.byte_count != capacity && is_library_context(key.context))) {
      record_different_call();
    } else if (message.byte_count > capacity) {
      record_truncation();
    }
  }

  [[gnu::cold, gnu::noinline]] void record_different_call() {
    Completion& completion = get_mutable_completion();
    completion.byte_count = 0;
    completion.error.emplace(ErrorClass::kNotSame,
                             format_text("rank {} made a different collective call", completion.source));
  }

  [[gnu::cold, gnu::noinline]] void record_truncation() {
    Completion& completion = get_mutable_completion();
    completion.error.emplace(
        ErrorClass::kTruncate,
        format_text("message truncated: rank {} sent {} bytes with tag {}, but the receive buffer holds {} bytes",
                    completion.source, message_byte_count, completion.tag, completion.byte_count));
  }

  std::int64_t get_accepted_byte_count() const { return get_completion().byte_count; }

  // Takes the next fragment of the message, and drops what lies beyond the accepted bytes.
  void deliver(ByteView fragment) {
    const auto size = static_cast<std::int64_t>(fragment.size());
    const std::int64_t accepted_size = std::min(size, get_accepted_byte_count() - delivered_byte_count);
    if (accepted_size > 0) {
      read_fragment(fragment.first(accepted_size), buffer, delivered_byte_count,
                    receiver.cache_pressure_.exceeds_cache(buffer, message_byte_count));
    }
    delivered_byte_count += size;
  }

  std::optional<ByteView> find_later_message_buffer() const override {
    if (!later_save_count || !receiver.is_after_next_save(*later_save_count)) return std::nullopt;
    if (get_accepted_byte_count() == 0) return ByteView();
    const std::byte* data = buffer.get_contiguous_data();
    return data != nullptr ? std::optional(ByteView(data, get_accepted_byte_count())) : std::nullopt;
  }

  void mark_inspected() override { later_save_count.reset(); }

  void cancel() override {
    if (is_complete() || source != nullptr) return;
    get_mutable_completion().is_cancelled = true;
    mark_complete();
    receiver.posted_.remove(*this);
  }

  void collect_pending_operations(std::vector<PendingOperation>& operations) const override {
    if (is_complete()) return;
    const MatchKey& key = get_key();
    const Envelope envelope{key.context, source != nullptr ? source->rank : key.source, key.tag, signature};
    operations.push_back({false, envelope, buffer.get_byte_count(), source != nullptr});
  }

  Receiver& receiver;
  const TypedBuffer buffer;
  const Ref<const Datatype> datatype;
  Peer* source = nullptr;  // null until matched
  const std::uint32_t signature;
  std::uint32_t active_index = kNoEntry;
  std::uint32_t slot_index = 0;
  std::optional<std::uint16_t> later_save_count;  // of a message that was matched before that save
  PacketKind clearance_kind = PacketKind::kClearance;
  bool is_throttled = false;  // see must_wait_for_window; it changes only without an outstanding clearance
  std::int64_t message_byte_count = 0;
  std::int64_t delivered_byte_count = 0;
  std::int64_t cleared_byte_count = 0;
};

Receiver::Receiver(const NodeSegment& segment, Port& port, PeerTable& peers, Outbox& outbox, Credits& credits,
                   const Sender& sender, const CachePressure& cache_pressure, RankMeter& meter)
    : segment_(segment),
      cache_pressure_(cache_pressure),
      peers_(peers),
      outbox_(outbox),
      credits_(credits),
      sender_(sender),
      meter_(meter),
      payloads_(port) {}

Receiver::~Receiver() {
  for (const std::uint32_t index : unexpected_.list_in_arrival_order()) {
    const Message& message = unexpected_.get_message(index);
    if (message.is_eager && !message.has_inline_payload()) payloads_.drain(message.last_fragment, [](ByteView) {});
  }
}

[[gnu::flatten]] Ref<Request> Receiver::start_receive(const TypedBuffer& buffer, const Envelope& envelope) {
  auto receive = create_request<Receive>(*this, buffer, envelope);
  for (std::uint32_t index = 0; (index = unexpected_.take_oldest(receive->get_key())) != kNoEntry;) {
    if (try_reserve_unexpected(index)) [[likely]] {
      receive_unexpected(*receive, index);
      return receive;
    }
    discard_cancelled_message(index);
  }
  posted_.append(*receive);
  pulls_.record_posted_receive();
  return receive;
}

std::optional<Completion> Receiver::probe(const Envelope& envelope) {
  for (std::uint32_t index = 0; (index = unexpected_.find_oldest(create_key(envelope))) != kNoEntry;) {
    if (try_reserve_unexpected(index)) return describe_message(index);
    unexpected_.unlink(index);
    discard_cancelled_message(index);
  }
  return pulls_.has_sources() ? probe_overtaking(create_key(envelope)) : std::nullopt;
}

std::optional<Completion> Receiver::probe_overtaking(const MatchKey& key) {
  while (const auto entry = overtaking_.find(key)) {
    if (posted_.find_oldest(entry->key) != nullptr) break;
    if (try_reserve_unexpected(entry->index)) return describe_message(entry->index);
    overtaking_.remove(*entry);
    discard_cancelled_message(entry->index);
  }
  pulls_.record_failed_probe(key);
  return std::nullopt;
}

MatchedMessage Receiver::take_message(const Envelope& envelope) {
  std::uint32_t index = unexpected_.take_oldest(create_key(envelope));
  if (index == kNoEntry) {
    const auto entry = overtaking_.find(create_key(envelope));
    LIBRA_ASSERT(entry.has_value());
    overtaking_.remove(*entry);
    index = entry->index;
  }
  return {describe_message(index), index};
}

Ref<Request> Receiver::start_matched_receive(const TypedBuffer& buffer, const MatchedMessage& message) {
  const MatchKey& key = unexpected_.get_key(message.index);
  auto receive = create_request<Receive>(*this, buffer, Envelope{key.context, key.source, key.tag});
  receive_unexpected(*receive, message.index);
  receive->mark_inspected();  // The matched probe has reported the message.
  return receive;
}

Completion Receiver::describe_message(std::uint32_t index) const {
  const MatchKey& key = unexpected_.get_key(index);
  return {key.source, key.tag, unexpected_.get_message(index).byte_count};
}

void Receiver::handle_other_packet(Peer& peer, Packet& packet) {
  switch (packet.header.kind) {
    case PacketKind::kEagerData:
      return handle_eager_data(peer, packet);
    case PacketKind::kData:
      return handle_data(packet);
    case PacketKind::kCancel:
      return handle_cancel(peer, packet);
    case PacketKind::kOvertaking:
      peer.is_next_overtaking = true;
      next_overtaking_sequences_[peer.rank] = packet.header.order.sequence;
      return;
    case PacketKind::kPromotion:
      return handle_promotion(peer, packet.header.order);
    default:
      return handle_envelope(peer, packet);
  }
}

Receiver::Message Receiver::read_message(const Packet& packet) {
  const PacketHeader& header = packet.header;
  Message message{header.message.byte_count, header.message.signature, header.save_count,
                  header.kind == PacketKind::kEager};
  if (!message.is_eager) message.slot_index = read_slot_index(packet);
  return message;
}

[[gnu::noinline]] void Receiver::store_unexpected(Peer& peer, Packet& packet) {
  Message message = read_message(packet);
  if (message.has_inline_payload()) {
    std::ranges::copy(packet.payload, message.inline_payload);
  } else if (message.is_eager) {
    payloads_.append(message.last_fragment, packet);
  }
  const MessageFields& fields = packet.header.message;
  const MatchKey key{fields.context, peer.rank, fields.tag};
  peer.incoming_index = unexpected_.append(key, message);
  if (pulls_.has_sources()) pulls_.record_unexpected_message(key);
  peer.is_incoming_matched = false;
  meter_.add_unexpected_bytes(message.get_memory_size());
}

[[gnu::noinline]] void Receiver::store_overtaking(Peer& peer, Packet& packet) {
  peer.is_next_overtaking = false;
  store_unexpected(peer, packet);
  const std::uint32_t index = peer.incoming_index;
  unexpected_.unlink(index);
  overtaking_.add({unexpected_.get_key(index), next_overtaking_sequences_.extract(peer.rank).mapped(), index});
}

[[gnu::noinline]] void Receiver::handle_promotion(const Peer& peer, const OrderFields& order) {
  while (const auto entry = overtaking_.find_before(order.context, peer.rank, order.sequence)) admit_message(*entry);
}

bool Receiver::match_overtaking_messages() {
  std::vector<MatchKey> keys;
  posted_.visit_receives([&](const PostedReceive& receive) {
    if (overtaking_.find(receive.get_key())) keys.push_back(receive.get_key());
  });
  bool has_match = false;
  for (const MatchKey& key : keys) {
    while (const auto entry = overtaking_.find(key)) {
      const PostedReceive* receive = posted_.find_oldest(entry->key);
      if (receive == nullptr || receive->get_key().tag == kAnyTag) break;
      admit_message(*entry);
      has_match = true;
    }
  }
  return has_match;
}

void Receiver::admit_message(const OvertakingMessages::Entry& entry) {
  overtaking_.remove(entry);
  const Ref receive(static_cast<Receive*>(posted_.find_oldest(entry.key)));
  if (!receive) return unexpected_.link(entry.index);
  if (!try_reserve_unexpected(entry.index)) return discard_cancelled_message(entry.index);
  posted_.remove(*receive);
  receive_unexpected(*receive, entry.index);
}

[[gnu::flatten]] void Receiver::handle_envelope(Peer& peer, Packet& packet) {
  const MatchKey key{packet.header.message.context, peer.rank, packet.header.message.tag};
  const Message message = read_message(packet);
  arrived_user_message_count_ += is_library_context(key.context) ? 0 : 1;
  if (!message.is_eager && is_library_context(key.context))
    credits_.record_library_rendezvous(peer, message.byte_count);
  credits_.record_arrival(
      peer, message.is_eager ? compute_eager_cost(message.byte_count) : compute_rendezvous_cost(key.context),
      message.is_eager ? 0 : message.byte_count);
  if (peer.is_next_overtaking) [[unlikely]] {
    return store_overtaking(peer, packet);
  }

  const Ref receive(static_cast<Receive*>(posted_.find_oldest(key)));
  if (!receive) return store_unexpected(peer, packet);
  if (!try_reserve_message(peer.rank, message)) [[unlikely]] {
    return confirm_cancellation(peer, key.context, message.slot_index);
  }
  posted_.remove(*receive);
  accept_envelope(*receive, peer, key, message);
  if (!message.is_eager) return start_transfer(*receive, message.slot_index);
  receive->deliver(packet.payload);
  continue_eager(*receive);
}

void Receiver::handle_eager_data(Peer& peer, Packet& packet) {
  if (!peer.is_incoming_matched) {
    return payloads_.append(unexpected_.get_message(peer.incoming_index).last_fragment, packet);
  }
  const Ref<Receive> receive = active_receives_[peer.incoming_index];
  ++delivered_fragment_count_;
  receive->deliver(packet.payload);
  continue_eager(*receive);
}

void Receiver::handle_data(const Packet& packet) {
  const Ref<Receive> receive = active_receives_[packet.header.transfer.receive_index];
  ++delivered_fragment_count_;
  receive->deliver(packet.payload);
  if (receive->delivered_byte_count == receive->get_accepted_byte_count()) complete(*receive);
  if (receive->source->is_local) return;
  RemoteSource& source = remote_sources_[receive->source->rank];
  source.cleared_byte_count -= std::ssize(packet.payload);
  clearance_window_.record_arrival(std::ssize(packet.payload));
  throttled_byte_count_ -= receive->is_throttled ? std::ssize(packet.payload) : 0;
  resume_throttled_receives();
  resume_uncleared_receives();
  resume_share_limited_receives(source);
  if (!receive->is_complete()) send_clearances(*receive);
}

void Receiver::handle_cancel(Peer& peer, const Packet& packet) {
  const MatchKey key{packet.header.message.context, peer.rank, packet.header.message.tag};
  const std::uint32_t slot_index = read_slot_index(packet);
  const auto has_slot = [&](const Message& message) {
    return !message.is_eager && (message.slot_index & ~kServedBySenderFlag) == slot_index;
  };
  auto entry = overtaking_.find(key);
  while (entry && !has_slot(unexpected_.get_message(entry->index))) entry = overtaking_.find(key, entry->sequence + 1);
  const std::uint32_t index = entry ? entry->index : unexpected_.find_if(key, has_slot);
  if (index == kNoEntry) return;
  // The sender of a staged message has stopped waiting for the cancellation.
  if (peer.is_local && TransferSlot(segment_, peer.rank, slot_index).claim_unless_staged()) return;
  entry ? overtaking_.remove(*entry) : unexpected_.unlink(index);
  discard_cancelled_message(index);
}

[[gnu::noinline]] bool Receiver::try_reserve_slot(int source, std::uint32_t slot_index) {
  return !peers_.get_peer(source).is_local || TransferSlot(segment_, source, slot_index).try_reserve();
}

[[gnu::noinline]] void Receiver::discard_cancelled_message(std::uint32_t index) {
  const MatchKey key = unexpected_.get_key(index);
  const Message message = unexpected_.get_message(index);
  meter_.add_unexpected_bytes(-message.get_memory_size());
  unexpected_.free(index);
  confirm_cancellation(peers_.get_peer(key.source), key.context, message.slot_index);
}

[[gnu::noinline]] void Receiver::confirm_cancellation(Peer& peer, ContextId context, std::uint32_t slot_index) {
  arrived_user_message_count_ -= is_library_context(context) ? 0 : 1;
  record_consumption(peer, compute_rendezvous_cost(context));
  outbox_.send_control(peer, {.kind = PacketKind::kCancelled, .transfer = {slot_index & ~kServedBySenderFlag}});
}

[[gnu::flatten, gnu::noinline]] void Receiver::receive_unexpected(Receive& receive, std::uint32_t index) {
  const MatchKey key = unexpected_.get_key(index);
  const Message message = unexpected_.get_message(index);
  unexpected_.free(index);
  meter_.add_unexpected_bytes(-message.get_memory_size());
  accept_envelope(receive, peers_.get_peer(key.source), key, message);
  if (!message.is_eager) return start_transfer(receive, message.slot_index);
  if (message.has_inline_payload()) {
    receive.deliver(ByteView(message.inline_payload, message.byte_count));
  } else {
    payloads_.drain(message.last_fragment, [&](ByteView fragment) { receive.deliver(fragment); });
  }
  continue_eager(receive);
}

void Receiver::accept_envelope(Receive& receive, Peer& peer, const MatchKey& key, const Message& message) {
  receive.source = &peer;
  receive.accept(key, message);
  if (is_after_next_save(message.save_count) && !is_library_context(key.context)) {
    receive.later_save_count = message.save_count;
    later_messages_ = {later_messages_.count + 1, {key.context, key.source, key.tag}};
  }
}

// Only the source's latest eager message can lack fragments, because a sender writes them before its next envelope.
void Receiver::continue_eager(Receive& receive) {
  Peer& peer = *receive.source;
  if (receive.delivered_byte_count == receive.message_byte_count) {
    record_consumption(peer, compute_eager_cost(receive.message_byte_count));
    complete(receive);
  } else if (receive.active_index == kNoEntry) {
    activate(receive);
    peer.incoming_index = receive.active_index;
    peer.is_incoming_matched = true;
  }
}

[[gnu::noinline]] void Receiver::start_transfer(Receive& receive, std::uint32_t slot_index) {
  Peer& peer = *receive.source;
  record_consumption(peer, compute_rendezvous_cost(receive.get_key().context));
  if ((slot_index & kServedBySenderFlag) != 0) receive.clearance_kind = PacketKind::kDirectClearance;
  slot_index &= ~kServedBySenderFlag;
  receive.slot_index = slot_index;
  receive.is_throttled = is_library_context(receive.get_key().context);
  activate(receive);
  if (peer.is_local && try_read_payload(receive)) {
    outbox_.send_control(peer, {.kind = PacketKind::kServed, .is_last_range = true, .transfer = {slot_index}});
    return complete(receive);
  }
  if (receive.get_accepted_byte_count() > 0) return send_clearances(receive);
  const PacketHeader header{.kind = receive.clearance_kind, .is_last_range = true, .transfer = {slot_index}};
  // No data will follow, and the sender needs this packet even if the program makes no further call.
  outbox_.submit(peer, [this, receive = Ref(&receive), header] {
    if (!outbox_.try_write(*receive->source, header)) return false;
    complete(*receive);
    return true;
  });
}

// Reads from the send buffer or from a send of this rank. Otherwise it claims the slot, and the sender has to stream.
bool Receiver::try_read_payload(Receive& receive) {
  TransferSlot slot(segment_, receive.source->rank, receive.slot_index);
  const std::int64_t byte_count = receive.get_accepted_byte_count();
  if (!slot.claim_unless_staged()) {
    const TypedBuffer* source = sender_.find_source_buffer(*receive.source, receive.slot_index);
    if (source != nullptr && byte_count > 0) copy_typed_buffer(*source, receive.buffer);
    return source != nullptr;
  }
  std::byte* const data = receive.buffer.get_contiguous_data();
  const std::int64_t max_size = data != nullptr ? kMaxReadSize : std::int64_t{kMaxPayloadSize};
  Bytes packed(data != nullptr ? 0 : std::min(max_size, byte_count));
  for (std::int64_t offset = 0; offset < byte_count; offset += max_size) {
    const MutableByteView output(data != nullptr ? data + offset : packed.data(),
                                 std::min(max_size, byte_count - offset));
    slot.read_staged_bytes(offset, output);
    if (data == nullptr) receive.buffer.unpack(offset, output);
  }
  return true;
}

// A collective waits for all of its senders, so the overflow would gain it nothing, and small ranges cost more packets.
bool Receiver::must_wait_for_window(const Receive& receive) const {
  const std::int64_t size = std::min(receive.get_accepted_byte_count() - receive.cleared_byte_count, kClearanceSize);
  return receive.is_throttled && throttled_byte_count_ + size > ClearanceWindow::kWindowSize;
}

// A sender on this node writes only into free mailbox space, so it gets one clearance for everything.
void Receiver::send_clearances(Receive& receive) {
  const std::int64_t byte_count = receive.get_accepted_byte_count();
  while (receive.cleared_byte_count < byte_count) {
    std::int64_t size = byte_count - receive.cleared_byte_count;
    if (!receive.source->is_local) {
      const bool has_window = clearance_window_.has_space(std::min(size, kClearanceSize));
      if (!has_window && receive.delivered_byte_count < receive.cleared_byte_count) return;
      if (must_wait_for_window(receive)) {
        if (receive.delivered_byte_count < receive.cleared_byte_count) return;
        BackgroundProgress::request_update();
        return throttled_receives_.push_back(&receive);
      }
      RemoteSource& source = remote_sources_[receive.source->rank];
      if (!has_window && source.cleared_byte_count >= ClearanceWindow::kMaxOverflowShare) {
        BackgroundProgress::request_update();
        ++share_limited_count_;
        return source.share_limited_receives.push_back(&receive);
      }
      if (!has_window && clearance_window_.is_overflow_full()) {
        BackgroundProgress::request_update();
        return uncleared_receives_.push_back(&receive);
      }
      const std::int64_t overflow_size =
          receive.delivered_byte_count > 0 ? ClearanceWindow::kMaxOverflowShare : std::int64_t{kMaxPayloadSize};
      size = std::min(size, has_window ? kClearanceSize : overflow_size);
      throttled_byte_count_ += receive.is_throttled ? size : 0;
      clearance_window_.record_clearance(size);
      source.cleared_byte_count += size;
    }
    const TransferFields range{receive.slot_index, receive.active_index, receive.cleared_byte_count,
                               receive.cleared_byte_count + size};
    receive.cleared_byte_count = range.end_offset;
    outbox_.send_control(
        *receive.source,
        {.kind = receive.clearance_kind, .is_last_range = range.end_offset == byte_count, .transfer = range});
  }
}

void Receiver::resume_throttled_receives() {
  while (!throttled_receives_.empty() && !must_wait_for_window(*throttled_receives_.front())) {
    Receive& receive = *throttled_receives_.front();
    throttled_receives_.pop_front();
    send_clearances(receive);
  }
}

void Receiver::resume_uncleared_receives() {
  while (!uncleared_receives_.empty() && !clearance_window_.is_overflow_full()) {
    Receive& receive = *uncleared_receives_.front();
    uncleared_receives_.pop_front();
    send_clearances(receive);
  }
}

// A receive that moves to uncleared_receives_ ends the loop. Its data will resume the next one.
void Receiver::resume_share_limited_receives(RemoteSource& source) {
  while (!source.share_limited_receives.empty() && (source.cleared_byte_count < ClearanceWindow::kMaxOverflowShare ||
                                                    clearance_window_.has_space(kClearanceSize))) {
    Receive& receive = *source.share_limited_receives.front();
    source.share_limited_receives.pop_front();
    --share_limited_count_;
    send_clearances(receive);
    if (receive.cleared_byte_count == receive.delivered_byte_count) return;
  }
}

void Receiver::handle_clearance_stall(TimePoint now, bool is_forced) {
  if (clearance_window_.handle_stall(now, is_forced)) {
    for (Receive* receive : throttled_receives_) receive->is_throttled = false;
    resume_throttled_receives();
  }
  resume_uncleared_receives();
}

[[gnu::noinline]] void Receiver::activate(Receive& receive) {
  receive.active_index = active_receives_.allocate();
  active_receives_[receive.active_index] = &receive;
}

// The caller holds a reference to `receive`.
void Receiver::complete(Receive& receive) {
  received_user_message_count_ += is_library_context(receive.get_key().context) ? 0 : 1;
  receive.mark_complete();
  if (receive.active_index != kNoEntry) active_receives_.free(receive.active_index);
}

std::set<int> Receiver::list_active_sources() const {
  std::set<int> ranks;
  for (std::uint32_t index = 0; index < active_receives_.get_end_index(); ++index) {
    if (const Ref<Receive>& receive = active_receives_[index]) ranks.insert(receive->source->rank);
  }
  return ranks;
}

std::set<const Peer*> Receiver::list_awaited_senders(std::size_t max_visit_count) const {
  std::set<const Peer*> peers = pulls_.list_pulled_sources(max_visit_count);
  for (std::uint32_t index = 0; index < active_receives_.get_end_index() && index < max_visit_count; ++index) {
    const Ref<Receive>& receive = active_receives_[index];
    if (receive && (receive->source->is_local || receive->clearance_kind == PacketKind::kDirectClearance))
      peers.insert(receive->source);
  }
  return peers;
}

std::vector<UnreceivedMessage> Receiver::list_unreceived_messages() const {
  std::vector<UnreceivedMessage> messages;
  for (const std::uint32_t index : unexpected_.list_in_arrival_order()) {
    const MatchKey& key = unexpected_.get_key(index);
    const Message& message = unexpected_.get_message(index);
    messages.push_back({{key.context, key.source, key.tag, message.signature}, message.byte_count});
  }
  return messages;
}

LaterMessages Receiver::increment_save_count() {
  ++save_count_;
  return std::exchange(later_messages_, {});
}

}  // namespace libra
