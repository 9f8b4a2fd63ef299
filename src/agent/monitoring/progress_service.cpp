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
      sampler_(segments),
      timer_(loop, kSampleInterval, std::bind_front(&ProgressService::sample_ranks, this)) {}

void ProgressService::sample_ranks(Duration interval) {
  if (segments_.are_ranks_frozen() || segments_.has_failure()) return;
  monitor_.record_samples(sampler_.sample_ranks(interval), interval);
}

}  // namespace libra
