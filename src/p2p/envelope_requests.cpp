#include "p2p/envelope_requests.h"

#include <cstring>
#include <map>

#include "p2p/credits.h"

namespace libra {
namespace {

// Further keys follow in later rounds.
constexpr std::size_t kMaxKeysPerRequest = 64;
constexpr std::size_t kMaxProbedKeyCount = 4096;

}  // namespace

void EnvelopeRequests::record_failed_probe(const MatchKey& key) {
  if (key.source != kAnySource && !Credits::is_saturated(peers_.get_peer(key.source))) return;
  if (probed_keys_.size() < kMaxProbedKeyCount) probed_keys_.emplace(key.context, key.source, key.tag);
}

void EnvelopeRequests::send_if_due(TimePoint now) {
  if (now < next_round_time_) return;
  next_round_time_ = now + kInterval;
  ++round_count_;
  std::vector<Peer*> stalled_peers;
  auto previous_counts = std::exchange(saturated_round_counts_, {});
  peers_.visit_peers([&](Peer& peer) {
    const bool has_consumption = std::exchange(peer.has_recent_consumption, false);
    if (!Credits::is_saturated(peer)) return;
    const int count = saturated_round_counts_[peer.rank] = previous_counts[peer.rank] + 1;
    if (!has_consumption || count > kMaxSaturatedRoundCount) stalled_peers.push_back(&peer);
  });
  const auto probed_keys = std::exchange(probed_keys_, {});
  if (stalled_peers.empty()) return;

  std::map<int, std::vector<MatchKey>> keys_by_source;
  const auto add_key = [&](const MatchKey& key) {
    if (!is_library_context(key.context)) keys_by_source[key.source].push_back(key);
  };
  posted_.visit_keys(add_key);
  for (const auto& [context, source, tag] : probed_keys) add_key({context, source, tag});
  for (Peer* peer : stalled_peers) {
    send_request(*peer, keys_by_source[peer->rank]);
    send_request(*peer, keys_by_source[kAnySource]);
  }
}

// A request that finds no space is dropped, since the next round repeats it.
void EnvelopeRequests::send_request(Peer& peer, const std::vector<MatchKey>& keys) {
  if (keys.empty() || outbox_.has_backlog(peer)) return;
  const std::size_t key_count = std::min(keys.size(), kMaxKeysPerRequest);
  outbox_.try_write(peer, {PacketKind::kEnvelopeRequest}, key_count * sizeof(MatchKey), [&](MutableByteView payload) {
    for (std::size_t index = 0; index < key_count; ++index) {
      const MatchKey& key = keys[(round_count_ * key_count + index) % keys.size()];
      std::memcpy(&payload[index * sizeof key], &key, sizeof key);
    }
  });
}

std::vector<MatchKey> EnvelopeRequests::read_keys(ByteView payload) {
  std::vector<MatchKey> keys(payload.size() / sizeof(MatchKey));
  std::memcpy(keys.data(), payload.data(), keys.size() * sizeof(MatchKey));
  return keys;
}

}  // namespace libra
