#include "agent/stops/time_budget.h"

#include <algorithm>

namespace libra {
namespace {

// For the exit of the job, and for the commands that follow it in a batch script.
constexpr Duration kMaxExitDuration = std::chrono::seconds(60);
constexpr Duration kMaxUnmeasuredReserve = std::chrono::minutes(10);
// A save and a copy may be in progress, the last ones follow, and all may be slower than before.
constexpr int kSafetyFactor = 3;

}  // namespace

void TimeBudget::record_save(Duration duration, Duration interval, Duration paced_time) {
  // A stop saves at full speed. The paced time is an upper bound for that work, so it needs no safety factor.
  duration -= std::min(paced_time, duration) * (kSafetyFactor - 1) / kSafetyFactor;
  save_duration_ = std::max(duration, save_duration_.value_or(duration));
  save_interval_ = std::max(save_interval_, interval);
}

void TimeBudget::record_archive_copy(Duration duration) { copy_duration_ = std::max(copy_duration_, duration); }

// A program that saves rarely might finish instead, so the wait for its next save takes a tenth of the limit at most.
Duration TimeBudget::compute_stop_time() const {
  return limit_ - compute_reserve() - std::min(save_interval_ * 5 / 4, limit_ / 10);
}

// Half of the limit stays for the ranks, so that a series of jobs makes progress.
Duration TimeBudget::compute_reserve() const {
  const Duration base =
      has_save() ? std::min(kMaxExitDuration, limit_ / 10) : std::min(kMaxUnmeasuredReserve, limit_ / 4);
  return std::min(base + kSafetyFactor * (save_duration_.value_or(Duration::zero()) + copy_duration_), limit_ / 2);
}

}  // namespace libra
