#include "runtime/idle_program_check.h"

#include <csignal>

#include "collective/collectives.h"
#include "transport/blocked_threads.h"
#include "transport/library_thread.h"

namespace libra {
namespace {

// Far longer than a thread of the library holds a lock of the C library, for which a program's thread may be waiting.
constexpr Duration kSampleInterval = std::chrono::seconds(3);

// sigaction refuses the C library's own signals, which run no code of the program.
bool has_signal_handler() {
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) {
    struct sigaction action {};
    if (::sigaction(signal_number, nullptr, &action) < 0) continue;
    if (action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN) return true;
  }
  return false;
}

}  // namespace

// A thread may install a handler before it exits, and a handler may reset itself before it wakes a thread.
bool IdleProgramCheck::is_program_idle() {
  return !has_pending_user_operation() && are_other_threads_blocked() && !has_signal_handler() &&
         are_other_threads_blocked();
}

bool IdleProgramCheck::are_other_threads_blocked() {
  if (!has_several_program_threads()) return true;
  if (Clock::now() < next_sample_time_) return false;
  auto cpu_times = read_blocked_thread_cpu_times();
  if (cpu_times && cpu_times == blocked_thread_cpu_times_) return true;
  blocked_thread_cpu_times_ = std::move(cpu_times);
  next_sample_time_ = Clock::now() + kSampleInterval;
  return false;
}

}  // namespace libra
