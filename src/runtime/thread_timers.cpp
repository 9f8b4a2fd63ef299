#include "runtime/thread_timers.h"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <optional>
#include <thread>

#include "base/error.h"
#include "image/kernel_signals.h"

namespace libra {
namespace {

using image::KernelSignalAction;
using image::kSetxidSignal;

// A thread pool starts a thread per CPU at once. Each timer counts towards the user's RLIMIT_SIGPENDING.
constexpr unsigned kMinProcessTimerCount = 8;
constexpr unsigned kMaxProcessTimerCount = 128;

KernelSignalAction glibc_action;
void (*timer_handler)() = nullptr;

void handle_signal(int signal_number, siginfo_t* information, void* context) {
  if (information->si_code != SI_TIMER) return glibc_action.handler(signal_number, information, context);
  const int error_number = errno;
  timer_handler();
  errno = error_number;
}

void exchange_action(const KernelSignalAction* action, KernelSignalAction* previous_action) {
  errno = static_cast<int>(-image::exchange_signal_action(kSetxidSignal, action, previous_action));
  if (errno != 0) throw_system_error("rt_sigaction");
}

void install_handler(void (*handler)()) {
  if (timer_handler != nullptr) return;
  std::thread([] {}).join();  // glibc installs its own handler with the first thread.
  exchange_action(nullptr, &glibc_action);
  if ((glibc_action.flags & SA_SIGINFO) == 0) {
    throw_error(ErrorClass::kOther, "the C library has no handler for signal {}; use --failure-timeout 0",
                kSetxidSignal);
  }
  timer_handler = handler;
  const KernelSignalAction action{handle_signal, glibc_action.flags, glibc_action.restorer, UINT64_MAX};
  exchange_action(&action, nullptr);
}

// Returns -1 if the thread has exited or RLIMIT_SIGPENDING is reached.
int create_timer(clockid_t clock, std::optional<pid_t> thread_id) {
  sigevent event{};
  event.sigev_notify = thread_id ? SIGEV_THREAD_ID : SIGEV_SIGNAL;
  event.sigev_signo = kSetxidSignal;
  event._sigev_un._tid = thread_id.value_or(0);
  int timer_id = -1;
  return ::syscall(SYS_timer_create, clock, &event, &timer_id) == 0 ? timer_id : -1;
}

// Under a low limit, the timers of existing threads and the program's own take precedence.
unsigned select_process_timer_count() {
  constexpr rlim_t kLimitDivisor = 1024;
  rlimit limit{};
  ::getrlimit(RLIMIT_SIGPENDING, &limit);
  const unsigned count = std::clamp(std::thread::hardware_concurrency(), kMinProcessTimerCount, kMaxProcessTimerCount);
  return static_cast<unsigned>(std::min<rlim_t>(count, limit.rlim_cur / kLimitDivisor));
}

}  // namespace

ThreadTimers::ThreadTimers(clockid_t clock, void (*handler)())
    : clock_(clock), thread_directory_(::opendir("/proc/self/task"), ::closedir) {
  install_handler(handler);
  for (unsigned count = select_process_timer_count(); count > 0; --count) {
    if (const int timer_id = create_timer(clock_, std::nullopt); timer_id >= 0) process_timer_ids_.push_back(timer_id);
  }
}

void ThreadTimers::start_all_at(double time_s) {
  const std::set<pid_t> thread_ids = list_threads();
  std::erase_if(timer_ids_, [&](const auto& entry) {
    return (are_thread_ids_stale_ || !thread_ids.contains(entry.first)) &&
           ::syscall(SYS_timer_delete, entry.second) == 0;
  });
  are_thread_ids_stale_ = false;
  for (const pid_t thread_id : thread_ids) {
    if (timer_ids_.contains(thread_id)) continue;
    if (const int timer_id = create_timer(clock_, thread_id); timer_id >= 0) timer_ids_[thread_id] = timer_id;
  }
  start_existing_timers(time_s);
}

void ThreadTimers::restart_after_restore(double time_s) {
  are_thread_ids_stale_ = true;
  start_existing_timers(time_s);
}

void ThreadTimers::start_existing_timers(double time_s) const {
  const double seconds = std::floor(time_s);
  const itimerspec setting{.it_value = {static_cast<time_t>(seconds), static_cast<long>(1e9 * (time_s - seconds))}};
  const auto start_timer = [&](int timer_id) {
    ::syscall(SYS_timer_settime, timer_id, TIMER_ABSTIME, &setting, nullptr);
  };
  for (const auto& [thread_id, timer_id] : timer_ids_) start_timer(timer_id);
  std::ranges::for_each(process_timer_ids_, start_timer);
}

std::set<pid_t> ThreadTimers::list_threads() const {
  std::set<pid_t> thread_ids{::getpid()};
  if (!thread_directory_) return thread_ids;
  ::rewinddir(thread_directory_.get());
  while (const dirent* entry = ::readdir(thread_directory_.get())) {
    if (const pid_t thread_id = std::atoi(entry->d_name); thread_id > 0) thread_ids.insert(thread_id);
  }
  return thread_ids;
}

}  // namespace libra
