#include "runtime/output_flush.h"

#include <pthread.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <future>
#include <thread>

#include "base/fortran_runtime.h"

namespace libra {
namespace {

constexpr std::array kCrashSignals{SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT, SIGTRAP, SIGSYS};
constexpr std::chrono::seconds kStepTimeout = kOutputFlushTimeout / 2;
// Each unit with an unfinished I/O statement blocks one thread.
constexpr int kUnitFlushThreadCount = 4;

std::atomic<pid_t> terminating_thread_id{0};

void suspend_other_thread() {
  while (::gettid() != terminating_thread_id) ::pause();
}

void handle_crash(int signal_number) {
  suspend_other_thread();
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

// A crash or an exit would count as a failure of the rank, which loses the message and restarts the job.
void suspend_failing_threads() {
  for (const int signal_number : kCrashSignals) std::signal(signal_number, handle_crash);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  ::on_exit([](int /*status*/, void* /*argument*/) { suspend_other_thread(); }, nullptr);
}

// Without a free thread, the caller runs `function`.
std::future<void> start_thread(const std::function<void()>& function) {
  const auto task = std::make_shared<std::packaged_task<void()>>(function);
  std::future<void> completion = task->get_future();
  try {
    std::thread([task] {
      // The kernel ends the process for a crash whose signal is blocked, as it is inside a signal handler.
      sigset_t signals;
      ::sigfillset(&signals);
      for (const int signal_number : kCrashSignals) ::sigdelset(&signals, signal_number);
      ::pthread_sigmask(SIG_SETMASK, &signals, nullptr);
      (*task)();
    }).detach();
  } catch (const std::system_error&) {
    (*task)();
  }
  return completion;
}

// Runs the functions concurrently. Returns the indices of those that exceed kStepTimeout.
std::vector<std::size_t> run_with_timeout(const std::vector<std::function<void()>>& functions) {
  std::vector<std::future<void>> completions;
  completions.reserve(functions.size());
  for (const auto& function : functions) completions.push_back(start_thread(function));
  const auto deadline = std::chrono::steady_clock::now() + kStepTimeout;
  std::vector<std::size_t> late_indices;
  for (std::size_t index = 0; index < completions.size(); ++index) {
    if (completions[index].wait_until(deadline) != std::future_status::ready) late_indices.push_back(index);
  }
  return late_indices;
}

void flush_unlocked_units(const FortranRuntime& runtime) {
  const auto next_index = std::make_shared<std::atomic<int>>(0);
  run_with_timeout({kUnitFlushThreadCount, [runtime, next_index] {
                      while (runtime.flush_unit_by_index((*next_index)++)) continue;
                    }});
}

}  // namespace

void flush_program_output() {
  if (pid_t no_thread = 0; !terminating_thread_id.compare_exchange_strong(no_thread, ::gettid())) {
    return suspend_other_thread();
  }
  suspend_failing_threads();
  // A flush waits for the lock of each stream or unit, which an unfinished I/O call holds. Its fallback takes none.
  std::vector<std::function<void()>> flushes{[] { std::fflush(nullptr); }};
  std::vector<std::function<void()>> fallbacks{[] { ::fflush_unlocked(stdout); }};
  for (const FortranRuntime& runtime : FortranRuntime::list_runtimes()) {
    flushes.emplace_back([runtime] { runtime.flush_units(); });
    fallbacks.emplace_back([runtime] { runtime.is_shared() ? runtime.close_units() : flush_unlocked_units(runtime); });
  }
  std::vector<std::function<void()>> needed_fallbacks;
  for (const std::size_t index : run_with_timeout(flushes)) needed_fallbacks.push_back(fallbacks[index]);
  run_with_timeout(needed_fallbacks);
}

}  // namespace libra
