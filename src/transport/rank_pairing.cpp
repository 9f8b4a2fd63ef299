#include "transport/rank_pairing.h"

#include <unistd.h>

#include <algorithm>
#include <climits>
#include <fstream>
#include <utility>

#include "base/format.h"
#include "transport/core_lock.h"

namespace libra {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCheckInterval = 4ms;
constexpr Duration kSearchInterval = 200us;
// With fewer operations, the program's own use of caches and memory channels matters more.
constexpr Duration kMaxTimePerOperation = 500us;
// A move stalls the job for about 0.2 ms. All moves of a node take 1% of the time, apart from a burst.
constexpr int kTimePerMoveTime = 100;
constexpr Duration kSwapDuration = 200us;
constexpr Duration kMaxBurstDuration = 25ms;
// An interrupt or an evicted line also makes a sample slow.
constexpr int kMinDistantSampleCount = 3;
// The even rank changes to a spare core rarely, in case none is close to it.
constexpr int kEvenRankSampleCount = 32;
constexpr Duration kMinDistantTransferTime = 70ns;

}  // namespace

// A write must invalidate the owner's copy, so a prefetch cannot hide the distance. The load fills the TLB.
bool CoreProbe::is_distant(RankStatus& status) const {
  status.is_partner_distant.load();
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const TimePoint start = Clock::now();
  const TimePoint transfer_start = Clock::now();
  ++status.probe_count;
  return (Clock::now() - transfer_start) - (transfer_start - start) >= kMinDistantTransferTime;
}

// A kernel without NUMA support has no node directories.
bool CoreProbe::is_in_own_numa_node(int core) const {
  unsigned node = 0;
  ::getcpu(nullptr, &node);
  const std::string directory = format_text("/sys/devices/system/node/node{}", node);
  return ::access(format_text("{}/cpu{}", directory, core).c_str(), F_OK) == 0 ||
         ::access(directory.c_str(), F_OK) != 0;
}

int CoreProbe::count_runnable_threads() const {
  std::string load_average;
  int thread_count = 0;
  std::ifstream("/proc/loadavg") >> load_average >> load_average >> load_average >> thread_count;
  return thread_count > 0 ? thread_count : INT_MAX;
}

RankPairing::RankPairing(const NodeSegment& segment, int local_index, HomeCore& home_core, const CoreProbe& probe)
    : segment_(segment), local_index_(local_index), home_core_(home_core), probe_(probe) {
  const bool has_partner = (local_index ^ 1) < segment.get_local_rank_count();
  const WaitPolicy policy = segment.get_host_policy().waiting;
  if (home_core.is_enabled() && policy.is_only_node_on_host && !policy.is_oversubscribed && has_partner) {
    next_check_time_ = TimePoint();
  }
}

void RankPairing::check_partner(TimePoint now) {
  const bool is_distant = probe_.is_distant(segment_.get_rank_status(local_index_ ^ 1));
  const Duration interval = now - std::exchange(last_check_time_, now);
  const bool is_own_rank_busy = is_rank_busy(local_index_, interval);
  const bool is_partner_busy = is_rank_busy(local_index_ ^ 1, interval);
  distant_sample_count_ = is_distant && is_own_rank_busy && is_partner_busy ? distant_sample_count_ + 1 : 0;
  segment_.get_rank_status(local_index_).is_partner_distant = distant_sample_count_ >= kMinDistantSampleCount;

  const bool has_home = home_core_.is_assigned();
  const bool is_confirming = distant_sample_count_ > 0 && (!has_home || distant_sample_count_ < kMinDistantSampleCount);
  next_check_time_ = now + (is_confirming ? kSearchInterval : kCheckInterval);
  const bool moves_rarely = !has_home && local_index_ % 2 == 0;
  if (distant_sample_count_ >= (moves_rarely ? kEvenRankSampleCount : kMinDistantSampleCount)) move_within_budget(now);
}

bool RankPairing::is_rank_busy(int local_index, Duration interval) {
  const std::uint64_t count = segment_.get_rank_status(local_index).activity_count.load(std::memory_order_relaxed);
  return static_cast<std::int64_t>(count - std::exchange(activity_counts_[local_index % 2], count)) >=
         interval / kMaxTimePerOperation;
}

void RankPairing::move_within_budget(TimePoint now) {
  std::atomic<TimePoint>& next_move_time = segment_.get_rank_status(0).next_move_time;
  TimePoint move_time = next_move_time.load();
  if (move_time > now || !next_move_time.compare_exchange_strong(move_time, TimePoint::max())) return;
  const TimePoint start = Clock::now();
  const bool has_home = home_core_.is_assigned();
  const bool has_moved = has_home ? try_swap_homes() : try_spare_core();
  if (!has_moved) next_check_time_ = now + kCheckInterval;
  const Duration duration = Clock::now() - start + (has_moved && has_home ? kSwapDuration : Duration());
  next_move_time = std::max(move_time, now - kTimePerMoveTime * kMaxBurstDuration) + kTimePerMoveTime * duration;
  distant_sample_count_ = kMinDistantSampleCount - 1;
}

// The kernel also counts some threads that have just blocked, so a few more threads than ranks mean an idle host.
bool RankPairing::try_spare_core() {
  const int rank_count = segment_.get_local_rank_count();
  const int core_count = segment_.get_host_policy().waiting.usable_core_count;
  if (probe_.count_runnable_threads() > rank_count + (core_count - rank_count) / 8) return false;
  return home_core_.try_move_to_spare_core([&](int core) { return probe_.is_in_own_numa_node(core); });
}

bool RankPairing::try_swap_homes() const {
  for (int index = 0; index < segment_.get_local_rank_count(); ++index) {
    if (index / 2 != local_index_ / 2 && try_swap_with(segment_.get_rank_status(index))) return true;
  }
  return false;
}

// Both ranks move when they next wait.
bool RankPairing::try_swap_with(RankStatus& other) const {
  RankStatus& own = segment_.get_rank_status(local_index_);
  RankStatus& partner = segment_.get_rank_status(local_index_ ^ 1);
  if (!own.is_partner_distant || !partner.is_partner_distant || !other.is_partner_distant || probe_.is_distant(other))
    return false;
  if (!probe_.is_in_own_numa_node(partner.core_number - 1) || !probe_.is_in_own_numa_node(other.core_number - 1))
    return false;
  const CoreLock partner_lock(partner);
  const CoreLock other_lock(other);
  if (!partner_lock.is_held() || !other_lock.is_held()) return false;
  own.is_partner_distant = partner.is_partner_distant = other.is_partner_distant = false;
  partner.core_number = other.core_number.exchange(partner.core_number);
  return true;
}

}  // namespace libra
