#include "image/capture/cached_thread_ids.h"

#include <pthread.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "image/capture/fixed_vector.h"
#include "image/capture/thread_freezer.h"
#include "image/freeze_hold.h"

namespace libra::image {
namespace {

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
