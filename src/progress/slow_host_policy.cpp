#include "progress/slow_host_policy.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace libra {
namespace {

using namespace std::chrono_literals;

// A suspect's load over the median one.
constexpr double kMinImbalance = 1.15;
constexpr std::size_t kMinSuspectCount = 4;
constexpr std::size_t kReferenceCount = 9;
// The agent of a slow host answers late.
constexpr Duration kRoundTimeout = 3 * kSpeedMeasurementDuration;
// Between rounds that find no slow host, as in a program with an imbalance of its own.
constexpr Duration kMaxRoundDelay = 20s;
constexpr double kInitialPauseS = 5;
constexpr double kMinTypicalSourceSpeed = 0.5;
constexpr Duration kMinRefusalDelay = 30s;
constexpr Duration kMaxMoveDelay = 1h;
// For the first loads and measurements after a move.
constexpr double kVerificationTimeS = 30;
constexpr Duration kMinFutileMoveDelay = 90s;

}  // namespace

void SlowHostPolicy::set_nodes(std::vector<HostId> nodes) {
  nodes_ = std::move(nodes);
  round_.reset();
}

SlowHostActions SlowHostPolicy::check_loads(const RecentLoads& loads, std::span<const HostId> spares, TimePoint now) {
  if (round_ && now < round_->start_time + (round_->pending_hosts.empty() ? kSpeedMeasurementDuration : kRoundTimeout))
    return {};
  spares = spares.first(std::min(spares.size(), kMaxRecentLoadCount));
  std::vector<NodeShare> suspects = list_suspects(loads);
  suspects.resize(std::min(suspects.size(), std::max(kMinSuspectCount, 2 * spares.size())));
  SlowHostActions actions;
  if (try_finish_round(now)) actions = evaluate_round(loads, suspects, spares, now);
  if (suspects.empty()) round_delay_ = {};
  if (actions.moves.empty() && !suspects.empty() && now >= next_round_time_)
    actions.hosts_to_measure = start_round(suspects, spares, now);
  return actions;
}

void SlowHostPolicy::record_speed(HostId host, const HostSpeed& speed) {
  if (round_ && round_->pending_hosts.erase(host) > 0 && speed.speed > 0) round_->speeds[host] = speed;
}

// A very slow host also sends slowly, which says little about the next move.
void SlowHostPolicy::record_pause(double pause_s) {
  pause_s *= std::min(std::exchange(slowest_source_speed_, 1) / kMinTypicalSourceSpeed, 1.0);
  pause_s_ = std::midpoint(pause_s_.value_or(pause_s), pause_s);
  refusal_delay_ = {};
}

void SlowHostPolicy::record_refusal(TimePoint now) {
  slowest_source_speed_ = 1;
  refusal_delay_ = std::clamp(2 * refusal_delay_, kMinRefusalDelay, kMaxMoveDelay);
  next_move_time_ = now + refusal_delay_;
}

std::vector<NodeShare> SlowHostPolicy::list_suspects(const RecentLoads& loads) const {
  std::vector<NodeShare> suspects;
  if (const std::optional<int> median = find_median(loads.node_counts, static_cast<int>(nodes_.size()))) {
    std::ranges::copy_if(loads.busiest_nodes, std::back_inserter(suspects),
                         [&](const NodeShare& node) { return node.busy_percent > kMinImbalance * (*median + 1); });
  }
  return suspects;
}

// The spares load all their cores for a measurement, so they wait until there is a use for it.
std::vector<HostId> SlowHostPolicy::start_round(std::span<const NodeShare> suspects, std::span<const HostId> spares,
                                                TimePoint now) {
  round_ = {now};
  std::set<HostId>& hosts = round_->pending_hosts;
  for (const NodeShare& node : suspects) hosts.insert(nodes_[node.node_index]);
  while (hosts.size() < nodes_.size() && round_->references.size() < kReferenceCount) {
    const HostId host = nodes_[random_() % nodes_.size()];
    if (hosts.insert(host).second) round_->references.push_back(host);
  }
  if (needs_spare_speeds_) hosts.insert(spares.begin(), spares.end());
  return {hosts.begin(), hosts.end()};
}

bool SlowHostPolicy::try_finish_round(TimePoint now) {
  const std::optional<Round> round = std::exchange(round_, std::nullopt);
  if (!round) return false;
  std::vector<HostSpeed> references;
  for (const HostId host : round->references) {
    if (round->speeds.contains(host)) references.push_back(round->speeds.at(host));
  }
  if (references.empty()) return false;
  std::ranges::sort(references, {}, &HostSpeed::speed);
  speeds_.record_round(round->speeds, references[references.size() / 2], now);
  return true;
}

SlowHostActions SlowHostPolicy::evaluate_round(const RecentLoads& loads, std::span<const NodeShare> suspects,
                                               std::span<const HostId> spares, TimePoint now) {
  std::vector<MeasuredNode> nodes;
  for (const NodeShare& load : suspects) {
    const HostEstimate* host = speeds_.find_estimate(nodes_[load.node_index]);
    if (host != nullptr && now >= find_end_of_delay({load, *host})) nodes.push_back({load, *host});
  }
  needs_spare_speeds_ = !spares.empty() && now >= next_move_time_ &&
                        std::ranges::any_of(nodes, [](const MeasuredNode& node) { return node.host.is_slow(); });
  SlowHostActions actions;
  if (needs_spare_speeds_) actions.moves = plan_moves(loads, nodes, spares, now);
  bool needs_next_round = needs_spare_speeds_;
  for (const MeasuredNode& node : nodes) {
    const int index = node.load.node_index;
    const bool is_moving =
        std::ranges::any_of(actions.moves, [&](auto& move) { return move.source.node_index == index; });
    const WarningVerdict verdict = warnings_.check_host(nodes_[index], node, loads, is_moving);
    needs_next_round |= verdict == WarningVerdict::kNeedsMeasurements;
    if (verdict == WarningVerdict::kWarn) actions.hosts_to_name.push_back({index, node.host.get_speed()});
  }
  round_delay_ = needs_next_round ? 0s : std::min<Duration>(2 * round_delay_ + 1s, kMaxRoundDelay);
  next_round_time_ = now + round_delay_;
  return actions;
}

// Returns the node's last move if it has gained nothing: the new host has been slow from the start.
const SlowHostPolicy::PastMove* SlowHostPolicy::find_futile_move(const MeasuredNode& node) const {
  const auto entry = past_moves_.find(node.load.node_index);
  if (entry == past_moves_.end() || entry->second.spare != nodes_[node.load.node_index]) return nullptr;
  const bool is_futile =
      node.host.slow_start_time &&
      convert_to_seconds(*node.host.slow_start_time - entry->second.time) < get_pause_s() + kVerificationTimeS;
  return is_futile ? &entry->second : nullptr;
}

// One futile move may be chance. After two, the node probably slows its hosts itself, as with child processes.
TimePoint SlowHostPolicy::find_end_of_delay(const MeasuredNode& node) const {
  const PastMove* move = find_futile_move(node);
  return move != nullptr ? move->time + move->delay : TimePoint();
}

double SlowHostPolicy::get_pause_s() const { return pause_s_.value_or(kInitialPauseS); }

std::vector<PlannedMove> SlowHostPolicy::plan_moves(const RecentLoads& loads, std::span<const MeasuredNode> nodes,
                                                    std::span<const HostId> spares, TimePoint now) {
  std::vector<MeasuredSpare> measured_spares;
  for (const HostId spare : spares) {
    if (const HostEstimate* host = speeds_.find_estimate(spare)) measured_spares.push_back({spare, *host});
  }
  std::vector<PlannedMove> moves = select_moves(loads, nodes, std::move(measured_spares), get_pause_s());
  for (const PlannedMove& move : moves) {
    const int index = move.source.node_index;
    const PastMove* futile_move = find_futile_move(
        *std::ranges::find(nodes, index, [](const MeasuredNode& node) { return node.load.node_index; }));
    const Duration delay =
        futile_move != nullptr ? std::clamp(4 * futile_move->delay, kMinFutileMoveDelay, kMaxMoveDelay) : 0s;
    slowest_source_speed_ = std::min(slowest_source_speed_, move.source.relative_speed);
    past_moves_[index] = {move.spare, now, delay};
  }
  return moves;
}

}  // namespace libra
