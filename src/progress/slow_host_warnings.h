// Selects the slow hosts that get a warning: each once, and few per hour.
#pragma once

#include <set>

#include "progress/move_selection.h"

namespace libra {

enum class WarningVerdict : std::uint8_t { kNone, kNeedsMeasurements, kWarn };

class SlowHostWarnings {
 public:
  // `host` has just been measured. If its node `is_moving`, there will be no further measurement.
  WarningVerdict check_host(HostId host, const MeasuredNode& node, const RecentLoads& loads, bool is_moving);

 private:
  std::set<HostId> named_hosts_;
  TimePoint budget_time_;  // at which all earlier warnings would have been printed at the sustained rate
};

}  // namespace libra
