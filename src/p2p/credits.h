// Credit flow control: it bounds a receiver's memory for messages that have left their senders and are unreceived.
//
// A receiver gives each sender an allowance, and the sum of all allowances is at most kInitialCreditBudget (or
// kMinInitialAllowance per rank) plus kGrowthCreditBudget. An eager message takes its size plus kEnvelopeCost from the
// sender's credit until it is received, and a rendezvous of the program takes kEnvelopeCost. A message of the program
// that lacks credit joins DeferredSends. A library message is then a rendezvous, which stays open and takes none.
// Allowances grow with the traffic that arrives; when the budget runs short, those of idle senders are recalled.
#pragma once

#include "base/clock.h"
#include "p2p/outbox.h"
#include "p2p/packet_service.h"

namespace libra {

inline constexpr std::int64_t kMaxEagerSize = 1 * kMiB;
// An upper bound on a receiver's memory for one unexpected message, apart from the payload.
inline constexpr std::int32_t kEnvelopeCost = 192;
inline constexpr std::int32_t kInitialCreditBudget = 2 * kMiB;
inline constexpr std::int32_t kMinInitialAllowance = 256;
inline constexpr std::int32_t kGrowthCreditBudget = 6 * kMiB;
// The first grant.
inline constexpr std::int32_t kBaseAllowance = 16 * kKiB;

InitialAllowances compute_initial_allowances(const NodeSegment& segment);

constexpr std::int32_t compute_eager_cost(std::int64_t byte_count) {
  return kEnvelopeCost + static_cast<std::int32_t>(byte_count);
}

constexpr std::int32_t compute_rendezvous_cost(ContextId context) {
  return is_library_context(context) ? 0 : kEnvelopeCost;
}

enum class Protocol : std::uint8_t { kEager, kRendezvous, kDeferred };

class Credits final : public PacketService {
 public:
  Credits(PeerTable& peers, Outbox& outbox) : peers_(peers), outbox_(outbox) {}

  // The program's messages leave a quarter of the allowance to library traffic.
  static std::int32_t get_user_credit(const Peer& peer) { return peer.send_credit - peer.send_allowance / 4; }
  // For a new message.
  static bool can_send_eager(const Peer& peer, std::int64_t byte_count, ContextId context) {
    if (byte_count > kMaxEagerSize) return false;
    if (is_library_context(context)) return compute_eager_cost(byte_count) <= peer.send_credit;
    return compute_eager_cost(byte_count) <= get_user_credit(peer) && peer.deferred_count == 0;
  }
  // On one node a rendezvous is cheap, and unlike a deferred message it can be received without the sender. So it may
  // take half of that quarter.
  static bool can_announce_locally(const Peer& peer) {
    return peer.is_local && peer.send_credit - peer.send_allowance / 8 >= kEnvelopeCost;
  }

  // For the oldest unsent message of the program, which may take up to `budget`.
  static Protocol select_protocol(const Peer& peer, std::int64_t byte_count, bool needs_rendezvous,
                                  std::int64_t budget) {
    if (!needs_rendezvous && byte_count <= kMaxEagerSize && compute_eager_cost(byte_count) <= budget) {
      return Protocol::kEager;
    }
    return compute_deferred_cost(peer, byte_count, needs_rendezvous) <= budget ? Protocol::kRendezvous
                                                                               : Protocol::kDeferred;
  }
  // The least budget with which a message leaves. One that takes less time than the round trip of a rendezvous waits
  // until it can be eager.
  static std::int32_t compute_deferred_cost(const Peer& peer, std::int64_t byte_count, bool needs_rendezvous) {
    const bool is_short = byte_count <= (peer.is_local ? kMaxLocalShortSize : kMaxRemoteShortSize);
    return compute_eager_cost(is_short && !needs_rendezvous ? byte_count : 0);
  }

  // Grows the allowance to three times the peer's demand, which covers the messages of two steps. A small demand gets
  // five times, so that its credit stays below the threshold of refund and returns with the next message.
  void record_arrival(Peer& peer, std::int32_t cost, std::int64_t unsent_byte_count) {
    peer.has_recent_arrival = true;
    peer.is_recalled = false;
    peer.unconsumed_cost += cost;
    const std::int64_t demand = peer.unconsumed_cost + (unsent_byte_count <= kMaxEagerSize ? unsent_byte_count : 0);
    const std::int64_t required_allowance = std::max(3 * demand, std::min<std::int64_t>(5 * demand, kBaseAllowance));
    if (required_allowance > peer.receive_allowance) grow_allowance(peer, required_allowance);
  }
  // The peer has run out of credit with messages of `cost` left.
  void record_deferral(Peer& peer, std::int64_t cost) {
    if (deferring_sender_count_ > kMaxDoubledSenderCount) return;
    grow_allowance(peer, std::max(2 * std::int64_t{peer.receive_allowance}, 3 * cost));
  }
  // A library message well below the allowance is a rendezvous only if the peer runs ahead and has used up its credit.
  // Precedes record_arrival.
  void record_library_rendezvous(Peer& peer, std::int64_t byte_count) {
    const std::int64_t burst_length =
        byte_count <= std::int64_t{kMaxPayloadSize} ? kMinShortBurstLength : kMinBurstLength;
    if (!peer.is_local &&
        burst_length * compute_eager_cost(std::min(byte_count, kMaxEagerSize)) <= peer.receive_allowance)
      record_deferral(peer, peer.receive_allowance);
  }
  // With more deferring senders than a stencil has neighbours, larger allowances would serve only the first few.
  // That state lasts until few senders are left.
  bool is_incast() const { return is_incast_; }
  void set_deferring_sender_count(std::size_t count) {
    deferring_sender_count_ = count;
    is_incast_ = count > (is_incast_ ? kMaxDoubledSenderCount : kMaxNeighborCount);
  }
  // Fewer senders form an incast too, if the budget has no allowances for queues of this `cost`.
  void record_emptied_queue(std::int64_t cost) {
    is_incast_ |= deferring_sender_count_ > kMaxDoubledSenderCount &&
                  cost * static_cast<std::int64_t>(deferring_sender_count_) > kGrowthCreditBudget;
  }
  std::int32_t get_free_budget() const { return free_budget_; }
  // The part of the free budget that the PullScheduler has lent, and that allowances must not take.
  void set_lent_budget(std::int64_t amount) { lent_budget_ = amount; }
  // For a rank that reads an incast, whose first senders have got allowances that the window now needs.
  void recall_for_window();

  // Credit returns with the next packet to the peer, or in a packet of its own once much is owed.
  void refund(Peer& peer, std::int32_t cost) {
    const std::int32_t threshold = peer.receive_allowance >> (peer.is_local ? 2 : 1);
    const bool was_below_threshold = peer.unreturned_credit < threshold;
    peer.unreturned_credit += cost;
    if (was_below_threshold && peer.unreturned_credit >= threshold) return_credit(peer);
  }

  // Handles kCredit, kCreditGrant, kCreditRecall and kCreditYield.
  void handle_packet(Peer& peer, Packet& packet) override;

 private:
  static constexpr std::int64_t kMaxLocalShortSize = 1 * kKiB;
  static constexpr std::int64_t kMaxRemoteShortSize = 256 * kKiB;
  static constexpr std::int64_t kMinShortBurstLength = 2;
  // Above the multiples of record_arrival, so that the large messages of collectives leave the budget to halos.
  static constexpr std::int64_t kMinBurstLength = 6;
  static constexpr std::size_t kMaxDoubledSenderCount = 8;
  static constexpr std::size_t kMaxNeighborCount = 26;

  void grow_allowance(Peer& peer, std::int64_t required_allowance);
  void grant_credit(Peer& peer, std::int64_t amount);
  void return_credit(Peer& peer);
  void recall_idle_allowances(Duration interval, std::int32_t kept_allowance);
  void yield_unused_allowance(Peer& peer, std::int32_t kept_allowance);

  PeerTable& peers_;
  Outbox& outbox_;
  std::int32_t free_budget_ = kGrowthCreditBudget;
  std::size_t deferring_sender_count_ = 0;
  bool is_incast_ = false;
  std::int64_t lent_budget_ = 0;
  std::vector<Peer*> grantees_;  // the peers whose allowance exceeds the initial one
  TimePoint recall_time_;
};

}  // namespace libra
