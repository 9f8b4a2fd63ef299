// Estimates which share of the ranks' memory changes, without freezing them. A move sends pages ahead only if enough of
// them stay the same, and compares two copies only once a timestep has passed over those that do not.
#pragma once

#include <deque>
#include <optional>

#include "agent/routing/host_segments.h"
#include "network/event_loop.h"

namespace libra {

// The checksums of a few hundred resident private pages of some local ranks.
class PageSample {
 public:
  explicit PageSample(const std::vector<pid_t>& pids);

  // Returns nothing if too few pages can be read, or if the processes have since doubled in size.
  std::optional<double> measure_changed_share() const;

 private:
  struct Process {
    pid_t pid = 0;
    std::uint64_t resident_page_count = 0;
    std::map<std::uint64_t, std::uint64_t> checksums;  // by address
  };

  std::vector<Process> processes_;
};

// Always has a sample that is several timesteps old, except at the start of an attempt.
class PageSampler {
 public:
  PageSampler(EventLoop& loop, const HostSegments& segments);

  void start_sampling();
  PageSample take_sample() const;
  // Over the last 10 to 20 s.
  std::optional<double> measure_changed_share() const;

 private:
  const HostSegments& segments_;
  std::deque<PageSample> samples_;  // oldest first
  Timer timer_;
};

}  // namespace libra
