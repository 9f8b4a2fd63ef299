#include "progress/slow_host_policy.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace libra {
namespace {

using namespace std::chrono_literals;

// A suspect's load over the median one.
constexpr double kMinImbalance = 1.15;
constexpr std::size_t kMinSuspectCount = 4;
constexpr std::size_t kReferenceCount = 9;
constexpr Duration kRoundDuration = kSpeedMeasurementDuration + 500ms;
// Between rounds that find no slow host, as in a program with an imbalance of its own.
constexpr Duration kMaxRoundDelay = 20s;
constexpr double kSpeedMemoryS = 30;
// More than one measurement.
constexpr double kMinWeight = 1.5;
constexpr double kMaxSlowSpeed = 0.85;
constexpr double kMaxNamedSpeed = 0.7;
constexpr double kMinNamedWeight = 2.2;
constexpr std::size_t kMaxNamedHostCount = 16;
constexpr double kMinSpareAdvantage = 1.3;
// A host is expected to stay slow for this time, plus a share of that for which it has been slow.
constexpr double kMinHorizonS = 30;
constexpr double kHorizonPerSlowTime = 0.5;
constexpr double kInitialPauseS = 8;
constexpr Duration kMinRefusalDelay = 30s;
constexpr Duration kMaxRefusalDelay = 1h;
// Loads vary from step to step, so a step takes longer than the highest mean load. The estimate is the norm of the
// loads that exceeds them by this factor if all are equal.
constexpr double kEvenStepFactor = 1.3;
// A smaller estimate is mostly noise.
constexpr double kMinSavedShare = 0.15;

}  // namespace

void SlowHostPolicy::set_nodes(std::vector<HostId> nodes) {
  nodes_ = std::move(nodes);
  round_.reset();
}

SlowHostActions SlowHostPolicy::check_loads(const RecentLoads& loads, std::span<const HostId> spares, TimePoint now) {
  if (round_ && now < round_->end_time) return {};
  spares = spares.first(std::min(spares.size(), kMaxRecentLoadCount));
  std::vector<NodeShare> suspects = list_suspects(loads);
  suspects.resize(std::min(suspects.size(), std::max(kMinSuspectCount, 2 * spares.size())));
  SlowHostActions actions;
  const std::optional<Round> round = std::exchange(round_, std::nullopt);
  if (round && try_update_estimates(*round, now)) actions = evaluate_round(loads, suspects, spares, now);
  if (suspects.empty()) round_delay_ = {};
  if (actions.moves.empty() && !suspects.empty() && now >= next_round_time_)
    actions.hosts_to_measure = start_round(suspects, spares, now);
  return actions;
}

void SlowHostPolicy::record_speed(HostId host, const HostSpeed& speed) {
  if (round_ && speed.speed > 0) round_->speeds[host] = speed;
}

void SlowHostPolicy::record_pause(double pause_s) {
  pause_s_ = std::midpoint(pause_s_.value_or(pause_s), pause_s);
  refusal_delay_ = {};
}

void SlowHostPolicy::record_refusal(TimePoint now) {
  refusal_delay_ = std::clamp(2 * refusal_delay_, kMinRefusalDelay, kMaxRefusalDelay);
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
  round_ = {now + kRoundDuration};
  std::set<int> indices;
  for (const NodeShare& node : suspects) indices.insert(node.node_index);
  while (indices.size() < nodes_.size() && round_->references.size() < kReferenceCount) {
    const auto index = static_cast<int>(random_() % nodes_.size());
    if (indices.insert(index).second) round_->references.push_back(nodes_[index]);
  }
  std::vector<HostId> hosts(indices.size());
  std::ranges::transform(indices, hosts.begin(), [&](int index) { return nodes_[index]; });
  if (needs_spare_speeds_) hosts.insert(hosts.end(), spares.begin(), spares.end());
  return hosts;
}

// Speeds count relative to those of the same round, so a slowdown of all hosts changes nothing.
bool SlowHostPolicy::try_update_estimates(const Round& round, TimePoint now) {
  std::vector<HostSpeed> references;
  for (const HostId host : round.references) {
    if (round.speeds.contains(host)) references.push_back(round.speeds.at(host));
  }
  if (references.empty()) return false;
  std::ranges::sort(references, {}, &HostSpeed::speed);
  const HostSpeed& median = references[references.size() / 2];
  const auto get_fading = [&](const Estimate& estimate) {
    return std::exp(-convert_to_seconds(now - estimate.time) / kSpeedMemoryS);
  };
  std::erase_if(estimates_, [&](const auto& entry) { return get_fading(entry.second) < 0.01; });
  for (const auto& [host, speed] : round.speeds) {
    Estimate& estimate = estimates_[host];
    estimate.weight = estimate.weight * get_fading(estimate) + 1;
    const double relative_speed = speed.hardware_id == median.hardware_id ? 1 : speed.speed / median.speed;
    // The mean of the times, in which a slow period counts for more.
    estimate.relative_speed = 1 / std::lerp(1 / estimate.relative_speed, 1 / relative_speed, 1 / estimate.weight);
    estimate.time = now;
    estimate.hardware_id = speed.hardware_id;
    const bool is_slow = estimate.relative_speed <= kMaxSlowSpeed;
    estimate.slow_start_time = is_slow ? std::optional(estimate.slow_start_time.value_or(now)) : std::nullopt;
  }
  return true;
}

// Returns null unless the host has answered in the round that has ended at `now`.
const SlowHostPolicy::Estimate* SlowHostPolicy::find_estimate(HostId host, TimePoint now) const {
  const auto entry = estimates_.find(host);
  return entry != estimates_.end() && entry->second.time == now ? &entry->second : nullptr;
}

SlowHostActions SlowHostPolicy::evaluate_round(const RecentLoads& loads, std::vector<NodeShare> suspects,
                                               std::span<const HostId> spares, TimePoint now) {
  std::erase_if(suspects, [&](const NodeShare& node) {
    const Estimate* estimate = find_estimate(nodes_[node.node_index], now);
    return estimate == nullptr || !estimate->slow_start_time;
  });
  needs_spare_speeds_ = !suspects.empty() && !spares.empty() && now >= next_move_time_;
  bool needs_next_round = needs_spare_speeds_;
  SlowHostActions actions;
  for (const NodeShare& node : suspects) {
    const HostId host = nodes_[node.node_index];
    const Estimate& estimate = estimates_.at(host);
    if (estimate.relative_speed > kMaxNamedSpeed || named_hosts_.size() >= kMaxNamedHostCount ||
        named_hosts_.contains(host))
      continue;
    needs_next_round = true;
    if (estimate.weight < kMinNamedWeight) continue;
    named_hosts_.insert(host);
    actions.hosts_to_name.push_back({node.node_index, estimate.relative_speed});
  }
  if (needs_spare_speeds_) actions.moves = plan_moves(loads, suspects, spares, now);
  round_delay_ = needs_next_round ? 0s : std::min<Duration>(2 * round_delay_ + 1s, kMaxRoundDelay);
  next_round_time_ = now + round_delay_;
  return actions;
}

// The busiest node gets the fastest spare.
std::vector<PlannedMove> SlowHostPolicy::plan_moves(const RecentLoads& loads, std::span<const NodeShare> slow_nodes,
                                                    std::span<const HostId> spares, TimePoint now) const {
  std::multimap<double, HostId, std::greater<>> free_spares;
  for (const HostId spare : spares) {
    const Estimate* estimate = find_estimate(spare, now);
    if (estimate != nullptr && estimate->weight >= kMinWeight) free_spares.emplace(estimate->relative_speed, spare);
  }
  const double exponent = std::log(nodes_.size()) / std::log(kEvenStepFactor) + 4;
  const auto raise_load = [&](double busy_percent) { return std::pow(busy_percent / 100, exponent); };
  double present_sum = 0;
  for (const auto& [busy_percent, count] : loads.node_counts) present_sum += count * raise_load(busy_percent);
  double expected_sum = present_sum;
  double horizon_s = 0;
  std::vector<PlannedMove> moves;
  for (const NodeShare& node : slow_nodes) {
    const Estimate& source = estimates_.at(nodes_[node.node_index]);
    const auto spare = std::ranges::find_if(free_spares, [&](const auto& entry) {
      return entry.first >= kMinSpareAdvantage * source.relative_speed &&
             estimates_.at(entry.second).hardware_id != source.hardware_id;
    });
    if (source.weight < kMinWeight || spare == free_spares.end()) continue;
    expected_sum +=
        raise_load(node.busy_percent * source.relative_speed / spare->first) - raise_load(node.busy_percent);
    if (moves.empty())
      horizon_s = kMinHorizonS + kHorizonPerSlowTime * convert_to_seconds(now - source.slow_start_time.value_or(now));
    moves.push_back({{node.node_index, source.relative_speed}, spare->second});
    free_spares.erase(spare);
  }
  if (moves.empty()) return {};
  const double saved_share = std::min(std::pow(present_sum, 1 / exponent), 1.0) *
                             (1 - std::pow(std::max(expected_sum, 0.0) / present_sum, 1 / exponent));
  if (saved_share < kMinSavedShare || saved_share * horizon_s < pause_s_.value_or(kInitialPauseS)) return {};
  return moves;
}

}  // namespace libra
