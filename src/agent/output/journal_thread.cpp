#include "agent/output/journal_thread.h"

#include <condition_variable>
#include <deque>
#include <mutex>

#include "base/signal_blocker.h"

namespace libra {
namespace {

constexpr Duration kExitTimeout = std::chrono::seconds(5);

}  // namespace

struct JournalThread::Queue {
  std::mutex mutex;
  std::condition_variable has_changed;
  std::deque<Task> tasks;  // the first one may be running
  EventLoop* loop;         // null once the JournalThread is being destroyed

  void run_tasks() {
    std::unique_lock lock(mutex);
    while (true) {
      has_changed.wait(lock, [this] { return !tasks.empty() || loop == nullptr; });
      if (tasks.empty()) return;
      Task task = std::exchange(tasks.front(), nullptr);
      lock.unlock();
      std::function<void()> continuation = std::exchange(task, nullptr)();
      lock.lock();
      if (continuation && loop != nullptr) loop->post(std::move(continuation));
      tasks.pop_front();
      has_changed.notify_all();
    }
  }
};

JournalThread::JournalThread(EventLoop& loop) : loop_(loop), queue_(std::make_shared<Queue>()) { queue_->loop = &loop; }

JournalThread::~JournalThread() {
  if (!thread_.joinable()) return;
  std::unique_lock lock(queue_->mutex);
  queue_->loop = nullptr;
  queue_->has_changed.notify_all();
  const bool is_idle = queue_->has_changed.wait_for(lock, kExitTimeout, [this] { return queue_->tasks.empty(); });
  lock.unlock();
  is_idle ? thread_.join() : thread_.detach();
}

void JournalThread::post_task(Task task) {
  if (!thread_.joinable()) {
    const SignalBlocker blocker;
    thread_ = std::thread(&Queue::run_tasks, queue_);
  }
  const std::lock_guard lock(queue_->mutex);
  queue_->tasks.push_back(std::move(task));
  queue_->has_changed.notify_all();
}

void JournalThread::handle_job_success(const std::function<bool()>& is_cancelled) {
  if (!success_task_) return;
  const auto has_ended = std::make_shared<bool>(false);
  post_task(std::exchange(success_task_, nullptr));
  post_task([has_ended] { return [has_ended] { *has_ended = true; }; });
  while (!*has_ended && !is_cancelled()) loop_.run_once();
}

}  // namespace libra
