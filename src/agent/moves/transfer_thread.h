#pragma once

#include <thread>

#include "network/event_loop.h"

namespace libra {

// Keeps the disk accesses and the copies of moves away from the control thread. It starts at its first task.
class TransferThread {
 public:
  ~TransferThread();

  // For the objects that live on the thread.
  EventLoop& get_loop();
  void post_task(std::function<void()> task) { get_loop().post(std::move(task)); }

  // Returns the handle of an object that is created and, with the handle's last copy, destroyed on the thread. The
  // handle is destroyed before this.
  template <typename Object, typename... Arguments>
  std::shared_ptr<void> create_object(Arguments... arguments) {
    const auto object = std::make_shared<std::optional<Object>>();
    post_task([this, object, values = std::make_shared<std::tuple<Arguments...>>(std::move(arguments)...)] {
      std::apply([&](Arguments&... value) { object->emplace(*loop_, std::move(value)...); }, *values);
    });
    return {object.get(), [this, object](void*) { post_task([object] { object->reset(); }); }};
  }

 private:
  std::optional<EventLoop> loop_;
  std::thread thread_;
};

}  // namespace libra
