#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <mutex>

namespace libra {

// A semaphore whose limit can change, and which admits threads in the order of their arrival.
class ThreadLimiter {
 public:
  explicit ThreadLimiter(int limit) : limit_(limit) {}

  int get_limit() const { return limit_; }

  void set_limit(int limit) {
    const std::lock_guard lock(mutex_);
    limit_ = limit;
    condition_.notify_all();
  }

  void lock() {
    std::unique_lock lock(mutex_);
    const std::uint64_t ticket = ticket_count_++;
    condition_.wait(lock, [&] { return ticket < unlock_count_ + limit_; });
  }

  void unlock() {
    const std::lock_guard lock(mutex_);
    ++unlock_count_;
    condition_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::atomic<int> limit_;
  std::uint64_t ticket_count_ = 0;
  std::uint64_t unlock_count_ = 0;
};

}  // namespace libra
