#include "agent/checkpoints/idle_core_counter.h"

#include <algorithm>

#include "process/process_files.h"

namespace libra {

int IdleCoreCounter::count_idle_cores(Duration interval) {
  const int rank_count = segments_.get_local_rank_count();
  const int core_count = count_cores();
  int runnable_count = 0;
  const std::span<const RankSample> samples = sampler_.sample_ranks(interval);
  for (int index = 0; index < rank_count && runnable_count < core_count; ++index)
    runnable_count += samples[index].is_waiting ? 0 : count_runnable_threads(index, core_count >= 2 * rank_count);
  return std::max(0, core_count - runnable_count);
}

LoadSample IdleCoreCounter::estimate_load(Duration interval) {
  const std::span<const RankSample> samples = sampler_.sample_ranks(interval);
  previous_samples_.resize(samples.size());
  int active_count = 0;
  for (std::size_t index = 0; index < samples.size(); ++index) {
    const RankSample previous = std::exchange(previous_samples_[index], samples[index]);
    if (!previous.is_waiting || !samples[index].is_waiting || previous.activity_count != samples[index].activity_count)
      ++active_count;
  }
  return {std::ranges::count(samples, false, &RankSample::is_waiting) >= count_cores(), active_count < count_cores()};
}

int IdleCoreCounter::count_cores() const {
  const int host_core_count = segments_.get_nodes().front().get_host_policy().waiting.usable_core_count;
  return std::max(1,
                  host_core_count * segments_.get_local_rank_count() / segments_.get_configuration().host_rank_count);
}

// A rank that has not reached MPI_Init is starting, and the job waits for that.
int IdleCoreCounter::count_runnable_threads(int local_index, bool may_have_threads) const {
  const pid_t pid = segments_.get_rank_status(local_index).pid.load();
  if (pid == 0) return 1;
  if (!may_have_threads) return read_process_status(pid).state == 'R' ? 1 : 0;
  return static_cast<int>(std::ranges::count(read_thread_statuses(pid), 'R', &TaskStatus::state));
}

}  // namespace libra
