#pragma once

#include <span>
#include <vector>

#include "p2p/packet_hub.h"

namespace libra {

// The incomplete tasks that each poll advances.
class TaskList {
 public:
  explicit TaskList(PacketHub& hub) : hub_(hub) {}

  bool is_empty() const { return tasks_.empty(); }
  std::span<const Ref<Task>> get_tasks() const { return tasks_; }

  void add(Ref<Task> task) {
    if (!try_suspend(task)) tasks_.push_back(std::move(task));
  }

  // A task can complete requests that an earlier one waits for, by starting a send, but it then reports progress.
  bool advance() {
    bool has_progress = false;
    // NOLINTNEXTLINE(modernize-loop-convert): a task may append tasks.
    for (std::size_t index = 0; index < tasks_.size(); ++index) {
      Task& task = *tasks_[index];
      if (!task.is_complete()) has_progress |= task.advance();
    }
    const auto is_inactive = [this](const Ref<Task>& task) { return task->is_complete() || try_suspend(task); };
    return hub_.run_or_fail([&] { return std::erase_if(tasks_, is_inactive); }) > 0 || has_progress;
  }

 private:
  // Takes the task out of the polls until its blocking request completes.
  bool try_suspend(const Ref<Task>& task) {
    Request* const request = task->get_blocking_request();
    return request != nullptr && request->try_set_completion_handler([this, task] { tasks_.push_back(task); });
  }

  PacketHub& hub_;
  std::vector<Ref<Task>> tasks_;
};

}  // namespace libra
