#include "p2p/held_envelopes.h"

#include <algorithm>
#include <utility>

namespace libra {

void HeldEnvelopes::hold(Peer& peer, const PacketHeader& header, std::uint32_t slot_index) {
  Queue& queue = queues_[peer.rank];
  queue.peer = &peer;
  queue.envelopes.push_back({header, slot_index});
  peer.has_held_envelopes = true;
}

// Open sends are the latest ones.
void HeldEnvelopes::withdraw(const Peer& peer, std::uint32_t slot_index) {
  auto& envelopes = queues_.at(peer.rank).envelopes;
  const auto position = std::find_if(envelopes.rbegin(), envelopes.rend(),
                                     [&](const HeldEnvelope& envelope) { return envelope.slot_index == slot_index; });
  envelopes.erase(std::next(position).base());
}

void HeldEnvelopes::release(Peer& peer) {
  Queue& queue = queues_.at(peer.rank);
  if (!std::exchange(queue.has_job, true)) outbox_.submit(peer, [this, &queue] { return write_envelopes(queue); });
}

void HeldEnvelopes::release_all() {
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    Queue& queue = entry++->second;
    queue.ignores_credit = true;
    release(*queue.peer);
  }
}

bool HeldEnvelopes::write_envelopes(Queue& queue) {
  Peer& peer = *queue.peer;
  auto& envelopes = queue.envelopes;
  for (; !envelopes.empty() && (queue.ignores_credit || peer.send_credit >= 0); envelopes.pop_front()) {
    if (!try_write_(peer, envelopes.front().header, envelopes.front().slot_index)) return false;
  }
  queue.has_job = false;
  peer.has_held_envelopes = !envelopes.empty();
  if (!peer.has_held_envelopes) queues_.erase(peer.rank);
  return true;
}

bool HeldEnvelopes::has_match(const Peer& peer, std::span<const MatchKey> keys) const {
  return std::ranges::any_of(queues_.at(peer.rank).envelopes, [&](const HeldEnvelope& envelope) {
    const MessageFields& message = envelope.header.message;
    return std::ranges::any_of(keys, [&](const MatchKey& key) {
      return key.accepts({message.context, key.source, message.tag});
    });
  });
}

std::map<int, std::size_t> HeldEnvelopes::count_envelopes() const {
  std::map<int, std::size_t> counts;
  for (const auto& [rank, queue] : queues_) {
    if (!queue.envelopes.empty()) counts[rank] = queue.envelopes.size();
  }
  return counts;
}

}  // namespace libra
