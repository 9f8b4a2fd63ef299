// What the measurements so far say about the speed of each host, relative to the ordinary nodes of the job.
#pragma once

#include <map>
#include <optional>

#include "progress/host_speed.h"

namespace libra {

using HostId = std::uint64_t;

// About half of the others' speed.
inline constexpr double kMaxSevereSpeed = 0.6;

// A mean of times, in which a slow period counts for more than in one of speeds. Its weight fades with age.
struct FadingMean {
  double slowdown = 1;
  double weight = 0;

  void add(double value, double age_in_memories);
};

struct HostEstimate {
  FadingMean recent;
  FadingMean usual;
  TimePoint time;  // of the last measurement
  std::optional<TimePoint> slow_start_time;
  std::uint64_t hardware_id = 0;

  bool is_slow() const { return slow_start_time.has_value(); }
  double get_speed() const { return 1 / recent.slowdown; }
  double compute_slow_time_s() const { return convert_to_seconds(time - slow_start_time.value_or(time)); }
  // For the next minute or so, in which a host tends back to its usual speed.
  double predict_speed() const;
};

class HostSpeedTable {
 public:
  // Speeds count relative to `reference`, which is of the same time, so a slowdown of all hosts changes nothing.
  void record_round(const std::map<HostId, HostSpeed>& speeds, const HostSpeed& reference, TimePoint now);
  // Returns null unless the host has answered in the last round.
  const HostEstimate* find_estimate(HostId host) const;

 private:
  std::map<HostId, HostEstimate> estimates_;
  TimePoint round_time_;
};

}  // namespace libra
