#include "p2p/deferred_sends.h"

#include <cstring>

namespace libra {
namespace {

constexpr std::int64_t kMaxUnthrottledCost = 4 * kMiB;

std::vector<MatchKey> read_keys(ByteView payload, int destination) {
  std::vector<MatchKey> keys(payload.size() / sizeof(MatchKey));
  if (!keys.empty()) std::memcpy(keys.data(), payload.data(), payload.size());
  for (MatchKey& key : keys) key.source = destination;
  return keys;
}

}  // namespace

std::optional<std::uint32_t> DeferredSends::try_append(Peer& peer, const PacketHeader& header, Ref<Request> send,
                                                       bool needs_rendezvous) {
  const MessageFields& fields = header.message;
  const std::int32_t cost = Credits::compute_deferred_cost(peer, fields.byte_count, needs_rendezvous);
  if (!peer.has_reported_deferral) {
    DeferralFields deferral = describe_queue(peer);
    if (deferral.cost == 0) deferral.first_cost = cost;
    deferral.cost += cost;
    if (!outbox_.try_write(peer, {.kind = PacketKind::kDeferral, .deferral = deferral})) return std::nullopt;
    peer.has_reported_deferral = true;
  }
  Queue& queue = queues_.try_emplace(peer.rank, Queue{&peer}).first->second;
  const std::uint32_t index =
      entries_.append({fields.context, peer.rank, fields.tag},
                      {{std::move(send), {}, fields.byte_count, fields.signature, header.save_count, needs_rendezvous},
                       {queue.last_index, kNoEntry}});
  (queue.last_index == kNoEntry ? queue.first_index : entries_.get_message(queue.last_index).links.next) = index;
  queue.last_index = index;
  queue.cost += cost;
  ++peer.deferred_count;
  return index;
}

// What `function(Queue&)` submits may follow the jobs of later sends in the outbox. Those must still be deferred, even
// if the queue is empty by then.
template <typename Function>
void DeferredSends::update_queue(Peer& peer, const Function& function) {
  const auto entry = queues_.find(peer.rank);
  if (entry == queues_.end()) return;
  const std::uint32_t previous_count = peer.deferred_count;
  function(entry->second);
  if (entry->second.first_index == kNoEntry) queues_.erase(entry);
  if (peer.deferred_count == previous_count || !outbox_.has_backlog(peer)) return;
  ++peer.deferred_count;
  outbox_.submit(peer, [&peer] {
    --peer.deferred_count;
    return true;
  });
}

void DeferredSends::cancel(Peer& peer, std::uint32_t index) {
  update_queue(peer, [&](Queue& queue) {
    const ContextId context = entries_.get_key(index).context;
    remove(queue, index);
    promote_overtaking_messages(queue, context);
  });
}

void DeferredSends::release(Peer& peer) {
  update_queue(peer, [&](Queue& queue) {
    peer.send_credit -= static_cast<std::int32_t>(submit_in_order(queue, Credits::get_user_credit(peer)));
  });
}

void DeferredSends::release_all() {
  while (!queues_.empty()) {
    update_queue(*queues_.begin()->second.peer, [&](Queue& queue) {
      while (queue.first_index != kNoEntry) {
        queue.peer->send_credit -= submit_message(queue, queue.first_index, Protocol::kRendezvous);
      }
    });
  }
}

bool DeferredSends::should_throttle(const Peer& peer) const {
  const Queue& queue = queues_.at(peer.rank);
  return queue.cost > kMaxUnthrottledCost && !queue.is_stalled;
}

// A send that is deferred before the answer is written reports itself, and so does the first one after it.
void DeferredSends::handle_packet(Peer& peer, Packet& packet) {
  std::vector<MatchKey> keys = read_keys(packet.payload, peer.rank);
  const std::int64_t budget = packet.header.amount;
  std::int64_t cost = 0;
  peer.has_reported_deferral = false;
  release(peer);
  update_queue(peer, [&](Queue& queue) {
    cost = keys.empty() ? submit_in_order(queue, budget) : submit_matches(queue, std::move(keys), budget);
  });
  outbox_.submit(peer, [this, &peer, unused_budget = static_cast<std::int32_t>(budget - cost), is_empty = cost == 0] {
    DeferralFields deferral = describe_queue(peer);
    deferral.unused_budget = unused_budget;
    deferral.is_pull_empty = is_empty;
    peer.has_reported_deferral = false;
    return outbox_.try_write(peer, {.kind = PacketKind::kPullAnswer, .deferral = deferral});
  });
}

std::int32_t DeferredSends::compute_cost(const Queue& queue, std::uint32_t index) const {
  const DeferredMessage& message = get_message(index);
  return Credits::compute_deferred_cost(*queue.peer, message.byte_count, message.needs_rendezvous);
}

Protocol DeferredSends::select_protocol(const Queue& queue, std::uint32_t index, std::int64_t budget) const {
  if (index == kNoEntry) return Protocol::kDeferred;
  const DeferredMessage& message = get_message(index);
  return Credits::select_protocol(*queue.peer, message.byte_count, message.needs_rendezvous, budget);
}

std::int64_t DeferredSends::submit_in_order(Queue& queue, std::int64_t budget) {
  std::int64_t cost = 0;
  for (Protocol protocol{};
       (protocol = select_protocol(queue, queue.first_index, budget - cost)) != Protocol::kDeferred;) {
    cost += submit_message(queue, queue.first_index, protocol);
  }
  return cost;
}

// The budget includes an envelope for each key. What then remains goes to further matches of the keys, in turn.
std::int64_t DeferredSends::submit_matches(Queue& queue, std::vector<MatchKey> keys, std::int64_t budget) {
  std::int64_t cost = 0;
  std::int64_t reserved_cost = kEnvelopeCost * std::ssize(keys);
  const auto try_submit = [&](const MatchKey& key) {
    const bool is_first_match = reserved_cost > 0;
    reserved_cost -= is_first_match ? kEnvelopeCost : 0;
    const std::uint32_t index = entries_.find_oldest(key);
    const Protocol protocol = select_protocol(queue, index, budget - reserved_cost - cost);
    if (index == kNoEntry || (protocol == Protocol::kDeferred && !is_first_match)) return false;
    cost += submit_match(queue, index, protocol == Protocol::kEager ? protocol : Protocol::kRendezvous);
    return true;
  };
  while (!keys.empty()) std::erase_if(keys, std::not_fn(try_submit));
  return cost;
}

std::int32_t DeferredSends::submit_match(Queue& queue, std::uint32_t index, Protocol protocol) {
  const MatchKey& key = entries_.get_key(index);
  if (entries_.find_oldest(key.apply_wildcards(kTagWildcard)) != index) {
    const std::uint64_t sequence = entries_.get_arrival_number(index);
    std::uint64_t& highest_sequence = queue.overtaking_sequences[key.context];
    highest_sequence = std::max(highest_sequence, sequence);
    outbox_.send_control(*queue.peer, {.kind = PacketKind::kOvertaking, .order = {key.context, sequence}});
  }
  return submit_message(queue, index, protocol);
}

std::int32_t DeferredSends::submit_message(Queue& queue, std::uint32_t index, Protocol protocol) {
  const MatchKey key = entries_.get_key(index);
  const DeferredMessage message = get_message(index);
  const bool is_in_order = !queue.overtaking_sequences.contains(key.context) ||
                           entries_.find_oldest(key.apply_wildcards(kTagWildcard)) == index;
  queue.is_stalled &= index != queue.first_index;
  remove(queue, index);
  submit_message_(*queue.peer, key, message, protocol);
  if (is_in_order) promote_overtaking_messages(queue, key.context);
  return compute_eager_cost(protocol == Protocol::kEager ? message.byte_count : 0);
}

void DeferredSends::remove(Queue& queue, std::uint32_t index) {
  const auto [previous, next] = entries_.get_message(index).links;
  (previous == kNoEntry ? queue.first_index : entries_.get_message(previous).links.next) = next;
  (next == kNoEntry ? queue.last_index : entries_.get_message(next).links.previous) = previous;
  queue.cost -= compute_cost(queue, index);
  --queue.peer->deferred_count;
  entries_.unlink(index);
  entries_.free(index);
}

void DeferredSends::promote_overtaking_messages(Queue& queue, ContextId context) {
  const auto entry = queue.overtaking_sequences.find(context);
  if (entry == queue.overtaking_sequences.end()) return;
  const std::uint32_t index = entries_.find_oldest({context, queue.peer->rank, kAnyTag});
  const std::uint64_t end_sequence = index == kNoEntry ? entry->second + 1 : entries_.get_arrival_number(index);
  if (end_sequence > entry->second) queue.overtaking_sequences.erase(entry);
  outbox_.send_control(*queue.peer, {.kind = PacketKind::kPromotion, .order = {context, end_sequence}});
}

DeferralFields DeferredSends::describe_queue(const Peer& peer) const {
  const auto entry = queues_.find(peer.rank);
  if (entry == queues_.end()) return {};
  return {entry->second.cost, compute_cost(entry->second, entry->second.first_index)};
}

}  // namespace libra
