#include "image/capture/cached_thread_ids.h"

#include <pthread.h>
#include <sys/prctl.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <cstring>
#include <optional>

#include "image/capture/fixed_vector.h"
#include "image/capture/thread_freezer.h"
#include "image/freeze_hold.h"

namespace libra::image {
namespace {

constexpr pid_t kSubstituteIdBit = 1 << 22;

struct RenumberedThread {
  pthread_t handle;
  const pid_t* cached_id;
  pid_t kept_id;
  pid_t id;
};

FixedVector<RenumberedThread, kMaxThreadCount + 1> renumbered_threads;

// Returns 0 unless the cached id is wrong. It is cleared when the thread exits, and set anew in the child of a fork.
pid_t find_real_id(pthread_t handle) {
  for (const RenumberedThread& thread : renumbered_threads) {
    if (thread.handle == handle && *thread.cached_id == thread.kept_id) return thread.id;
  }
  return 0;
}

// Returns nothing if the C library's function would do, and otherwise 0 or an error number.
template <typename Call>
std::optional<int> call_with_real_id(pthread_t handle, Call call) {
  if (renumbered_threads.size() == 0) return std::nullopt;
  const FreezeHold hold;
  const pid_t id = find_real_id(handle);
  if (id == 0) return std::nullopt;
  return static_cast<int>(-std::min(call(id), 0L));
}

std::optional<int> signal_real_thread(pthread_t handle, int signal_number) {
  return call_with_real_id(handle,
                           [&](pid_t id) { return invoke_system_call(SYS_tgkill, ::getpid(), id, signal_number); });
}

// glibc asks the kernel for the id of the calling thread.
int signal_thread(pthread_t handle, int signal_number) {
  const bool is_ordinary = signal_number != kFreezeSignal && signal_number != kSetxidSignal;
  const auto result =
      is_ordinary && handle != ::pthread_self() ? signal_real_thread(handle, signal_number) : std::nullopt;
  return result ? *result : call_original<signal_thread>(handle, signal_number);
}

// The original marks the thread as cancelled. It fails only if it also has to interrupt the thread.
int cancel_thread(pthread_t handle) {
  const int result = call_original<cancel_thread>(handle);
  return result == ESRCH ? signal_real_thread(handle, kFreezeSignal).value_or(result) : result;
}

int set_affinity(pthread_t handle, std::size_t size, const cpu_set_t* cpus) {
  const auto result =
      call_with_real_id(handle, [&](pid_t id) { return invoke_system_call(SYS_sched_setaffinity, id, size, cpus); });
  return result ? *result : call_original<set_affinity>(handle, size, cpus);
}

int get_affinity(pthread_t handle, std::size_t size, cpu_set_t* cpus) {
  const auto result = call_with_real_id(handle, [&](pid_t id) {
    std::memset(cpus, 0, size);
    return invoke_system_call(SYS_sched_getaffinity, id, size, cpus);
  });
  return result ? *result : call_original<get_affinity>(handle, size, cpus);
}

struct ThreadStart {
  void* (*function)(void*);
  void* argument;
};

// The kernel may give a new thread the id that another one keeps. No real id has kSubstituteIdBit.
void* start_with_unused_id(void* untyped_start) {
  static std::atomic_flag is_appending;
  const ThreadStart start = *static_cast<ThreadStart*>(untyped_start);
  std::free(untyped_start);
  {
    const FreezeHold hold;
    const auto id = static_cast<pid_t>(invoke_system_call(SYS_gettid));
    pid_t* cached_id = nullptr;
    invoke_system_call(SYS_prctl, PR_GET_TID_ADDRESS, &cached_id);
    while (is_appending.test_and_set()) continue;
    if (cached_id != nullptr && *cached_id == id &&
        std::ranges::count(renumbered_threads, id, &RenumberedThread::kept_id) != 0) {
      do {
        *cached_id = (*cached_id + 1) | kSubstituteIdBit;
      } while (std::ranges::count(renumbered_threads, *cached_id, &RenumberedThread::kept_id) != 0);
      renumbered_threads.append({::pthread_self(), cached_id, *cached_id, id});
    }
    is_appending.clear();
  }
  return start.function(start.argument);
}

int create_thread(pthread_t* handle, const pthread_attr_t* attributes, void* (*function)(void*), void* argument) {
  if (renumbered_threads.size() == 0) return call_original<create_thread>(handle, attributes, function, argument);
  auto* const start = static_cast<ThreadStart*>(std::malloc(sizeof(ThreadStart)));
  if (start == nullptr) return EAGAIN;
  *start = {function, argument};
  const int result = call_original<create_thread>(handle, attributes, start_with_unused_id, start);
  if (result != 0) std::free(start);
  return result;
}

// Two threads with one cached id would both own a lock.
bool has_collision(std::span<ThreadState* const> threads) {
  return std::ranges::any_of(threads, [&](const ThreadState* thread) {
    return thread->must_keep_cached_id && std::ranges::any_of(threads, [&](const ThreadState* other) {
             return !other->must_keep_cached_id && other->id == thread->get_lock_owner_id();
           });
  });
}

}  // namespace

void add_thread_functions(FunctionReplacements& replacements) {
  replacements.add_function<create_thread>("pthread_create");
  replacements.add_function<signal_thread>("pthread_kill");
  replacements.add_function<cancel_thread>("pthread_cancel");
  replacements.add_function<set_affinity>("pthread_setaffinity_np");
  replacements.add_function<get_affinity>("pthread_getaffinity_np");
}

void update_cached_thread_ids(std::span<const pid_t> lock_owner_ids) {
  const std::span threads = list_frozen_threads();
  for (ThreadState* thread : threads) {
    if (std::ranges::count(lock_owner_ids, thread->get_lock_owner_id()) != 0) thread->must_keep_cached_id = true;
  }
  const bool must_keep_all = has_collision(threads);
  renumbered_threads.clear();
  for (const ThreadState* thread : threads) {
    if (thread->cached_id == nullptr) continue;
    if (!must_keep_all && !thread->must_keep_cached_id) *thread->cached_id = thread->id;
    if (*thread->cached_id == thread->id) continue;
    renumbered_threads.append({thread->thread_pointer, thread->cached_id, *thread->cached_id, thread->id});
  }
}

}  // namespace libra::image
