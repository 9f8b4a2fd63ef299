// Threads that share the calls of one loop with the caller. They start on first use, with the caller's signal mask.
#pragma once

#include <condition_variable>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace libra {

// If it is, start no optional thread: each reserves a stack and an arena of the allocator, and the agent needs that
// space for its attempts.
bool is_address_space_limited();

class WorkerPool {
 public:
  static constexpr int kMaxThreadCount = 8;  // with the caller

  explicit WorkerPool(int max_thread_count = kMaxThreadCount) : max_thread_count_(max_thread_count) {}
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool();

  // Calls `task` once for each index below `task_count`, on at most `thread_count` threads, and then throws the first
  // exception of those calls. The caller takes index 0, and every other that no worker has taken, so it needs none.
  void run_tasks(int task_count, int thread_count, const std::function<void(int index)>& task);

 private:
  void start_workers(int worker_count);
  void run_worker();
  void run_untaken_tasks(std::unique_lock<std::mutex>& lock);

  int max_thread_count_;
  std::mutex mutex_;
  std::condition_variable work_condition_;
  std::condition_variable completion_condition_;
  const std::function<void(int)>* task_ = nullptr;
  int task_count_ = 0;
  int next_index_ = 0;
  int running_count_ = 0;
  int vacancy_count_ = 0;  // the workers that may still join the current loop
  std::exception_ptr exception_;
  bool is_stopped_ = false;
  std::vector<std::jthread> workers_;
};

}  // namespace libra
