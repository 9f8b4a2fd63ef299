#include "runtime/lease_guard.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <optional>
#include <thread>

#include "base/floating_point_scope.h"
#include "image/freeze_hold.h"
#include "image/renewal.h"
#include "runtime/thread_timers.h"
#include "transport/lease_page.h"
#include "transport/library_thread.h"

namespace libra {
namespace {

// The timers thus lag the lease by a small part of its duration.
constexpr double kUpdatesPerLease = 30;
constexpr double kMinUpdateIntervalS = 0.05;
constexpr double kMaxUpdateIntervalS = 1;
// Limits the retries under a tracer that suppresses SIGSTOP.
constexpr timespec kRetryInterval{.tv_nsec = 1'000'000};

LeasePage* lease_page = nullptr;
pid_t guarded_pid = 0;
// Excludes a fork from the start of the thread and from its updates. Both allocate, and an allocator without fork
// handlers, such as AddressSanitizer's, would stay locked in the child. Unlike a mutex, any thread may release it.
std::atomic_flag update_lock;

void acquire_update_lock() {
  while (update_lock.test_and_set()) ::nanosleep(&kRetryInterval, nullptr);
}

void release_update_lock() { update_lock.clear(); }

bool has_lease_expired() {
  const FreezeHold hold;
  return read_lease_clock_s() >= lease_page->expiry_time_s.load();
}

// SIGSTOP also reaches a wrapper script, the rank's children, and threads that have no timer yet. Async-signal-safe.
void wait_for_lease() {
  if (!has_lease_expired()) return;
  ++lease_page->blocked_thread_count;
  do {
    ::kill(0, SIGSTOP);
    ::nanosleep(&kRetryInterval, nullptr);
  } while (has_lease_expired());
  ::kill(0, SIGCONT);
  --lease_page->blocked_thread_count;
}

// Returns the time until the next update. The lease clock of a restored process is another host's.
double start_timers(ThreadTimers& timers) {
  const FreezeHold hold;
  const double expiry_time_s = lease_page->expiry_time_s.load();
  timers.start_all_at(expiry_time_s);
  return std::clamp((expiry_time_s - read_lease_clock_s()) / kUpdatesPerLease, kMinUpdateIntervalS,
                    kMaxUpdateIntervalS);
}

// The thread starts with update_lock held.
[[noreturn]] void update_timers(ThreadTimers& timers) {
  for (;;) {
    const double interval_s = start_timers(timers);
    release_update_lock();
    std::this_thread::sleep_for(std::chrono::duration<double>(interval_s));
    wait_for_lease();
    acquire_update_lock();
  }
}

void start_update_thread(const std::shared_ptr<ThreadTimers>& timers) {
  [[maybe_unused]] static const int status =
      ::pthread_atfork(acquire_update_lock, release_update_lock, release_update_lock);
  acquire_update_lock();
  try {
    start_library_thread([timers] { update_timers(*timers); });
  } catch (const std::exception&) {
    release_update_lock();
    throw;
  }
}

// A program between mpiexec and this one may have closed the descriptor, and its number may be in use again.
std::optional<int> find_lease_descriptor() {
  const char* value = std::getenv(kLeaseDescriptorVariable);
  if (value == nullptr) return std::nullopt;
  const int descriptor = std::atoi(value);
  struct stat status {};
  const bool is_memory_file = ::fstat(descriptor, &status) == 0 && ::fcntl(descriptor, F_GET_SEALS) >= 0;
  if (is_memory_file && status.st_nlink == 0 && status.st_size == sizeof(LeasePage)) return descriptor;
  throw_error(ErrorClass::kOther, "{}={} is not an open descriptor: a program between mpiexec and this one closed it",
              kLeaseDescriptorVariable, descriptor);
}

// The mapping and the timers last until the process exits.
void start_guard(int descriptor) {
  if (guarded_pid == ::getpid()) return;
  const FloatingPointScope scope;
  static const auto* const mapping = new LeaseMapping(descriptor);
  lease_page = &mapping->get_page();
  const auto timers = std::make_shared<ThreadTimers>(kLeaseClock, wait_for_lease);
  timers->start_all_at(lease_page->expiry_time_s.load());
  start_update_thread(timers);
  static std::optional<Renewal> renewal;
  renewal.emplace("the lease timers", [timers] {
    timers->restart_after_restore(lease_page->expiry_time_s.load());
    return true;
  });
  guarded_pid = ::getpid();
  wait_for_lease();
}

[[gnu::constructor]] void start_guard_at_load() {
  try {
    if (const std::optional<int> descriptor = find_lease_descriptor()) start_guard(*descriptor);
  } catch (const std::exception&) {
    return;  // MPI_Init tries again and reports the error.
  }
}

}  // namespace

void adopt_lease() {
  const std::optional<int> descriptor = find_lease_descriptor();
  if (!descriptor) return;
  start_guard(*descriptor);
  ::close(*descriptor);
  ::unsetenv(kLeaseDescriptorVariable);
}

}  // namespace libra
