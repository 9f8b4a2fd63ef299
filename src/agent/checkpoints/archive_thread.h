#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "process/observer_timer.h"
#include "storage/environment.h"

namespace libra {

// Runs the tasks on an archive in a thread of their own, which nothing ever waits for: a hung file system can block it
// for good. Use the object on the thread of `loop`, where the handlers run too.
class ArchiveThread final : public storage::ArchiveExecutor {
 public:
  // A task fails once the thread has made no progress for `timeout`, unless that is zero.
  ArchiveThread(EventLoop& loop, Duration timeout) : loop_(loop), timeout_(timeout) {}
  ~ArchiveThread() override { cancel_tasks(); }

  void run_task(const std::string& directory, storage::ArchiveTask task,
                std::function<void(storage::Outcome)> handler) override;
  // Drops all tasks with their handlers. A running one ends at its next block.
  void cancel_tasks();
  // Includes the running task. Any thread may call it.
  Duration get_longest_task_duration() const { return longest_task_duration_; }

 private:
  struct Task;

  struct Request {
    std::shared_ptr<Task> task;
    std::function<void(storage::Outcome)> handler;
  };

  void start_next_task();
  void handle_task_end();
  void observe_task(Duration observed_time);
  void record_task_duration();
  void finish_request(storage::Outcome failure);

  EventLoop& loop_;
  Duration timeout_;
  std::deque<Request> requests_;
  std::shared_ptr<Task> running_task_;  // that of the first request, unless it is cancelled
  Duration stall_duration_{};
  TimePoint task_start_time_;
  std::atomic<Duration> longest_task_duration_{};
  std::optional<Watch> end_watch_;
  std::optional<ObserverTimer> timer_;
};

}  // namespace libra
