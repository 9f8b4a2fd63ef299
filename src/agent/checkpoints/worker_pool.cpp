#include "agent/checkpoints/worker_pool.h"

#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <system_error>
#include <utility>

namespace libra {

bool is_address_space_limited() {
  return std::ranges::any_of(std::array{RLIMIT_AS, RLIMIT_DATA}, [](auto resource) {
    rlimit limit{};
    return ::getrlimit(resource, &limit) < 0 || limit.rlim_cur != RLIM_INFINITY;
  });
}

WorkerPool::~WorkerPool() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  work_condition_.notify_all();
}

void WorkerPool::run_tasks(int task_count, int thread_count, const std::function<void(int)>& task) {
  const int worker_count = std::min({task_count, thread_count, max_thread_count_}) - 1;
  start_workers(worker_count);
  std::unique_lock lock(mutex_);
  task_ = &task;
  task_count_ = task_count;
  next_index_ = 0;
  vacancy_count_ = worker_count;
  for (int count = 0; count < worker_count; ++count) work_condition_.notify_one();
  run_untaken_tasks(lock);
  vacancy_count_ = 0;
  completion_condition_.wait(lock, [this] { return running_count_ == 0; });
  if (exception_) std::rethrow_exception(std::exchange(exception_, nullptr));
}

void WorkerPool::start_workers(int worker_count) {
  if (std::ssize(workers_) >= worker_count || is_address_space_limited()) return;
  try {
    while (std::ssize(workers_) < worker_count) workers_.emplace_back([this] { run_worker(); });
  } catch (const std::system_error&) {
    return;  // The existing threads do the work.
  }
}

void WorkerPool::run_worker() {
  ::pthread_setname_np(::pthread_self(), "libra-worker");
  for (std::unique_lock lock(mutex_);; run_untaken_tasks(lock)) {
    work_condition_.wait(lock, [this] { return is_stopped_ || vacancy_count_ > 0; });
    if (is_stopped_) return;
    --vacancy_count_;
  }
}

void WorkerPool::run_untaken_tasks(std::unique_lock<std::mutex>& lock) {
  while (next_index_ < task_count_) {
    const int index = next_index_++;
    ++running_count_;
    lock.unlock();
    std::exception_ptr exception;
    try {
      (*task_)(index);
    } catch (...) {
      exception = std::current_exception();
    }
    lock.lock();
    if (!exception_) exception_ = std::move(exception);
    --running_count_;
  }
  if (running_count_ == 0) completion_condition_.notify_one();
}

}  // namespace libra
