#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "network/event_loop.h"

namespace libra {

// Keeps the disk accesses, copies and checksums of moves away from the control thread. Each thread starts at its first
// use. Objects on thread 0 may hold handles of objects on the others. Thread-safe.
class TransferThreads {
 public:
  TransferThreads();
  ~TransferThreads();

  int get_thread_count() const { return thread_count_; }

  // Returns the handle of an object that is created and, with the handle's last copy, destroyed on the thread
  // `index` modulo the thread count. The handle is destroyed before this. Throws Error if the thread cannot start.
  template <typename Object, typename... Arguments>
  std::shared_ptr<void> create_object(int index, Arguments... arguments) {
    EventLoop& loop = get_loop(index % thread_count_);
    const auto object = std::make_shared<std::optional<Object>>();
    loop.post([&loop, object, values = std::make_shared<std::tuple<Arguments...>>(std::move(arguments)...)] {
      std::apply([&](Arguments&... value) { object->emplace(loop, std::move(value)...); }, *values);
    });
    return {object.get(), [&loop, object](void*) { loop.post([object] { object->reset(); }); }};
  }

 private:
  struct Worker {
    EventLoop loop;
    std::thread thread;
  };

  EventLoop& get_loop(int index);

  const int thread_count_;
  std::mutex mutex_;
  std::map<int, std::unique_ptr<Worker>> workers_;
};

}  // namespace libra
