#include "p2p/credits.h"

namespace libra {
namespace {

constexpr std::int32_t kMaxAllowance = 4 * kMiB;
// The last kReservedBudget bytes go only to first grants, so that busy senders cannot starve new ones.
constexpr std::int32_t kReservedBudget = 1 * kMiB;
constexpr Duration kRecallInterval = std::chrono::milliseconds(100);

}  // namespace

// Both ends must compute the same value. The ranks of one node share half of the budget, whatever the job's size.
InitialAllowances compute_initial_allowances(const NodeSegment& segment) {
  const std::int32_t budget = segment.is_only_node_in_job() ? kInitialCreditBudget : kInitialCreditBudget / 2;
  return {std::max(kMinInitialAllowance, budget / segment.get_local_rank_count()),
          std::max(kMinInitialAllowance, budget / segment.get_configuration().placement.get_rank_count())};
}

void Credits::grow_allowance(Peer& peer, std::int64_t required_allowance) {
  if (deferring_sender_count_ > kMaxNeighborCount) return;
  const std::int64_t allowance = peer.receive_allowance;
  const std::int64_t target =
      std::clamp<std::int64_t>(std::max(required_allowance, allowance * 5 / 4), kBaseAllowance, kMaxAllowance);
  const std::int64_t available = std::max<std::int64_t>(
      free_budget_ - kReservedBudget, std::min<std::int64_t>(free_budget_, kBaseAllowance - allowance));
  if (available < target - allowance) {
    if (const TimePoint now = Clock::now(); now >= next_recall_time_) recall_idle_allowances(now);
  }
  grant_credit(peer, std::min(available, target - allowance));
}

void Credits::grant_credit(Peer& peer, std::int64_t amount) {
  if (amount <= 0) return;
  free_budget_ -= static_cast<std::int32_t>(amount);
  peer.receive_allowance += static_cast<std::int32_t>(amount);
  outbox_.send_control(peer, {.kind = PacketKind::kCreditGrant, .amount = static_cast<std::uint32_t>(amount)});
}

void Credits::return_credit(Peer& peer) { outbox_.send_control(peer, {PacketKind::kCredit}); }

// A peer is idle if nothing has arrived from it since the previous sweep.
void Credits::recall_idle_allowances(TimePoint now) {
  next_recall_time_ = now + kRecallInterval;
  peers_.visit_peers([&](Peer& peer) {
    const bool is_idle = !std::exchange(peer.has_recent_arrival, false) && peer.unconsumed_cost == 0;
    if (is_idle && peer.receive_allowance > peers_.get_initial_allowance(peer.is_local) && !outbox_.has_backlog(peer) &&
        !std::exchange(peer.is_recalled, true)) {
      outbox_.send_control(peer, {PacketKind::kCreditRecall});
    }
  });
}

void Credits::yield_unused_allowance(Peer& peer) {
  const std::int32_t amount = peer.send_credit - peers_.get_initial_allowance(peer.is_local);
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
  }
}

}  // namespace libra
