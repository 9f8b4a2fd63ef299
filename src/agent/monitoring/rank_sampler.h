#pragma once

#include "agent/routing/host_segments.h"
#include "progress/progress_meter.h"

namespace libra {

// Reads the state that the ranks of this agent publish.
class RankSampler {
 public:
  explicit RankSampler(const HostSegments& segments)
      : segments_(segments), samples_(segments.get_local_rank_count()), failed_test_counts_(samples_.size()) {}

  // `interval` is the time since the last call. The result is by local index, and valid until the next call.
  std::span<const RankSample> sample_ranks(Duration interval);

 private:
  const HostSegments& segments_;
  std::vector<RankSample> samples_;
  std::vector<std::uint32_t> failed_test_counts_;
};

}  // namespace libra
