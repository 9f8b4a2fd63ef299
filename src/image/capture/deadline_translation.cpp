#include "image/capture/deadline_translation.h"

#include <linux/futex.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/syscall.h>

#include <algorithm>
#include <atomic>

#include "image/capture/clock_redirection.h"

namespace libra::image {
namespace {

struct Deadline {
  timespec process_time;
  timespec kernel_time;
};

// The C library passes the address of kernel_time to the kernel, each time that it blocks.
[[gnu::tls_model("initial-exec")]] thread_local Deadline current_deadline;

// An invalid time stays invalid, and the largest ones mean "never".
timespec convert_to_kernel_time(timespec time, std::int64_t offset_ns) {
  constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000, kMaxSeconds = 4'000'000'000;
  if (time.tv_sec < 0 || time.tv_sec > kMaxSeconds || time.tv_nsec < 0 || time.tv_nsec >= kNanosecondsPerSecond) {
    return time;
  }
  const std::int64_t time_ns = std::max(time.tv_sec * kNanosecondsPerSecond + time.tv_nsec - offset_ns, 0L);
  return {time_ns / kNanosecondsPerSecond, time_ns % kNanosecondsPerSecond};
}

// It restores the previous deadline, since a signal handler may wait during a wait.
class TranslatedDeadline {
 public:
  TranslatedDeadline(bool is_monotonic, const timespec* deadline) : deadline_(deadline) {
    if (!is_monotonic || deadline == nullptr) return;
    current_deadline.process_time = *deadline;
    update_translated_deadline();
    deadline_ = &current_deadline.kernel_time;
  }
  ~TranslatedDeadline() {
    if (!is_translated_deadline(deadline_)) return;
    current_deadline.process_time = previous_time_;
    update_translated_deadline();
  }

  const timespec* get() const { return deadline_; }

 private:
  const timespec previous_time_ = current_deadline.process_time;
  const timespec* deadline_;
};

// For the functions that end with a clock and a deadline. `Index` tells those with the same parameters apart.
template <int Index, typename... Objects>
int wait_on_clock(Objects... objects, clockid_t clock, const timespec* deadline) {
  using Function = int (*)(Objects..., clockid_t, const timespec*);
  const TranslatedDeadline translated(clock == CLOCK_MONOTONIC, deadline);
  return call_original<static_cast<Function>(wait_on_clock<Index, Objects...>)>(objects..., clock, translated.get());
}

int wait_on_condition(pthread_cond_t* condition, pthread_mutex_t* mutex, const timespec* deadline) {
  constexpr unsigned kMonotonicClockBit = 2;
  const unsigned flags = std::atomic_ref(condition->__data.__wrefs).load(std::memory_order_relaxed);
  const TranslatedDeadline translated((flags & kMonotonicClockBit) != 0, deadline);
  return call_original<wait_on_condition>(condition, mutex, translated.get());
}

int sleep_on_clock(clockid_t clock, int flags, const timespec* time, timespec* remaining_time) {
  const TranslatedDeadline translated(clock == CLOCK_MONOTONIC && (flags & TIMER_ABSTIME) != 0, time);
  return call_original<sleep_on_clock>(clock, flags, translated.get(), remaining_time);
}

// std::future waits this way.
long call_system(long number, long first, long second, long third, const timespec* fourth, long fifth, long sixth) {
  const bool has_deadline =
      number == SYS_futex && (static_cast<int>(second) & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET;
  const TranslatedDeadline translated(has_deadline, fourth);
  return call_original<call_system>(number, first, second, third, translated.get(), fifth, sixth);
}

template <int Index, typename... Objects>
void add_clock_wait(FunctionReplacements& replacements, const char* name) {
  replacements
      .add_function<static_cast<int (*)(Objects..., clockid_t, const timespec*)>(wait_on_clock<Index, Objects...>)>(
          name);
}

}  // namespace

void add_deadline_functions(FunctionReplacements& replacements) {
  replacements.add_function<wait_on_condition>("pthread_cond_timedwait");
  replacements.add_function<sleep_on_clock>("clock_nanosleep");
  replacements.add_function<call_system>("syscall");
  add_clock_wait<0, pthread_cond_t*, pthread_mutex_t*>(replacements, "pthread_cond_clockwait");
  add_clock_wait<0, pthread_mutex_t*>(replacements, "pthread_mutex_clocklock");
  add_clock_wait<0, pthread_rwlock_t*>(replacements, "pthread_rwlock_clockrdlock");
  add_clock_wait<1, pthread_rwlock_t*>(replacements, "pthread_rwlock_clockwrlock");
  add_clock_wait<0, pthread_t, void**>(replacements, "pthread_clockjoin_np");
  add_clock_wait<0, sem_t*>(replacements, "sem_clockwait");
}

// A restore can come between any two instructions.
void update_translated_deadline() {
  for (std::int64_t offset_ns = INT64_MIN; offset_ns != get_monotonic_offset_ns();) {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    offset_ns = get_monotonic_offset_ns();
    current_deadline.kernel_time = convert_to_kernel_time(current_deadline.process_time, offset_ns);
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
}

bool is_translated_deadline(const timespec* deadline) { return deadline == &current_deadline.kernel_time; }

}  // namespace libra::image
