#include "agent/monitoring/rank_sampler.h"

#include <utility>

namespace libra {
namespace {

// A rank whose tests fail more often does little else. One that overlaps its work with messages tests less often.
constexpr Duration kMaxPollingInterval = std::chrono::microseconds(10);

}  // namespace

std::span<const RankSample> RankSampler::sample_ranks(Duration interval) {
  for (int index = 0; index < std::ssize(samples_); ++index) {
    const RankStatus& status = segments_.get_rank_status(index);
    const NodeSegment& segment = segments_.get_segment(index);
    const Doorbell& doorbell = segment.get_doorbell(segment.get_local_index(segments_.get_first_rank() + index));
    const std::uint32_t test_count = status.failed_test_count.load();
    const bool is_polling =
        test_count - std::exchange(failed_test_counts_[index], test_count) > interval / kMaxPollingInterval;
    samples_[index] = {.activity_count = status.activity_count.load(),
                       .heartbeat_count = status.heartbeat_count.load(),
                       .is_waiting = is_polling || doorbell.is_sleeping.load() != 0 || doorbell.is_yielding.load(),
                       .has_finalized = status.phase.load() == RankPhase::kFinalized};
  }
  return samples_;
}

}  // namespace libra
