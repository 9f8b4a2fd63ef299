#include "agent/checkpoints/storage_transport.h"

#include <algorithm>
#include <ctime>

namespace libra {

StorageTransport::StorageTransport(EventLoop& loop, LinkSetConfig links, int thread_count, Handlers handlers)
    : loop_(loop),
      thread_count_(std::clamp(thread_count, 1, WorkerPool::kMaxThreadCount)),
      on_linked_(std::move(handlers.on_linked)),
      links_(std::in_place, loop, std::move(links), std::move(handlers.on_message)) {}

void StorageTransport::send_message(int node_index, ByteView header, ByteView payload) {
  if (linked_nodes_.insert(node_index).second) on_linked_(node_index);
  links_->send(node_index, header, payload);
  links_->flush();
}

void StorageTransport::post_task(std::function<void()> task) {
  post_archive_task([this, task = std::move(task)] {
    if (!are_tasks_stopped_) task();
  });
}

void StorageTransport::post_archive_task(std::function<void()> task) {
  loop_.post([lifetime = std::weak_ptr(lifetime_), task = std::move(task)] {
    if (!lifetime.expired()) task();
  });
}

std::int64_t StorageTransport::get_unix_time_s() const { return std::time(nullptr); }

std::int64_t StorageTransport::get_unix_time_ns() const {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace libra
