#include "progress/move_selection.h"

#include <algorithm>
#include <cmath>

namespace libra {
namespace {

// More than one measurement.
constexpr double kMinWeight = 1.5;
// For the move that justifies a pause, and for those that share it.
constexpr double kMinSpareAdvantage = 1.3;
constexpr double kMinFurtherAdvantage = 1.05;
constexpr double kMaxFurtherSpeed = 0.95;
// A host is expected to stay slow for this time, plus a share of that for which it has been slow.
constexpr double kMinHorizonS = 30;
constexpr double kHorizonPerSlowTime = 0.5;
// Loads vary from step to step, so a step takes longer than the highest mean load. The estimate is the norm of the
// loads that exceeds them by this factor if all are equal.
constexpr double kEvenStepFactor = 1.3;
// This much of an estimate is noise. Half as much suffices for a host that has been very slow for long.
constexpr double kNoiseShare = 0.15;
constexpr double kMinLongSlowTimeS = 60;

// Estimates the step, as a share of the present one, while loads change.
class StepEstimate {
 public:
  explicit StepEstimate(const RecentLoads& loads) {
    int node_count = 0;
    for (const auto& [busy_percent, count] : loads.node_counts) node_count += count;
    exponent_ = std::log(node_count) / std::log(kEvenStepFactor) + 4;
    for (const auto& [busy_percent, count] : loads.node_counts) present_sum_ += count * raise_load(busy_percent);
    expected_sum_ = present_sum_;
  }

  void divide_load(double busy_percent, double divisor) {
    expected_sum_ += raise_load(busy_percent / divisor) - raise_load(busy_percent);
  }

  double compute_saved_share() const {
    return std::min(std::pow(present_sum_, 1 / exponent_), 1.0) *
           (1 - std::pow(std::max(expected_sum_, 0.0) / present_sum_, 1 / exponent_));
  }

 private:
  double raise_load(double busy_percent) const { return std::pow(busy_percent / 100, exponent_); }

  double exponent_ = 0;
  double present_sum_ = 0;
  double expected_sum_ = 0;
};

}  // namespace

// The busiest node gets the fastest spare.
std::vector<PlannedMove> select_moves(const RecentLoads& loads, std::span<const MeasuredNode> nodes,
                                      std::vector<MeasuredSpare> spares, double pause_s) {
  std::erase_if(spares, [](const MeasuredSpare& spare) { return spare.host.recent.weight < kMinWeight; });
  std::ranges::sort(spares, std::greater(), [](const MeasuredSpare& spare) { return spare.host.predict_speed(); });
  StepEstimate step(loads);
  double slow_time_s = 0;
  std::vector<PlannedMove> moves;
  for (const MeasuredNode& node : nodes) {
    const auto spare = std::ranges::find_if(
        spares, [&](const MeasuredSpare& candidate) { return candidate.host.hardware_id != node.host.hardware_id; });
    if (spare == spares.end() || node.host.recent.weight < kMinWeight) continue;
    const double advantage = spare->host.predict_speed() / node.host.predict_speed();
    if (moves.empty() ? !node.host.is_slow() || advantage < kMinSpareAdvantage
                      : node.host.get_speed() > kMaxFurtherSpeed || advantage < kMinFurtherAdvantage)
      continue;
    step.divide_load(node.load.busy_percent, advantage);
    if (moves.empty()) slow_time_s = node.host.compute_slow_time_s();
    moves.push_back({{node.load.node_index, node.host.get_speed()}, spare->id});
    spares.erase(spare);
  }
  const double saved_share = step.compute_saved_share();
  const bool is_certain = slow_time_s >= kMinLongSlowTimeS && moves.front().source.relative_speed <= kMaxSevereSpeed;
  const bool is_noise = saved_share < (is_certain ? kNoiseShare / 2 : kNoiseShare);
  if (is_noise || saved_share * (kMinHorizonS + kHorizonPerSlowTime * slow_time_s) < pause_s) return {};
  return moves;
}

}  // namespace libra
