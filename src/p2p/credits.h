// Credit flow control: it bounds the memory of messages whose sends have completed but that are still unreceived.
//
// A receiver gives each sender an allowance, and the sum of all allowances is at most kInitialCreditBudget (or
// kMinInitialAllowance per rank) plus kGrowthCreditBudget and kStallCreditBudget. An eager message takes its size plus
// kEnvelopeCost from the sender's credit until it is received. A staged message takes kEnvelopeCost, except the first,
// which is free. A send without credit is a rendezvous that stays open, so credit never decides whether a safe program
// progresses. Only a sender that would otherwise deadlock overdraws its credit, and then holds its later envelopes
// back. Allowances grow with the traffic that arrives; when the budget runs short, those of idle senders are recalled.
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
// Only for the saturated senders of a stalled receiver, because a peer that computes does not answer a recall.
inline constexpr std::int32_t kStallCreditBudget = 1 * kMiB;
// The first grant.
inline constexpr std::int32_t kBaseAllowance = 16 * kKiB;

constexpr std::int32_t compute_initial_allowance(int rank_count) {
  return std::max(kMinInitialAllowance, kInitialCreditBudget / rank_count);
}

constexpr std::int32_t compute_eager_cost(std::int64_t byte_count) {
  return kEnvelopeCost + static_cast<std::int32_t>(byte_count);
}

class Credits final : public PacketService {
 public:
  Credits(PeerTable& peers, Outbox& outbox) : peers_(peers), outbox_(outbox) {}

  // The program's eager messages leave a quarter of the allowance to library traffic and staged messages.
  static bool can_send_eager(const Peer& peer, std::int64_t byte_count, ContextId context) {
    const std::int32_t reserve = is_library_context(context) ? 0 : peer.send_allowance / 4;
    return byte_count <= kMaxEagerSize && compute_eager_cost(byte_count) + reserve <= peer.send_credit;
  }
  static void charge_eager_send(Peer& peer, std::int64_t byte_count) {
    peer.send_credit -= compute_eager_cost(byte_count);
  }

  static bool can_stage(const Peer& peer) {
    return peer.staged_message_count == 0 || peer.send_credit >= kEnvelopeCost;
  }
  static void charge_staged_send(Peer& peer) {
    if (peer.staged_message_count++ > 0) peer.send_credit -= kEnvelopeCost;
  }
  static void refund_staged_send(Peer& peer) {
    if (--peer.staged_message_count > 0) peer.send_credit += kEnvelopeCost;
  }

  // Grows the allowance to three times the peer's demand, which covers the messages of two steps. A small demand gets
  // five times, so that its credit stays below the threshold of record_consumption and returns with the next message.
  void record_arrival(Peer& peer, bool is_eager, std::int64_t byte_count) {
    peer.has_recent_arrival = true;
    peer.is_recalled = false;
    peer.unconsumed_cost += compute_eager_cost(is_eager ? byte_count : 0);
    const std::int64_t demand = peer.unconsumed_cost + (!is_eager && byte_count <= kMaxEagerSize ? byte_count : 0);
    const std::int64_t required_allowance = std::max(3 * demand, std::min<std::int64_t>(5 * demand, kBaseAllowance));
    if (required_allowance > peer.receive_allowance) grow_allowance(peer, required_allowance);
  }

  // Credit returns with the next packet to the peer, or in a packet of its own once much is owed.
  void record_consumption(Peer& peer, bool is_eager, std::int64_t byte_count) {
    peer.has_recent_consumption = true;
    peer.unconsumed_cost -= compute_eager_cost(is_eager ? byte_count : 0);
    if (!is_eager) return;
    const std::int32_t threshold = peer.receive_allowance >> (peer.is_local ? 2 : 1);
    const bool was_below_threshold = peer.unreturned_credit < threshold;
    peer.unreturned_credit += compute_eager_cost(byte_count);
    if (was_below_threshold && peer.unreturned_credit >= threshold) return_credit(peer);
  }

  // True of every peer that has run out of credit, since less than half of an allowance is ever unreturned.
  static bool is_saturated(const Peer& peer) {
    return 2 * std::int64_t{peer.unconsumed_cost} >= peer.receive_allowance;
  }
  // False if no peer is saturated.
  bool has_shortage() const { return has_shortage_; }
  // For a stalled rank: moves credit from idle peers to saturated ones. Without `is_forced` it runs at most once per
  // recall interval. Repeated calls without arrivals end up sending nothing.
  void rebalance(TimePoint now, bool is_forced);

  // Handles kCredit, kCreditGrant, kCreditRecall and kCreditYield.
  void handle_packet(Peer& peer, Packet& packet) override;

 private:
  void grow_allowance(Peer& peer, std::int64_t required_allowance);
  void grant_credit(Peer& peer, std::int64_t amount);
  void return_credit(Peer& peer);
  void recall_idle_allowances(TimePoint now);
  void yield_unused_allowance(Peer& peer);

  PeerTable& peers_;
  Outbox& outbox_;
  std::int32_t free_budget_ = kGrowthCreditBudget;  // negative while kStallCreditBudget is in use
  bool has_shortage_ = false;
  TimePoint next_recall_time_;
  TimePoint next_rebalance_time_;
};

}  // namespace libra
