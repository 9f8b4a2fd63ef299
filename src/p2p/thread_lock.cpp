#include "p2p/thread_lock.h"

#include <sched.h>

#include "base/pause.h"

namespace libra {
namespace {

[[gnu::tls_model("initial-exec")]] thread_local int lock_depth = 0;

// A round lasts about a microsecond, and blocking costs about as much as all rounds. See journal/wide-sweep.md.
constexpr int kSpinsPerRound = 32;
constexpr int kMaxRoundCount = 32;

}  // namespace

// Runs one round. A round that fails ends with a yield, because the threads may share a core.
template <typename Condition>
bool ThreadLock::spin_until(const Condition& is_met) {
  for (int index = 0; index < kSpinsPerRound; ++index) {
    if (is_met()) return true;
    pause_processor();
  }
  yield_count_.fetch_add(1, std::memory_order_relaxed);
  ::sched_yield();
  return is_met();
}

void ThreadLock::lock() {
  if (lock_depth++ == 0) acquire_mutex();
}

void ThreadLock::unlock() {
  if (--lock_depth > 0) return;
  wake_sleepers();
  release_mutex();
}

int ThreadLock::release_all() {
  const int depth = lock_depth;
  if (depth == 0) return 0;
  lock_depth = 1;
  unlock();
  return depth;
}

void ThreadLock::restore(int depth) {
  if (depth == 0) return;
  lock();
  lock_depth = depth;
}

// The mutex is not fair: without the yield, a thread in a polling loop takes it again before a woken contender runs.
void ThreadLock::acquire_mutex() {
  if (blocked_contender_count_.load(std::memory_order_relaxed) > 0) ::sched_yield();
  if (try_acquire_mutex()) return;
  ++contender_count_;
  bool is_acquired = false;
  for (int round = 0; round < kMaxRoundCount && !is_acquired; ++round) {
    is_acquired = spin_until([this] { return try_acquire_mutex(); });
  }
  if (!is_acquired) {
    ++blocked_contender_count_;
    mutex_.lock();
    is_held_.store(true, std::memory_order_relaxed);
    --blocked_contender_count_;
  }
  --contender_count_;
}

bool ThreadLock::try_acquire_mutex() {
  if (is_held_.load(std::memory_order_relaxed) || !mutex_.try_lock()) return false;
  is_held_.store(true, std::memory_order_relaxed);
  return true;
}

void ThreadLock::release_mutex() {
  is_held_.store(false, std::memory_order_relaxed);
  mutex_.unlock();
}

void ThreadLock::wake_sleepers() {
  if (has_doorbell_sleeper_) wake_doorbell_();
  if (condition_sleeper_count_ > 0) wake_condition_.notify_all();
  if (followers_.empty()) return;
  std::erase_if(followers_, [](Follower* follower) {
    if (!follower->is_done()) return false;
    follower->is_released.store(true, std::memory_order_relaxed);
    return true;
  });
}

void ThreadLock::follow(const std::function<bool()>& is_done) {
  if (is_done()) return;
  Follower follower{is_done};
  followers_.push_back(&follower);
  release_mutex();
  for (int round = 0; round < kMaxRoundCount; ++round) {
    if (spin_until([&] { return follower.is_released.load(std::memory_order_relaxed); })) break;
    if (!is_held_.load(std::memory_order_relaxed) && contender_count_.load(std::memory_order_relaxed) == 0) break;
  }
  acquire_mutex();
  std::erase(followers_, &follower);
}

void ThreadLock::sleep_on_doorbell(const std::function<void()>& sleep) {
  has_doorbell_sleeper_ = true;
  release_mutex();
  sleep();
  acquire_mutex();
  has_doorbell_sleeper_ = false;
}

// The thread waits for the mutex as a contender, which the condition variable alone would not make it.
void ThreadLock::sleep_until_woken(Duration timeout) {
  struct MutexView {
    void lock() { owner.acquire_mutex(); }
    void unlock() { owner.release_mutex(); }
    ThreadLock& owner;
  } mutex_view{*this};
  ++condition_sleeper_count_;
  wake_condition_.wait_for(mutex_view, timeout);
  --condition_sleeper_count_;
}

}  // namespace libra
