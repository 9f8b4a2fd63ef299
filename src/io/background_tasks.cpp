#include "io/background_tasks.h"

#include <pthread.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "p2p/background_progress.h"
#include "transport/agent_connection.h"
#include "transport/library_thread.h"

namespace libra::io {
namespace {

// The delay between polls doubles from the first value to the second while nothing progresses.
constexpr Duration kMinPollInterval = std::chrono::microseconds(50);
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(1);

class BackgroundTasks final : public BackgroundWork {
 public:
  void add_task(Engine& engine, const Ref<Task>& task, BackgroundRole role) {
    has_job_failed_ = &engine.get_agent_connection().get_status().has_error;
    (role == BackgroundRole::kTransfer ? transfers_ : services_).push_back(task);
    BackgroundProgress::attach_work(*this);
    if (role == BackgroundRole::kService) return;
    has_transfers_ = true;
    try {
      if (!has_thread_) start_library_thread([this] { run_polls(); });
      has_thread_ = true;
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the slow polls and the waits remain.
    }
    wake_thread();
  }

  bool has_pending_work() override {
    for (std::vector<Ref<Task>>* tasks : {&transfers_, &services_}) {
      std::erase_if(*tasks, [](const Ref<Task>& task) { return task->is_complete(); });
    }
    has_transfers_.store(!transfers_.empty() && !*has_job_failed_, std::memory_order_relaxed);
    return (!transfers_.empty() || !services_.empty()) && !*has_job_failed_;
  }

  bool advance_work() override {
    bool has_progress = false;
    try {
      for (const std::vector<Ref<Task>>* tasks : {&transfers_, &services_}) {
        for (const Ref<Task>& task : *tasks) has_progress |= !task->is_complete() && task->advance();
      }
    } catch (const Error&) {
      if (!*has_job_failed_) throw;
    }
    return has_progress;
  }

  void wake_thread() {
    const std::lock_guard lock(mutex_);
    is_woken_ = true;
    condition_.notify_one();
  }

  std::vector<Ref<Task>> list_transfers() const { return transfers_; }

 private:
  // Returns whether wake_thread ended the sleep.
  bool sleep_until_woken(Duration interval) {
    std::unique_lock lock(mutex_);
    const auto is_woken = [this] { return is_woken_; };
    has_transfers_ ? void(condition_.wait_for(lock, interval, is_woken)) : condition_.wait(lock, is_woken);
    return std::exchange(is_woken_, false);
  }

  [[noreturn]] void run_polls() {
    ::pthread_setname_np(::pthread_self(), "libra-io-poll");
    for (Duration interval = kMinPollInterval;;) {
      const bool is_active = BackgroundProgress::try_poll() || sleep_until_woken(interval);
      interval = is_active ? kMinPollInterval : std::min(2 * interval, kMaxPollInterval);
    }
  }

  std::vector<Ref<Task>> transfers_;
  std::vector<Ref<Task>> services_;
  const std::atomic<bool>* has_job_failed_ = nullptr;
  bool has_thread_ = false;
  std::atomic<bool> has_transfers_{false};
  std::mutex mutex_;
  std::condition_variable condition_;
  bool is_woken_ = false;
};

BackgroundTasks& get_background_tasks() {
  static auto* const tasks = new BackgroundTasks;
  return *tasks;
}

}  // namespace

void start_background_task(Engine& engine, const Ref<Task>& task, BackgroundRole role) {
  engine.start_task(task);
  if (!task->is_complete()) get_background_tasks().add_task(engine, task, role);
}

void wake_background_tasks() { get_background_tasks().wake_thread(); }

void complete_background_transfers(Engine& engine) {
  for (const Ref<Task>& task : get_background_tasks().list_transfers()) {
    if (!task->is_complete()) engine.wait(*task);
  }
}

}  // namespace libra::io
