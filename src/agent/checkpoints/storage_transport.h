#pragma once

#include <set>

#include "agent/checkpoints/worker_pool.h"
#include "network/link_set.h"
#include "storage/environment.h"

namespace libra {

// The links, the event loop, the worker threads and the clocks of the storage protocols of one attempt.
class StorageTransport final : public storage::Network, public storage::Scheduler {
 public:
  struct Handlers {
    std::function<void(int node_index, ByteView message)> on_message;
    std::function<void(int node_index)> on_linked;  // at the first message to that node
  };

  StorageTransport(EventLoop& loop, LinkSetConfig links, int thread_count, Handlers handlers);

  // Drops the posted tasks, now and later, except those of the archive.
  void stop_tasks() { are_tasks_stopped_ = true; }
  void close_links() { links_.reset(); }

  void send_message(int node_index, ByteView header, ByteView payload) override;
  void post_task(std::function<void()> task) override;
  void post_archive_task(std::function<void()> task) override;
  void run_in_parallel(int task_count, int thread_count, const std::function<void(int)>& task) override {
    workers_.run_tasks(task_count, thread_count, task);
  }
  int get_thread_count() const override { return thread_count_; }
  TimePoint get_time() const override { return Clock::now(); }
  std::int64_t get_unix_time_s() const override;
  std::int64_t get_unix_time_ns() const override;

 private:
  EventLoop& loop_;
  int thread_count_;
  WorkerPool workers_;
  std::function<void(int node_index)> on_linked_;
  bool are_tasks_stopped_ = false;
  // Posted tasks hold a weak reference, and do not run after the destruction.
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  std::optional<LinkSet> links_;
  std::set<int> linked_nodes_;
};

}  // namespace libra
