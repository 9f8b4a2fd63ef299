// The lock under which one thread at a time runs the library at MPI_THREAD_MULTIPLE.
//
// A waiting thread releases it when another thread asks for it, and while it sleeps. In the first case it becomes a
// follower: it spins outside the lock while the holders test its condition, so that the lock moves only to threads that
// have work. It stops after a bounded time, or when it sees that no thread holds the lock.
//
// At most one sleeper waits on the rank's doorbell; the others wait on a condition variable. No wake-up is lost,
// because a thread goes to sleep only with the lock held since it last tested its condition, and every holder wakes all
// sleepers after anything that could complete a request: at the end of a call, at the start of a wait, and after
// progress.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"

namespace libra {

class ThreadLock {
 public:
  // Recursive, because the program's callbacks may call the library.
  void lock();
  void unlock();
  // Releases all of the calling thread's acquisitions, if any, and returns their number for `restore`.
  int release_all();
  void restore(int depth);

  // The remaining methods require the lock.
  void set_doorbell_waker(std::function<void()> wake_doorbell) { wake_doorbell_ = std::move(wake_doorbell); }
  void wake_sleepers();
  // Lets the threads that are waiting for the lock run. They may call `is_done`, the caller's condition.
  template <typename Predicate>
  void admit_contenders(const Predicate& is_done) {
    if (contender_count_.load(std::memory_order_relaxed) > 0) follow(std::cref(is_done));
  }

  // How often threads have yielded while they waited for the lock or for their conditions.
  std::int64_t get_yield_count() const { return yield_count_.load(std::memory_order_relaxed); }

  bool has_doorbell_sleeper() const { return has_doorbell_sleeper_; }
  // Calls `sleep` without the lock. There must be no other doorbell sleeper.
  void sleep_on_doorbell(const std::function<void()>& sleep);
  void sleep_until_woken(Duration timeout);

 private:
  struct Follower {
    const std::function<bool()>& is_done;
    alignas(kCacheLineSize) std::atomic<bool> is_released{false};
  };

  template <typename Condition>
  bool spin_until(const Condition& is_met);
  void acquire_mutex();
  bool try_acquire_mutex();
  void release_mutex();
  void follow(const std::function<bool()>& is_done);

  // Contenders spin on it, so it has a cache line of its own.
  alignas(kCacheLineSize) std::atomic<bool> is_held_{false};
  alignas(kCacheLineSize) std::atomic<int> contender_count_{0};
  std::atomic<int> blocked_contender_count_{0};
  alignas(kCacheLineSize) std::atomic<std::int64_t> yield_count_{0};
  alignas(kCacheLineSize) std::mutex mutex_;
  std::vector<Follower*> followers_;
  std::condition_variable_any wake_condition_;
  int condition_sleeper_count_ = 0;
  std::function<void()> wake_doorbell_;
  bool has_doorbell_sleeper_ = false;
};

}  // namespace libra
