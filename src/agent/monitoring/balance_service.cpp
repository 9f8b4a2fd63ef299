#include "agent/monitoring/balance_service.h"

#include <algorithm>

#include "agent/ranks/rank_exit.h"
#include "base/core_set.h"
#include "base/usable_cores.h"
#include "transport/core_lock.h"

namespace libra {
namespace {

constexpr Duration kIdleInterval = std::chrono::milliseconds(97);
// Longer than the wait of a node for the slowest one.
constexpr Duration kActiveDuration = std::chrono::seconds(5);
constexpr Duration kCheckInterval = std::chrono::milliseconds(500);
// A rank cannot get a core and start a thread in less.
constexpr Duration kMaxUnseenMoveDuration = std::chrono::microseconds(30);

}  // namespace

BalanceService::BalanceService(EventLoop& loop, const HostSegments& segments, const RankProcesses& processes,
                               BalanceSettings settings)
    : segments_(segments),
      processes_(processes),
      settings_(settings),
      sampler_(segments),
      ranks_(segments.get_local_rank_count()),
      planner_(settings.mode != BalanceMode::kPull,
               settings.mode == BalanceMode::kPull || settings.mode == BalanceMode::kBoth),
      timer_(loop, [this] { handle_timer(); }) {
  if (settings.mode != BalanceMode::kOff && ranks_.size() > 1 && std::ssize(ranks_) <= count_usable_cores())
    timer_.start_after(kIdleInterval);
}

void BalanceService::handle_timer() {
  const TimePoint now = Clock::now();
  const Duration interval = now - std::exchange(sample_time_, now);
  const bool is_active = now < active_end_time_;
  timer_.start_at(now + (is_active ? std::chrono::milliseconds(settings_.interval_ms) : kIdleInterval));
  if (segments_.are_ranks_frozen() || segments_.has_failure()) return;
  const std::span<const RankSample> samples = sampler_.sample_ranks(interval);
  const NodeActivity activity = record_samples(samples, interval);
  if (!is_active) return;
  if (now >= next_check_time_) {
    next_check_time_ = now + kCheckInterval;
    are_ranks_movable_ = true;
    for (int index = 0; index < std::ssize(ranks_); ++index) are_ranks_movable_ &= check_movability(index);
  }
  if (!are_ranks_movable_) return;
  estimator_.record_activity(activity);
  if (settings_.mode == BalanceMode::kAuto && !estimator_.should_swap()) return;
  try {
    for (const CoreSwap& swap : planner_.plan_swaps(list_placements(samples))) request_swap(swap);
  } catch (const std::system_error&) {
    timer_.cancel();  // The host allows no further thread.
  }
}

NodeActivity BalanceService::record_samples(std::span<const RankSample> samples, Duration interval) {
  NodeActivity activity{.interval = interval, .is_phase_boundary = true};
  std::size_t long_phase_count = 0;
  for (std::size_t index = 0; index < ranks_.size(); ++index) {
    Rank& rank = ranks_[index];
    const RankSample& sample = samples[index];
    const std::uint64_t operation_count =
        sample.activity_count - std::exchange(rank.activity_count, sample.activity_count);
    const bool is_computing = !sample.is_waiting && sample.activity_count > 0 && !sample.has_finalized;
    activity.operation_count += operation_count;
    activity.computing_share += is_computing ? 1.0 / static_cast<double>(ranks_.size()) : 0;
    const bool was_computing = std::exchange(rank.is_computing, is_computing);
    if (operation_count > 0 || !is_computing || !was_computing) {
      rank.phase_start_time = sample_time_;
    } else {
      activity.is_phase_boundary = false;
      long_phase_count += sample_time_ - rank.phase_start_time >= kIdleInterval ? 1 : 0;
    }
  }
  if (2 * long_phase_count >= ranks_.size()) active_end_time_ = sample_time_ + kActiveDuration;
  return activity;
}

// A restore gives a rank a new process.
bool BalanceService::check_movability(int local_index) {
  Rank& rank = ranks_[local_index];
  const RankStatus& status = segments_.get_rank_status(local_index);
  if (status.phase != RankPhase::kRunning || status.core_number == 0) return false;
  if (const pid_t reported_pid = status.pid; std::exchange(rank.reported_pid, reported_pid) != reported_pid) {
    const pid_t root_pid = processes_.get_pid(local_index);
    rank.pid = root_pid > 0 ? find_mpi_process(root_pid, status) : 0;
    rank.process.emplace(rank.pid);
  }
  if (rank.pid > 0) rank.mask_repair.widen_new_tasks(rank.pid);
  return rank.pid > 0 && rank.process && rank.process->check_movability();
}

std::vector<RankPlacement> BalanceService::list_placements(std::span<const RankSample> samples) {
  std::vector<RankPlacement> placements;
  for (int index = 0; index < std::ssize(ranks_); ++index) {
    const int core = segments_.get_rank_status(index).core_number - 1;
    if (core < 0 || core >= CPU_SETSIZE || samples[index].has_finalized) continue;
    if (!numa_nodes_.contains(core)) numa_nodes_[core] = read_numa_node(core);
    placements.push_back({index, core, numa_nodes_[core], !samples[index].is_waiting});
  }
  return placements;
}

// An idle core is slow to wake, so it goes first.
void BalanceService::request_swap(const CoreSwap& swap) {
  rendezvous_.request_action(swap.first.core, swap.second.core,
                             std::bind_front(&BalanceService::swap_cores, this, swap,
                                             ranks_[swap.first.local_index].pid, ranks_[swap.second.local_index].pid));
}

// Runs on a thread of the rendezvous. An image must not contain a temporary affinity mask or a held lock.
void BalanceService::swap_cores(const CoreSwap& swap, pid_t first_pid, pid_t second_pid) {
  const std::shared_lock freeze_lock = segments_.try_prevent_freeze();
  if (!freeze_lock) return;
  RankStatus& first = segments_.get_rank_status(swap.first.local_index);
  RankStatus& second = segments_.get_rank_status(swap.second.local_index);
  const CoreLock first_lock(first);
  const CoreLock second_lock(second);
  if (!first_lock.is_held() || !second_lock.is_held() || first.core_number != swap.first.core + 1 ||
      second.core_number != swap.second.core + 1)
    return;
  first.core_number = second.core_number.exchange(first.core_number);
  move_rank(swap.second.local_index, second_pid, swap.first.core);
  move_rank(swap.first.local_index, first_pid, swap.second.core);
}

void BalanceService::move_rank(int local_index, pid_t pid, int core) {
  const TimePoint start_time = Clock::now();
  move_to_core(core, pid);
  if (Clock::now() - start_time > kMaxUnseenMoveDuration) ranks_[local_index].mask_repair.record_slow_move(core);
}

}  // namespace libra
