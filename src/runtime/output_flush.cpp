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
#include <utility>

#include "base/clock.h"
#include "base/fortran_runtime.h"

namespace libra {
namespace {

constexpr std::array kCrashSignals{SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT, SIGTRAP, SIGSYS};
constexpr std::chrono::seconds kStepTimeout = kOutputFlushTimeout / 2;
// The other ranks learn of the abort only after the flush, and are due an error within 30 s.
constexpr Duration kMaxFlushDuration = std::chrono::seconds(25);
constexpr Duration kProgressPollInterval = std::chrono::milliseconds(10);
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

// A flush in a thread of its own. It makes progress while that thread gets CPU time, which a write to a pipe does
// whenever the reader has taken a page, and a wait for a lock never does.
class Flush {
 public:
  // Without a free thread, the caller runs `function`.
  explicit Flush(const std::function<void()>& function) {
    const auto task = std::make_shared<std::packaged_task<void()>>(function);
    completion_ = task->get_future();
    try {
      std::thread thread([task] {
        // The kernel ends the process for a crash whose signal is blocked, as it is inside a signal handler.
        sigset_t signals;
        ::sigfillset(&signals);
        for (const int signal_number : kCrashSignals) ::sigdelset(&signals, signal_number);
        ::pthread_sigmask(SIG_SETMASK, &signals, nullptr);
        (*task)();
      });
      if (clockid_t clock = 0; ::pthread_getcpuclockid(thread.native_handle(), &clock) == 0) clock_ = clock;
      thread.detach();
    } catch (const std::system_error&) {
      (*task)();
    }
  }

  bool wait_for_completion(Duration timeout = {}) const {
    return completion_.wait_for(timeout) == std::future_status::ready;
  }

  // Returns whether the thread has run since the last call.
  bool poll_progress() {
    timespec time{};
    if (!clock_ || ::clock_gettime(*clock_, &time) != 0) return false;
    const Duration cpu_time = std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
    return std::exchange(cpu_time_, cpu_time) != cpu_time;
  }

 private:
  std::future<void> completion_;
  std::optional<clockid_t> clock_;
  Duration cpu_time_{};
};

// Returns when all are complete, when none has made progress for kStepTimeout, or at `deadline`.
void wait_for_flushes(std::vector<Flush>& flushes, TimePoint deadline) {
  TimePoint progress_time = Clock::now();
  for (const Flush& awaited_flush : flushes) {
    while (!awaited_flush.wait_for_completion(kProgressPollInterval)) {
      for (Flush& flush : flushes) {
        if (flush.poll_progress()) progress_time = Clock::now();
      }
      if (Clock::now() >= std::min(progress_time + kStepTimeout, deadline)) return;
    }
  }
}

void start_unit_fallback(const FortranRuntime& runtime, std::vector<Flush>& flushes) {
  if (runtime.is_shared()) return void(flushes.emplace_back([runtime] { runtime.close_units(); }));
  const auto next_index = std::make_shared<std::atomic<int>>(0);
  for (int count = 0; count < kUnitFlushThreadCount; ++count) {
    flushes.emplace_back([runtime, next_index] {
      while (runtime.flush_unit_by_index((*next_index)++)) continue;
    });
  }
}

}  // namespace

void flush_program_output() {
  if (pid_t no_thread = 0; !terminating_thread_id.compare_exchange_strong(no_thread, ::gettid())) {
    return suspend_other_thread();
  }
  suspend_failing_threads();
  const TimePoint deadline = Clock::now() + kMaxFlushDuration;
  const std::vector<FortranRuntime> runtimes = FortranRuntime::list_runtimes();
  std::vector<Flush> flushes;
  flushes.emplace_back([] { std::fflush(nullptr); });
  for (const FortranRuntime& runtime : runtimes) flushes.emplace_back([runtime] { runtime.flush_units(); });
  wait_for_flushes(flushes, deadline - kStepTimeout);
  // A flush waits for the lock of each stream or unit, which an unfinished I/O call holds. Its fallback takes none.
  if (!flushes.front().wait_for_completion()) flushes.emplace_back([] { ::fflush_unlocked(stdout); });
  for (std::size_t index = 0; index < runtimes.size(); ++index) {
    if (!flushes[1 + index].wait_for_completion()) start_unit_fallback(runtimes[index], flushes);
  }
  wait_for_flushes(flushes, deadline);
}

}  // namespace libra
