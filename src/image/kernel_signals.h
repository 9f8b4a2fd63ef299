// The kernel's signal interface. glibc's refuses the two signals that it uses itself.
#pragma once

#include <csignal>
#include <cstdint>

#include "image/system_call.h"

namespace libra::image {

using SignalSet = std::uint64_t;

inline constexpr SignalSet kAllSignals = UINT64_MAX;
inline constexpr int kMaxSignalNumber = 64;
// glibc applies setuid() to all threads with it, and the lease timers use it.
inline constexpr int kSetxidSignal = __SIGRTMIN + 1;

constexpr SignalSet get_signal_bit(int signal_number) { return SignalSet{1} << (signal_number - 1); }

struct KernelSignalAction {
  void (*handler)(int, siginfo_t*, void*) = nullptr;
  unsigned long flags = 0;
  void (*restorer)() = nullptr;
  SignalSet mask = 0;
};

#ifdef __x86_64__
// Unwinders recognize a signal frame by these exact instructions, if they have no call frame information.
extern "C" [[gnu::visibility("hidden")]] void libra_return_from_signal();
asm(R"(
  .pushsection .text.libra_return_from_signal, "axG", @progbits, libra_return_from_signal, comdat
  .weak libra_return_from_signal
  .hidden libra_return_from_signal
  nop
libra_return_from_signal:
  .byte 0x48, 0xc7, 0xc0, 0x0f, 0, 0, 0
  syscall
  .popsection
)");

// The handler runs with all signals blocked.
inline KernelSignalAction create_signal_action(decltype(KernelSignalAction::handler) handler, unsigned long flags) {
  constexpr unsigned long kRestorerFlag = 0x0400'0000;
  return {handler, flags | SA_SIGINFO | kRestorerFlag, libra_return_from_signal, kAllSignals};
}
#endif

inline long exchange_signal_action(int signal_number, const KernelSignalAction* action, KernelSignalAction* previous) {
  return invoke_system_call(SYS_rt_sigaction, signal_number, action, previous, sizeof(SignalSet));
}

// Returns the previous mask.
inline SignalSet set_signal_mask(SignalSet mask) {
  SignalSet previous_mask = 0;
  invoke_system_call(SYS_rt_sigprocmask, SIG_SETMASK, &mask, &previous_mask, sizeof mask);
  return previous_mask;
}

// Those of the calling thread and of the process, as far as the thread blocks them.
inline SignalSet read_pending_signals() {
  SignalSet signals = 0;
  invoke_system_call(SYS_rt_sigpending, &signals, sizeof signals);
  return signals;
}

}  // namespace libra::image
