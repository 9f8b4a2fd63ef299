#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "network/event_loop.h"

namespace libra {

// Runs the file journal's operations on the job's output directories, which may be slow or hung, one after another. One
// object serves all attempts, so the rollbacks of two attempts never overlap on a host.
class JournalThread {
 public:
  // It runs on the thread, owns all that it uses, and throws nothing. Its result, unless empty, runs on the loop.
  using Task = std::function<std::function<void()>()>;

  explicit JournalThread(EventLoop& loop);
  // Waits a few seconds for the remaining tasks.
  ~JournalThread();

  void post_task(Task task);
  void set_success_task(Task task) { success_task_ = std::move(task); }
  // Call it when the job has ended with status 0. It runs the loop until that task has ended or `is_cancelled`.
  void handle_job_success(const std::function<bool()>& is_cancelled);

 private:
  struct Queue;

  EventLoop& loop_;
  std::shared_ptr<Queue> queue_;
  Task success_task_;
  std::thread thread_;  // from the first task
};

}  // namespace libra
