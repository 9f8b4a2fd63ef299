#include "agent/monitoring/progress_service.h"

#include "agent/ranks/rank_exit.h"
#include "base/usable_cores.h"

namespace libra {
namespace {

// A prime, so that the samples do not stay in phase with steps of a round length.
constexpr Duration kSampleInterval = std::chrono::milliseconds(103);

ProgressMonitor create_monitor(const ProgressService::Dependencies& dependencies, ProgressMonitor::Handlers handlers) {
  const NodeConfiguration& node = dependencies.segments.get_configuration();
  handlers.on_recent_loads = std::bind_front(&SlowHostService::check_loads, &dependencies.slow_hosts);
  return {node.placement,
          node.node_index,
          convert_to_duration(dependencies.job.progress_timeout_s),
          std::move(handlers),
          dependencies.job.slow_host_mode,
          count_usable_cores()};
}

}  // namespace

ProgressService::ProgressService(const Dependencies& dependencies, ProgressMonitor::Handlers handlers)
    : segments_(dependencies.segments),
      processes_(dependencies.processes),
      slow_hosts_(dependencies.slow_hosts),
      monitor_(create_monitor(dependencies, std::move(handlers))),
      sampler_(segments_),
      timer_(dependencies.loop, kSampleInterval, std::bind_front(&ProgressService::sample_ranks, this)) {
  slow_hosts_.start_node({std::bind_front(&ProgressService::list_rank_pids, this), dependencies.on_slow_host});
}

void ProgressService::stop() {
  if (!std::exchange(is_stopped_, true)) slow_hosts_.end_node();
}

void ProgressService::sample_ranks(Duration interval) {
  if (segments_.are_ranks_frozen() || segments_.has_failure()) return;
  monitor_.record_samples(sampler_.sample_ranks(interval), interval);
}

std::vector<pid_t> ProgressService::list_rank_pids() const {
  std::vector<pid_t> pids(segments_.get_local_rank_count());
  for (int index = 0; index < std::ssize(pids); ++index) {
    const pid_t root_pid = processes_.get_pid(index);
    pids[index] = root_pid > 0 ? find_mpi_process(root_pid, segments_.get_rank_status(index)) : 0;
    if (pids[index] == 0) return {};
  }
  return pids;
}

}  // namespace libra
