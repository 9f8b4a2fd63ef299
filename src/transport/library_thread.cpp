#include "transport/library_thread.h"

#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <list>
#include <mutex>
#include <thread>

#include "base/floating_point_scope.h"
#include "base/signal_blocker.h"
#include "image/freeze_hold.h"
#include "image/renewal.h"

namespace libra {
namespace {

constexpr auto kExitPollInterval = std::chrono::milliseconds(200);
constexpr clockid_t kThreadUserClock = 5;
constexpr clockid_t kThreadSchedulerClock = 6;

struct ThreadList {
  std::mutex mutex;
  std::list<std::atomic<pid_t>> ids;  // An entry is 0 until its thread first runs.
  std::atomic<bool> has_exit_thread = false;
};

// Never destroyed, since exit handlers may call MPI. A program may fork between loading the library and MPI_Init, and
// the child has none of the threads.
ThreadList& get_thread_list() {
  static ThreadList* list = new ThreadList;
  [[maybe_unused]] static const int status = ::pthread_atfork(nullptr, nullptr, [] { new (list) ThreadList; });
  [[maybe_unused]] static const Renewal* const renewal = new Renewal("the list of threads", [] {
    for (std::atomic<pid_t>& id : list->ids) id = find_restored_thread_id(id);
    return true;
  });
  return *list;
}

// Under the real-time policy that it inherits, the thread would never run on a core where the program computes. A
// thread of the default policy gets the share of the core that the kernel withholds from real-time threads.
void avoid_starvation(pthread_t thread) {
  int policy = SCHED_OTHER;
  sched_param parameters{};
  ::pthread_getschedparam(thread, &policy, &parameters);
  if (policy != SCHED_FIFO && policy != SCHED_RR) return;
  ++parameters.sched_priority;
  if (::pthread_setschedparam(thread, policy, &parameters) == 0) return;
  parameters.sched_priority = 0;
  ::pthread_setschedparam(thread, SCHED_OTHER, &parameters);
}

void publish_thread_id(std::atomic<pid_t>& id) {
  const FreezeHold hold;
  id = ::gettid();
  id.notify_all();
}

// Before version 2.32, glibc lets a new thread inherit the FreezeHold of its creator.
void release_inherited_hold() {
  const std::uint64_t mask = std::uint64_t{1} << (kFreezeSignal - 1);
  invoke_system_call(SYS_rt_sigprocmask, SIG_UNBLOCK, &mask, 0, sizeof mask);
}

void start_thread(std::function<void()> body) {
  const SignalBlocker blocker;
  const FloatingPointScope scope;
  std::list<std::atomic<pid_t>> new_ids(1);
  const std::lock_guard lock(get_thread_list().mutex);
  const FreezeHold hold;  // A restore renews only the entries that are in the list.
  std::thread thread([&id = new_ids.front(), body = std::move(body)] {
    publish_thread_id(id);
    release_inherited_hold();
    body();
  });
  avoid_starvation(thread.native_handle());
  thread.detach();
  get_thread_list().ids.splice(get_thread_list().ids.end(), new_ids);
}

bool have_program_threads_exited() { return has_main_thread_exited() && !has_several_program_threads(); }

// A process exits with its last thread, which the library's threads would prevent after pthread_exit in main.
void start_exit_thread(void* /*key_value*/) {
  if (get_thread_list().has_exit_thread.exchange(true)) return;
  sigset_t program_mask;
  ::pthread_sigmask(SIG_SETMASK, nullptr, &program_mask);
  try {
    start_thread([program_mask] {
      while (!have_program_threads_exited()) std::this_thread::sleep_for(kExitPollInterval);
      ::pthread_sigmask(SIG_SETMASK, &program_mask, nullptr);
      std::exit(0);
    });
  } catch (const std::exception&) {
    get_thread_list().has_exit_thread = false;
  }
}

// The program cannot end before the calling thread does, so nothing is polled until then.
void watch_calling_thread() {
  static pthread_key_t key;
  static const int status = ::pthread_key_create(&key, start_exit_thread);
  if (status == 0) ::pthread_setspecific(key, &key);
}

// The clock id is the kernel's encoding, which pthread_getcpuclockid returns for a pthread_t.
std::optional<Duration> read_thread_clock(pid_t thread_id, clockid_t clock_type) {
  timespec time{};
  if (::clock_gettime(~thread_id * 8 + clock_type, &time) < 0) return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

void start_library_thread(std::function<void()> body) {
  start_thread(std::move(body));
  watch_calling_thread();
}

// The directory has two links and one for each thread. Listing it would need a descriptor.
std::optional<int> count_program_threads() {
  const std::lock_guard lock(get_thread_list().mutex);
  struct stat status {};
  if (::stat("/proc/self/task", &status) < 0) return std::nullopt;
  return static_cast<int>(status.st_nlink - 2 - get_thread_list().ids.size());
}

bool is_library_thread(pid_t thread_id) {
  const std::lock_guard lock(get_thread_list().mutex);
  return std::ranges::any_of(get_thread_list().ids, [&](const std::atomic<pid_t>& id) {
    id.wait(0);
    return id == thread_id;
  });
}

// The main thread stays in /proc/self/task after its exit, but takes /proc/self/exe with it.
bool has_main_thread_exited() {
  char target = 0;
  return ::readlink("/proc/self/exe", &target, 1) < 0 && errno == ENOENT;
}

std::optional<Duration> read_thread_cpu_time(pid_t thread_id) {
  return read_thread_clock(thread_id, kThreadSchedulerClock);
}

std::optional<Duration> read_thread_user_time(pid_t thread_id) {
  return read_thread_clock(thread_id, kThreadUserClock);
}

}  // namespace libra
