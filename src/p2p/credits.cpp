#include "p2p/credits.h"

namespace libra {
namespace {

constexpr std::int32_t kMaxAllowance = 4 * kMiB;
// The last kReservedBudget bytes go only to first grants, so that busy senders cannot starve new ones.
constexpr std::int32_t kReservedBudget = 1 * kMiB;
constexpr Duration kRecallInterval = std::chrono::milliseconds(100);

}  // namespace

void Credits::grow_allowance(Peer& peer, std::int64_t required_allowance) {
  const std::int64_t allowance = peer.receive_allowance;
  const std::int64_t target =
      std::clamp<std::int64_t>(std::max(required_allowance, allowance * 5 / 4), kBaseAllowance, kMaxAllowance);
  const std::int64_t available = std::max<std::int64_t>(
      free_budget_ - kReservedBudget, std::min<std::int64_t>(free_budget_, kBaseAllowance - allowance));
  if (available < target - allowance) {
    if (const TimePoint now = Clock::now(); now >= next_recall_time_) recall_idle_allowances(now);
  }
  grant_credit(peer, std::min(available, target - allowance));
  has_shortage_ |= peer.receive_allowance < required_allowance;
}

void Credits::grant_credit(Peer& peer, std::int64_t amount) {
  if (amount <= 0) return;
  free_budget_ -= static_cast<std::int32_t>(amount);
  peer.receive_allowance += static_cast<std::int32_t>(amount);
  outbox_.send_control(peer, {.kind = PacketKind::kCreditGrant, .amount = static_cast<std::uint32_t>(amount)});
}

void Credits::rebalance(TimePoint now, bool is_forced) {
  if (now < next_rebalance_time_ && !is_forced) return;
  next_rebalance_time_ = now + kRecallInterval;
  has_shortage_ = false;
  bool has_unmet_demand = false;
  peers_.visit_peers([&](Peer& peer) {
    if (!is_saturated(peer)) return;
    has_shortage_ = true;
    const std::int64_t target = std::min<std::int64_t>(3 * std::int64_t{peer.unconsumed_cost}, kMaxAllowance);
    grant_credit(peer, std::min<std::int64_t>(target - peer.receive_allowance, free_budget_ + kStallCreditBudget));
    has_unmet_demand |= peer.receive_allowance < target;
  });
  if ((has_unmet_demand || free_budget_ < 0) && (is_forced || now >= next_recall_time_)) recall_idle_allowances(now);
}

void Credits::return_credit(Peer& peer) { outbox_.send_control(peer, {PacketKind::kCredit}); }

// A peer is idle if nothing has arrived from it since the previous sweep.
void Credits::recall_idle_allowances(TimePoint now) {
  next_recall_time_ = now + kRecallInterval;
  peers_.visit_peers([&](Peer& peer) {
    const bool is_idle = !std::exchange(peer.has_recent_arrival, false) && peer.unconsumed_cost == 0;
    if (is_idle && peer.receive_allowance > peers_.get_initial_allowance() && !outbox_.has_backlog(peer) &&
        !std::exchange(peer.is_recalled, true)) {
      outbox_.send_control(peer, {PacketKind::kCreditRecall});
    }
  });
}

void Credits::yield_unused_allowance(Peer& peer) {
  const std::int32_t amount = peer.send_credit - peers_.get_initial_allowance();
  if (amount <= 0) return;
  peer.send_credit -= amount;
  peer.send_allowance -= amount;
  outbox_.send_control(peer, {.kind = PacketKind::kCreditYield, .amount = static_cast<std::uint32_t>(amount)});
}

void Credits::handle_packet(Peer& peer, Packet& packet) {
  const PacketHeader& header = packet.header;
  const auto amount = static_cast<std::int32_t>(header.amount);
  if (header.kind == PacketKind::kCreditGrant) {
    peer.send_allowance += amount;
    peer.send_credit += amount;
  } else if (header.kind == PacketKind::kCreditRecall) {
    yield_unused_allowance(peer);
  } else if (header.kind == PacketKind::kCreditYield) {
    peer.receive_allowance -= amount;
    free_budget_ += amount;
    has_shortage_ |= is_saturated(peer);
  }
}

}  // namespace libra
