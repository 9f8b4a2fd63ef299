#include "agent/monitoring/progress_service.h"

namespace libra {
namespace {

// A prime, so that the samples do not stay in phase with steps of a round length.
constexpr Duration kSampleInterval = std::chrono::milliseconds(103);

}  // namespace

ProgressService::ProgressService(EventLoop& loop, const HostSegments& segments, Duration timeout,
                                 ProgressMonitor::Handlers handlers)
    : segments_(segments),
      monitor_(segments.get_configuration().placement, segments.get_configuration().node_index, timeout,
               std::move(handlers)),
      samples_(segments.get_local_rank_count()),
      timer_(loop, kSampleInterval, std::bind_front(&ProgressService::sample_ranks, this)) {}

RankSample ProgressService::sample_rank(int local_index) const {
  const RankStatus& status = segments_.get_rank_status(local_index);
  const NodeSegment& segment = segments_.get_segment(local_index);
  const Doorbell& doorbell = segment.get_doorbell(segment.get_local_index(segments_.get_first_rank() + local_index));
  return {.activity_count = status.activity_count.load(),
          .heartbeat_count = status.heartbeat_count.load(),
          .is_waiting = doorbell.is_sleeping.load() != 0 || doorbell.is_yielding.load(),
          .has_finalized = status.phase.load() == RankPhase::kFinalized};
}

void ProgressService::sample_ranks(Duration interval) {
  if (segments_.are_ranks_frozen() || segments_.has_failure()) return;
  for (int index = 0; index < std::ssize(samples_); ++index) samples_[index] = sample_rank(index);
  monitor_.record_samples(samples_, interval);
}

}  // namespace libra
