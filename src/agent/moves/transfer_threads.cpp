#include "agent/moves/transfer_threads.h"

#include "agent/moves/transfer_messages.h"
#include "base/error.h"
#include "base/signal_blocker.h"
#include "base/usable_cores.h"
#include "process/environment.h"

namespace libra {

TransferThreads::TransferThreads() : thread_count_(std::clamp<int>(count_usable_cores(), 1, kMaxTransferLaneCount)) {}

// Only thread 0 starts others, and its objects end before theirs.
TransferThreads::~TransferThreads() {
  for (int index = 0; index < thread_count_; ++index) {
    std::unique_lock lock(mutex_);
    if (!workers_.contains(index)) continue;
    Worker& worker = *workers_.at(index);
    lock.unlock();
    worker.loop.post([&worker] { worker.loop.stop(); });
    worker.thread.join();
  }
}

EventLoop& TransferThreads::get_loop(int index) {
  const std::lock_guard lock(mutex_);
  if (workers_.contains(index)) return workers_.at(index)->loop;
  auto worker = std::make_unique<Worker>();
  try {
    const SignalBlocker blocker;  // so that a limit on the size of a file fails the write
    worker->thread = std::thread([&loop = worker->loop] {
      ::pthread_setname_np(::pthread_self(), "libra-move");
      loop.run();
    });
  } catch (const std::system_error& error) {
    throw_error(ErrorClass::kOther, "cannot start a thread on {}: {}", get_host_name(), error.what());
  }
  return (workers_[index] = std::move(worker))->loop;
}

}  // namespace libra
