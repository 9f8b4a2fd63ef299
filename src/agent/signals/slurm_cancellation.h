#pragma once

#include <functional>
#include <future>

#include "network/event_loop.h"

namespace libra {

// Asks the controller once, without blocking the event loop, whether Slurm is ending this allocation.
class SlurmCancellationQuery {
 public:
  // `is_cancelled` is false if the controller does not answer.
  SlurmCancellationQuery(EventLoop& loop, std::function<void(bool is_cancelled)> on_answer);

  bool is_pending() const { return answer_.valid(); }

 private:
  void poll_answer();

  std::function<void(bool)> on_answer_;
  std::future<bool> answer_;
  Timer poll_timer_;
};

}  // namespace libra
