#include "p2p/credits.h"

namespace libra {
namespace {

constexpr std::int32_t kMaxAllowance = 4 * kMiB;
// The last kReservedBudget bytes go only to first grants, so that busy senders cannot starve new ones.
constexpr std::int32_t kReservedBudget = 1 * kMiB;
constexpr Duration kRecallInterval = std::chrono::milliseconds(100);
// The neighbours of a stencil also look idle for that long, so they keep enough for short messages.
constexpr Duration kIncastRecallInterval = std::chrono::milliseconds(2);
constexpr std::int32_t kAllowanceKeptInIncast = 2 * kBaseAllowance;

}  // namespace

// Both ends must compute the same value. The ranks of one node share half of the budget, whatever the job's size.
InitialAllowances compute_initial_allowances(const NodeSegment& segment) {
  const std::int32_t budget = segment.is_only_node_in_job() ? kInitialCreditBudget : kInitialCreditBudget / 2;
  return {std::max(kMinInitialAllowance, budget / segment.get_local_rank_count()),
          std::max(kMinInitialAllowance, budget / segment.get_configuration().placement.get_rank_count())};
}

void Credits::grow_allowance(Peer& peer, std::int64_t required_allowance) {
  if (is_incast()) return;
  const std::int64_t allowance = peer.receive_allowance;
  const std::int64_t target =
      std::clamp<std::int64_t>(std::max(required_allowance, allowance * 5 / 4), kBaseAllowance, kMaxAllowance);
  const std::int64_t budget = free_budget_ - lent_budget_;
  const std::int64_t available = std::max(budget - kReservedBudget, std::min(budget, kBaseAllowance - allowance));
  if (available < target - allowance) recall_idle_allowances(kRecallInterval, 0);
  grant_credit(peer, std::min(available, target - allowance));
}

void Credits::grant_credit(Peer& peer, std::int64_t amount) {
  if (amount <= 0) return;
  if (peer.receive_allowance == peers_.get_initial_allowance(peer.is_local)) grantees_.push_back(&peer);
  free_budget_ -= static_cast<std::int32_t>(amount);
  peer.receive_allowance += static_cast<std::int32_t>(amount);
  outbox_.send_control(peer, {.kind = PacketKind::kCreditGrant, .amount = static_cast<std::uint32_t>(amount)});
}

void Credits::return_credit(Peer& peer) { outbox_.send_control(peer, {PacketKind::kCredit}); }

void Credits::recall_for_window() { recall_idle_allowances(kIncastRecallInterval, kAllowanceKeptInIncast); }

// A peer is idle if nothing has arrived from it since the previous sweep.
void Credits::recall_idle_allowances(Duration interval, std::int32_t kept_allowance) {
  const TimePoint now = Clock::now();
  if (now - recall_time_ < interval) return;
  recall_time_ = now;
  for (Peer* peer : grantees_) {
    const bool is_idle = !std::exchange(peer->has_recent_arrival, false) && peer->unconsumed_cost <= kept_allowance;
    if (is_idle && peer->receive_allowance > kept_allowance && !outbox_.has_backlog(*peer) &&
        !std::exchange(peer->is_recalled, true)) {
      outbox_.send_control(*peer,
                           {.kind = PacketKind::kCreditRecall, .amount = static_cast<std::uint32_t>(kept_allowance)});
    }
  }
}

void Credits::yield_unused_allowance(Peer& peer, std::int32_t kept_allowance) {
  const std::int32_t amount = peer.send_credit - std::max(kept_allowance, peers_.get_initial_allowance(peer.is_local));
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
    yield_unused_allowance(peer, amount);
  } else if (header.kind == PacketKind::kCreditYield) {
    peer.receive_allowance -= amount;
    free_budget_ += amount;
    peer.is_recalled = false;
    if (peer.receive_allowance == peers_.get_initial_allowance(peer.is_local)) std::erase(grantees_, &peer);
  }
}

}  // namespace libra
