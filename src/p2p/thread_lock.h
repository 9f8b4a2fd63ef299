// The lock under which one thread at a time runs the library at MPI_THREAD_MULTIPLE.
//
// A waiting thread releases it when another thread asks for it, and while it sleeps. At most one sleeper waits on the
// rank's doorbell; the others wait on a condition variable. No wake-up is lost, because a thread goes to sleep only
// with the lock held since it last tested its condition, and every holder wakes all sleepers after anything that could
// complete a request: at the end of a call, at the start of a wait, and after progress.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>

#include "base/clock.h"

namespace libra {

class ThreadLock {
 public:
  // Recursive, because the program's callbacks may call the library.
  void lock();
  void unlock();

  // The remaining methods require the lock.
  void set_doorbell_waker(std::function<void()> wake_doorbell) { wake_doorbell_ = std::move(wake_doorbell); }
  void wake_sleepers();
  // Lets the threads that are waiting for the lock run.
  void admit_contenders();

  bool has_doorbell_sleeper() const { return has_doorbell_sleeper_; }
  // Calls `sleep` without the lock. There must be no other doorbell sleeper.
  void sleep_on_doorbell(const std::function<void()>& sleep);
  void sleep_until_woken(Duration timeout);

 private:
  void acquire_mutex();

  std::mutex mutex_;
  std::atomic<int> contender_count_{0};
  std::condition_variable_any wake_condition_;
  int condition_sleeper_count_ = 0;
  std::function<void()> wake_doorbell_;
  bool has_doorbell_sleeper_ = false;
};

}  // namespace libra
