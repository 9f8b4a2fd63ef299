#pragma once

#include <atomic>
#include <mutex>
#include <thread>

namespace libra {

// Unlike std::recursive_mutex, it does not name its owner by the kernel's thread id, which a restore changes.
class RecursiveMutex {
 public:
  void lock() {
    if (!is_held()) {
      mutex_.lock();
      owner_.store(std::this_thread::get_id(), std::memory_order_relaxed);
    }
    ++depth_;
  }

  bool try_lock() {
    if (!is_held() && !mutex_.try_lock()) return false;
    owner_.store(std::this_thread::get_id(), std::memory_order_relaxed);
    ++depth_;
    return true;
  }

  // By the calling thread.
  bool is_held() const { return owner_.load(std::memory_order_relaxed) == std::this_thread::get_id(); }

  void unlock() {
    if (--depth_ > 0) return;
    owner_.store({}, std::memory_order_relaxed);
    mutex_.unlock();
  }

 private:
  std::mutex mutex_;
  std::atomic<std::thread::id> owner_;
  int depth_ = 0;
};

}  // namespace libra
