#include "process/signal_reader.h"

#include <sys/signalfd.h>

#include "base/error.h"

namespace libra {
namespace {

FileDescriptor open_signal_descriptor(const std::vector<int>& signal_numbers) {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal_number : signal_numbers) ::sigaddset(&signals, signal_number);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return FileDescriptor(check_system_call(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "signalfd"));
}

}  // namespace

bool is_signal_ignored(int signal_number) {
  struct sigaction action {};
  return ::sigaction(signal_number, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

SignalReader::SignalReader(EventLoop& loop, const std::vector<int>& signal_numbers, std::function<void(int)> handler)
    : descriptor_(open_signal_descriptor(signal_numbers)),
      watch_(loop, descriptor_.get(), EPOLLIN, [this, handler = std::move(handler)](std::uint32_t) {
        signalfd_siginfo information{};
        if (::read(descriptor_.get(), &information, sizeof information) > 0) handler(information.ssi_signo);
      }) {}

}  // namespace libra
