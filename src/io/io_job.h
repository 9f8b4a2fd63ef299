// System calls of a transfer that run on the rank's I/O thread, so that neither the model nor the rank's messages wait
// for the file system. The thread starts with the first job.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>

#include "base/error.h"

namespace libra {
class Engine;
}

namespace libra::io {

enum class JobThread { kCaller, kIoThread };

class IoJob {
 public:
  // `body` changes no reference count, and accesses none of the program's buffers: after a failure of the job, the
  // program may free those at once. Its end wakes the rank.
  static std::shared_ptr<const IoJob> start(Engine& engine, JobThread thread, std::function<void()> body);

  bool is_done() const { return is_done_.load(); }
  // Valid once the job is done.
  const std::optional<Error>& get_error() const { return error_; }

 private:
  friend class IoThread;

  void run();

  std::function<void()> body_;
  std::optional<Error> error_;
  std::atomic<bool> is_done_{false};
};

}  // namespace libra::io
