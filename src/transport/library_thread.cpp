#include "transport/library_thread.h"

#include <atomic>
#include <csignal>
#include <thread>

namespace libra {
namespace {

std::atomic<int> thread_count;

class SignalBlocker {
 public:
  SignalBlocker() {
    sigset_t all_signals;
    ::sigfillset(&all_signals);
    ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals_);
  }
  ~SignalBlocker() { ::pthread_sigmask(SIG_SETMASK, &previous_signals_, nullptr); }

 private:
  sigset_t previous_signals_;
};

}  // namespace

void start_library_thread(std::function<void()> body) {
  const SignalBlocker blocker;
  std::thread(std::move(body)).detach();
  ++thread_count;
}

int get_library_thread_count() { return thread_count; }

}  // namespace libra
