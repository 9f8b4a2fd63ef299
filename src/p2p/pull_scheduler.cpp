#include "p2p/pull_scheduler.h"

#include <algorithm>
#include <cstring>

namespace libra {
namespace {

constexpr std::int64_t kMinWindowSize = 1 * kMiB;
// Only for pulls by key, which are needed when unmatched messages have filled the window.
constexpr std::int64_t kKeyReserveSize = 512 * kKiB;
// A demand is overdue when it has lasted a whole period.
constexpr Duration kPeriod = std::chrono::milliseconds(20);
constexpr std::size_t kMaxKeysPerPull = kMaxPayloadSize / sizeof(MatchKey);
constexpr std::size_t kMaxProbedKeyCount = 4096;
constexpr std::int64_t kMaxOpenPullCountInSweep = 256;
// A visit of more receives or sources than this may take only a fraction of the time.
constexpr std::size_t kMaxUnpacedVisitCount = 256;
constexpr int kIntervalPerDuration = 8;
constexpr int kDeepBatchCount = 4;
// After this many changes of the source, without an emptied queue, the program reads its sources in turn.
constexpr int kMinTurnCount = 8;

TimePoint compute_next_time(TimePoint start_time, std::size_t visit_count) {
  if (visit_count <= kMaxUnpacedVisitCount) return start_time;
  return start_time + kIntervalPerDuration * (Clock::now() - start_time);
}

std::uint64_t hash_keys(std::span<const MatchKey> keys) {
  const auto mix = [](std::uint64_t word) {
    const auto product = static_cast<__uint128_t>(word ^ 0xd6e8'feb8'6659'fd93) * 0x9e37'79b9'7f4a'7c15;
    return static_cast<std::uint64_t>(product >> 64 ^ product);
  };
  std::uint64_t hash = 0;
  for (const MatchKey& key : keys) hash += mix(mix(mix(key.context) + static_cast<std::uint32_t>(key.tag)));
  return hash | 1;
}

}  // namespace

// In the order of read-ahead.
std::set<const Peer*> PullScheduler::list_pulled_sources(std::size_t max_visit_count) const {
  std::set<const Peer*> peers;
  auto entry = sources_.lower_bound(latest_rank_);
  for (std::size_t count = 0; count < std::min(sources_.size(), max_visit_count); ++count, ++entry) {
    if (entry == sources_.end()) entry = sources_.begin();
    if (entry->second.open_pull_count > 0) peers.insert(entry->second.peer);
  }
  return peers;
}

void PullScheduler::record_failed_probe(const MatchKey& key) {
  if (key.source != kAnySource && !sources_.contains(key.source)) return;
  if (probed_keys_.size() == kMaxProbedKeyCount) probed_keys_.clear();
  has_new_demand_ |= probed_keys_.try_emplace({key.context, key.source, key.tag}).second;
}

void PullScheduler::record_unexpected_message(const MatchKey& key) {
  for (int wildcard_class = 0; wildcard_class < kWildcardClassCount && !probed_keys_.empty(); ++wildcard_class) {
    const auto [context, source, tag] = key.apply_wildcards(wildcard_class);
    probed_keys_.erase({context, source, tag});
  }
}

std::int32_t PullScheduler::repay_loan(Peer& peer, std::int32_t cost) {
  const auto amount = static_cast<std::int32_t>(std::min<std::int64_t>(cost, peer.lent_cost));
  peer.lent_cost -= amount;
  add_lent_cost(-amount);
  if (peer.lent_cost == 0) handle_repayment(peer);
  return cost - amount;
}

// A source that repays twice in a row is being read sequentially.
void PullScheduler::handle_repayment(const Peer& peer) {
  if (has_large_window()) credits_.recall_for_window();
  const auto entry = sources_.find(peer.rank);
  if (entry != sources_.end() && entry->second.open_pull_count > 0) return;
  const bool is_sequential = latest_rank_ == peer.rank;
  set_latest_rank(peer.rank);
  if (entry != sources_.end() && !(is_sequential && try_pull_in_order(entry->second))) ready_ranks_.insert(peer.rank);
  has_new_demand_ = true;
  read_ahead();
}

void PullScheduler::set_latest_rank(int rank) {
  if (rank == latest_rank_) return;
  is_reading_whole_queues_ = emptied_queue_cost_ > 0 && !sources_.contains(latest_rank_);
  turn_count_ = sources_.contains(latest_rank_) ? std::min(turn_count_ + 1, kMinTurnCount) : 0;
  latest_rank_ = rank;
}

void PullScheduler::handle_packet(Peer& peer, Packet& packet) {
  const DeferralFields& deferral = packet.header.deferral;
  const bool is_answer = packet.header.kind == PacketKind::kPullAnswer;
  Source& source = sources_.try_emplace(peer.rank, Source{&peer}).first->second;
  credits_.set_deferring_sender_count(sources_.size());
  // A source with more to send after a pull is about to get a link.
  const bool is_frequent = (is_answer && deferral.cost > 0) || outbox_.find_in_place_transport(peer) != nullptr;
  has_linked_source_ |= is_frequent && !peer.is_local && outbox_.has_transport();
  source.cost = deferral.cost;
  source.first_cost = deferral.first_cost;
  if (!deferral.is_pull_empty) source.key_hash = 0;
  has_new_demand_ = true;
  if (!is_answer) {
    if (peer.lent_cost == 0 && source.open_pull_count == 0) ready_ranks_.insert(peer.rank);
    return credits_.record_deferral(peer, deferral.cost);
  }
  --open_pull_count_;
  source.pulled_cost -= deferral.unused_budget;
  if (--source.open_pull_count == 0 && source.cost == 0) {
    emptied_queue_cost_ = source.pulled_cost;
    sources_.erase(peer.rank);
    if (!has_linked_source_) credits_.record_emptied_queue(emptied_queue_cost_);
  }
  credits_.set_deferring_sender_count(sources_.size());
  if (sources_.empty()) {
    probed_keys_.clear();
    emptied_queue_cost_ = 0;
    has_linked_source_ = false;
    is_reading_whole_queues_ = false;
    turn_count_ = 0;
  }
  credits_.refund(peer, repay_loan(peer, deferral.unused_budget));
}

bool PullScheduler::poll(bool is_forced) {
  const TimePoint now = Clock::now();
  const bool is_new_period = now >= next_period_time_;
  if (!is_forced && (now < next_poll_time_ || !(has_new_demand_ || is_new_period))) return false;
  if (is_new_period) next_period_time_ = now + kPeriod;
  has_new_demand_ = false;
  const std::uint64_t initial_pull_count = sent_pull_count_;
  const bool has_match = !overtaking_.is_empty() && match_overtaking_();
  collect_demands(is_new_period);
  visit_demanded_sources([&](Source& source, std::span<const Demand> /*demands*/) {
    if (source.peer->lent_cost == 0 && try_pull_in_order(source)) set_latest_rank(source.peer->rank);
  });
  read_ahead();
  next_poll_time_ = compute_next_time(now, demands_.size());
  pull_by_keys(is_forced);
  if (demands_.size() > kMaxUnpacedVisitCount) demands_ = {};
  return has_match || sent_pull_count_ != initial_pull_count;
}

// A key that an overtaking message matches waits only for an earlier receive with kAnyTag.
void PullScheduler::collect_demands(bool is_new_period) {
  demands_.clear();
  const auto add_demand = [&](const MatchKey& key, DemandAge& age) {
    if (is_new_period) age = age == DemandAge::kNew ? DemandAge::kWaiting : DemandAge::kOverdue;
    if (!is_library_context(key.context) && !overtaking_.find(key)) demands_.push_back({key, &age});
  };
  posted_.visit_receives([&](PostedReceive& receive) { add_demand(receive.get_key(), receive.get_demand_age()); });
  for (auto& [key, age] : probed_keys_) add_demand({std::get<0>(key), std::get<1>(key), std::get<2>(key)}, age);
  std::ranges::stable_sort(demands_, {}, [](const Demand& demand) { return demand.key.source; });
}

// Calls `visitor(Source&, its demands)` for each source that a demand names and that has no open pull.
template <typename Visitor>
void PullScheduler::visit_demanded_sources(const Visitor& visitor) {
  for (std::size_t index = 0; index < demands_.size();) {
    const int rank = demands_[index].key.source;
    const std::span<const Demand> demands = find_demands(rank);
    const auto entry = sources_.find(rank);
    if (entry != sources_.end() && entry->second.open_pull_count == 0) visitor(entry->second, demands);
    index += demands.size();
  }
}

std::span<const PullScheduler::Demand> PullScheduler::find_demands(int rank) const {
  const auto get_source = [](const Demand& demand) { return demand.key.source; };
  return {std::ranges::lower_bound(demands_, rank, {}, get_source),
          std::ranges::upper_bound(demands_, rank, {}, get_source)};
}

// An open pull will probably free part of the window, or bring a match for a wildcard.
void PullScheduler::pull_by_keys(bool is_forced) {
  std::set<std::pair<ContextId, int>> distinct_keys;
  std::vector<MatchKey> wildcard_keys;
  for (const auto& [key, age] : demands_) {
    if (is_forced || open_pull_count_ == 0) *age = DemandAge::kOverdue;
    if (*age == DemandAge::kOverdue && key.source == kAnySource && distinct_keys.emplace(key.context, key.tag).second) {
      wildcard_keys.push_back(key);
    }
  }
  visit_demanded_sources([&](Source& source, std::span<const Demand> demands) {
    const auto is_overdue = [](const Demand& demand) { return *demand.age == DemandAge::kOverdue; };
    if (source.peer->lent_cost == 0 && std::ranges::none_of(demands, is_overdue)) return;
    send_keys(source, demands, wildcard_keys, compute_demand_budget(source, kKeyReserveSize));
  });
  if (!wildcard_keys.empty()) sweep_sources(wildcard_keys, is_forced);
}

void PullScheduler::sweep_sources(std::span<const MatchKey> wildcard_keys, bool is_forced) {
  const TimePoint now = Clock::now();
  if (now < next_sweep_time_ && !is_forced) return;
  auto entry = sources_.lower_bound(next_swept_rank_);
  std::size_t count = 0;
  for (; count < sources_.size() && (is_forced || open_pull_count_ < kMaxOpenPullCountInSweep); ++count, ++entry) {
    if (entry == sources_.end()) entry = sources_.begin();
    auto& [rank, source] = *entry;
    next_swept_rank_ = rank + 1;
    if (source.open_pull_count > 0) continue;
    send_keys(source, find_demands(rank), wildcard_keys,
              std::min(compute_share(source), compute_demand_budget(source, kKeyReserveSize)));
  }
  next_sweep_time_ = compute_next_time(now, count);
}

void PullScheduler::send_keys(Source& source, std::span<const Demand> demands, std::span<const MatchKey> wildcard_keys,
                              std::int64_t max_budget) {
  std::vector<MatchKey> keys(wildcard_keys.begin(), wildcard_keys.end());
  for (const Demand& demand : demands) keys.push_back(demand.key);
  const std::uint64_t hash = hash_keys(keys);
  if (std::exchange(source.key_hash, hash) == hash) return;
  for (std::size_t offset = 0; offset < keys.size(); offset += kMaxKeysPerPull) {
    const auto part = std::span(keys).subspan(offset, std::min(kMaxKeysPerPull, keys.size() - offset));
    send_pull(source, std::exchange(max_budget, 0) + kEnvelopeCost * std::ssize(part), part);
  }
}

// It may fill a third of the window, and another from the sources just after the latest one, or most of it if the
// program reads its sources in turn. If an incast is read queue
// by queue, it takes whole queues and most of the window instead, since the bytes in flight per round trip bound the
// rate.
void PullScheduler::read_ahead() {
  const bool is_deep = has_large_window() && is_reading_whole_queues_;
  const std::int64_t far_size = compute_read_ahead_size();
  const std::int64_t near_size = is_deep ? compute_window_size() * 3 / 4 : far_size;
  const std::int64_t max_size = std::min(compute_window_size() * 7 / 8, is_deep ? INT64_MAX : 2 * far_size);
  // The pulls for one node then share a write, and so do their answers.
  if (is_deep && lent_cost_ > near_size - near_size / kDeepBatchCount) return;
  while (!ready_ranks_.empty()) {
    const auto next = ready_ranks_.upper_bound(latest_rank_);
    const int rank = next != ready_ranks_.end() ? *next : *ready_ranks_.begin();
    Source& source = sources_.at(rank);
    const std::int64_t budget = std::max(compute_share(source), is_deep ? std::min(emptied_queue_cost_, far_size) : 0);
    const bool is_near = rank > latest_rank_ && (rank - latest_rank_) * budget <= near_size;
    if (lent_cost_ + budget > (is_near ? max_size : far_size)) return;
    send_pull(source, budget, {});
  }
}

bool PullScheduler::try_pull_in_order(Source& source) {
  const std::int64_t budget = compute_demand_budget(source, /*reserve_size=*/0);
  if (budget < source.first_cost) return false;
  send_pull(source, budget, {});
  return true;
}

void PullScheduler::send_pull(Source& source, std::int64_t budget, std::span<const MatchKey> keys) {
  Peer& peer = *source.peer;
  peer.lent_cost += budget;
  add_lent_cost(budget);
  source.pulled_cost += budget;
  ++source.open_pull_count;
  ++open_pull_count_;
  ++sent_pull_count_;
  ready_ranks_.erase(peer.rank);
  const PacketHeader header{.kind = PacketKind::kPull, .amount = static_cast<std::uint32_t>(budget)};
  outbox_.submit(peer, [this, &peer, header, keys = std::vector(keys.begin(), keys.end())] {
    return outbox_.try_write(peer, header, keys.size() * sizeof(MatchKey), [&](MutableByteView payload) {
      std::memcpy(payload.data(), keys.data(), payload.size());
    });
  });
}

void PullScheduler::add_lent_cost(std::int64_t cost) {
  lent_cost_ += cost;
  credits_.set_lent_budget(std::max<std::int64_t>(lent_cost_ - kMinWindowSize, 0));
}

// The window also uses the budget that the allowances leave: in an incast most of it, or none beside direct links, and
// otherwise half of what exceeds its own minimum.
std::int64_t PullScheduler::compute_window_size() const {
  if (has_large_window()) return kMinWindowSize + credits_.get_free_budget() * 3 / 4;
  if (credits_.is_incast() && has_linked_source_) return kMinWindowSize;
  return kMinWindowSize + std::max<std::int64_t>(credits_.get_free_budget() - kMinWindowSize, 0) / 2;
}

std::int64_t PullScheduler::compute_read_ahead_size() const {
  return turn_count_ == kMinTurnCount ? compute_window_size() * 7 / 8 : compute_window_size() / 3;
}

// The queue may have grown since its report.
std::int64_t PullScheduler::compute_share(const Source& source) const {
  const std::int64_t queue_budget = source.cost > source.first_cost ? 2 * source.cost : source.cost;
  return std::max<std::int64_t>(source.first_cost,
                                std::min(queue_budget, compute_read_ahead_size() / std::ssize(sources_)));
}

// Half of the free window stays for the other sources, unless the program needs them only after this queue.
std::int64_t PullScheduler::compute_demand_budget(const Source& source, std::int64_t reserve_size) const {
  const std::int64_t free_size = compute_window_size() + reserve_size - lent_cost_;
  const bool is_read_alone = is_reading_whole_queues_ && reserve_size == 0;
  return std::clamp<std::int64_t>(is_read_alone ? free_size * 7 / 8 : free_size / 2, 0, 4 * source.cost);
}

}  // namespace libra
