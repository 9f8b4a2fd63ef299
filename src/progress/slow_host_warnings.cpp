#include "progress/slow_host_warnings.h"

#include <algorithm>

namespace libra {
namespace {

using namespace std::chrono_literals;

// Among hundreds of virtual machines some are always between this speed and kMaxSevereSpeed. Those need more
// evidence, and leave half of the budget to the slower ones.
constexpr double kMaxSpeed = 0.7;
constexpr double kMinSlowTimeS = 35;
constexpr double kMinSevereSlowTimeS = 20;
constexpr double kMinWeight = 2.2;
// The job waits for a node whose load is this share of the highest, and of the time.
constexpr double kMinLoadShare = 0.8;
constexpr int kMinBusyPercent = 50;
constexpr int kMaxBurstCount = 16;
constexpr Duration kSustainedInterval = 5min;

}  // namespace

WarningVerdict SlowHostWarnings::check_host(HostId host, const MeasuredNode& node, const RecentLoads& loads,
                                            bool is_moving) {
  const bool is_severe = node.host.get_speed() <= kMaxSevereSpeed;
  const TimePoint now = node.host.time;
  const int max_burst_count = is_severe ? kMaxBurstCount : kMaxBurstCount / 2;
  if (node.host.get_speed() > kMaxSpeed || node.load.busy_percent < kMinBusyPercent ||
      node.load.busy_percent < kMinLoadShare * loads.busiest_nodes.front().busy_percent ||
      named_hosts_.contains(host) || budget_time_ > now + (max_burst_count - 1) * kSustainedInterval)
    return WarningVerdict::kNone;
  if (!is_moving && (node.host.recent.weight < kMinWeight ||
                     node.host.compute_slow_time_s() < (is_severe ? kMinSevereSlowTimeS : kMinSlowTimeS)))
    return WarningVerdict::kNeedsMeasurements;
  named_hosts_.insert(host);
  budget_time_ = std::max(budget_time_, now) + kSustainedInterval;
  return WarningVerdict::kWarn;
}

}  // namespace libra
