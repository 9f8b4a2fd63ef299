#include "agent/moves/transfer_thread.h"

#include <csignal>

#include "base/error.h"
#include "process/environment.h"

namespace libra {

TransferThread::~TransferThread() {
  if (!thread_.joinable()) return;
  post_task([this] { loop_->stop(); });
  thread_.join();
}

// With SIGXFSZ blocked, a file size limit fails the write instead of killing the agent.
EventLoop& TransferThread::get_loop() {
  if (thread_.joinable()) return *loop_;
  loop_.emplace();
  try {
    thread_ = std::thread([this] {
      sigset_t all_signals;
      ::sigfillset(&all_signals);
      ::pthread_sigmask(SIG_SETMASK, &all_signals, nullptr);
      ::pthread_setname_np(::pthread_self(), "libra-move");
      loop_->run();
    });
  } catch (const std::system_error& error) {
    throw_error(ErrorClass::kOther, "cannot start a thread on {}: {}", get_host_name(), error.what());
  }
  return *loop_;
}

}  // namespace libra
