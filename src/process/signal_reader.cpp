#include "process/signal_reader.h"

#include <sys/signalfd.h>

#include "base/error.h"

namespace libra {
namespace {

FileDescriptor open_signal_descriptor(const std::vector<int>& signal_numbers) {
  const sigset_t signals = block_signals(signal_numbers);
  return FileDescriptor(check_system_call(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "signalfd"));
}

}  // namespace

bool is_signal_ignored(int signal_number) {
  struct sigaction action {};
  return ::sigaction(signal_number, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

sigset_t block_signals(const std::vector<int>& signal_numbers) {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal_number : signal_numbers) ::sigaddset(&signals, signal_number);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

void raise_with_default_action(int signal_number) {
  ::signal(signal_number, SIG_DFL);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, signal_number);
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  ::raise(signal_number);
}

SignalReader::SignalReader(EventLoop& loop, const std::vector<int>& signal_numbers,
                           std::function<void(const SignalEvent&)> handler)
    : descriptor_(open_signal_descriptor(signal_numbers)),
      watch_(loop, descriptor_.get(), EPOLLIN, [this, handler = std::move(handler)](std::uint32_t) {
        signalfd_siginfo information{};
        if (::read(descriptor_.get(), &information, sizeof information) <= 0) return;
        handler(
            {static_cast<int>(information.ssi_signo), static_cast<pid_t>(information.ssi_pid), information.ssi_int});
      }) {}

}  // namespace libra
