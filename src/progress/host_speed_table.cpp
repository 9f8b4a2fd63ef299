#include "progress/host_speed_table.h"

#include <cmath>

namespace libra {
namespace {

constexpr double kRecentMemoryS = 30;
constexpr double kUsualMemoryS = 300;
constexpr double kUsualShare = 0.6;
// After this time at a severely low speed, the better past of a host no longer counts.
constexpr double kMinLastingSlowTimeS = 30;
constexpr double kMaxSlowSpeed = 0.8;

}  // namespace

void FadingMean::add(double value, double age_in_memories) {
  weight = weight * std::exp(-age_in_memories) + 1;
  slowdown = std::lerp(slowdown, value, 1 / weight);
}

double HostEstimate::predict_speed() const {
  const bool has_changed = get_speed() <= kMaxSevereSpeed && compute_slow_time_s() >= kMinLastingSlowTimeS &&
                           recent.slowdown > usual.slowdown;
  return has_changed ? get_speed() : 1 / std::lerp(recent.slowdown, usual.slowdown, kUsualShare);
}

void HostSpeedTable::record_round(const std::map<HostId, HostSpeed>& speeds, const HostSpeed& reference,
                                  TimePoint now) {
  round_time_ = now;
  const auto get_age_s = [&](const HostEstimate& estimate) { return convert_to_seconds(now - estimate.time); };
  std::erase_if(estimates_, [&](const auto& entry) { return get_age_s(entry.second) > 5 * kUsualMemoryS; });
  for (const auto& [host, speed] : speeds) {
    HostEstimate& estimate = estimates_[host];
    const double slowdown = speed.hardware_id == reference.hardware_id ? 1 : reference.speed / speed.speed;
    if (get_age_s(estimate) > 2 * kRecentMemoryS) estimate.slow_start_time.reset();
    estimate.recent.add(slowdown, get_age_s(estimate) / kRecentMemoryS);
    estimate.usual.add(slowdown, get_age_s(estimate) / kUsualMemoryS);
    estimate.time = now;
    estimate.hardware_id = speed.hardware_id;
    const bool is_slow = estimate.get_speed() <= kMaxSlowSpeed;
    estimate.slow_start_time = is_slow ? std::optional(estimate.slow_start_time.value_or(now)) : std::nullopt;
  }
}

const HostEstimate* HostSpeedTable::find_estimate(HostId host) const {
  const auto entry = estimates_.find(host);
  return entry != estimates_.end() && entry->second.time == round_time_ ? &entry->second : nullptr;
}

}  // namespace libra
