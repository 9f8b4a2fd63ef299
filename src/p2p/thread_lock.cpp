#include "p2p/thread_lock.h"

#include <sched.h>

namespace libra {
namespace {

[[gnu::tls_model("initial-exec")]] thread_local int lock_depth = 0;

}  // namespace

void ThreadLock::lock() {
  if (lock_depth++ == 0) acquire_mutex();
}

void ThreadLock::unlock() {
  if (--lock_depth > 0) return;
  wake_sleepers();
  mutex_.unlock();
}

// The mutex is not fair: without the yield, a thread in a polling loop takes it again before a woken contender runs.
void ThreadLock::acquire_mutex() {
  if (contender_count_.load(std::memory_order_relaxed) > 0) ::sched_yield();
  if (mutex_.try_lock()) return;
  ++contender_count_;
  mutex_.lock();
  --contender_count_;
}

void ThreadLock::wake_sleepers() {
  if (has_doorbell_sleeper_) wake_doorbell_();
  if (condition_sleeper_count_ > 0) wake_condition_.notify_all();
}

void ThreadLock::admit_contenders() {
  if (contender_count_.load(std::memory_order_relaxed) == 0) return;
  mutex_.unlock();
  acquire_mutex();
}

void ThreadLock::sleep_on_doorbell(const std::function<void()>& sleep) {
  has_doorbell_sleeper_ = true;
  mutex_.unlock();
  sleep();
  acquire_mutex();
  has_doorbell_sleeper_ = false;
}

// The thread waits for the mutex as a contender, which the condition variable alone would not make it.
void ThreadLock::sleep_until_woken(Duration timeout) {
  struct MutexView {
    void lock() { owner.acquire_mutex(); }
    void unlock() { owner.mutex_.unlock(); }
    ThreadLock& owner;
  } mutex_view{*this};
  ++condition_sleeper_count_;
  wake_condition_.wait_for(mutex_view, timeout);
  --condition_sleeper_count_;
}

}  // namespace libra
