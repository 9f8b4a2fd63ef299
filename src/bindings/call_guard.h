// What surrounds every MPI call: the exclusion of BackgroundProgress, the lock of MPI_THREAD_MULTIPLE and the timing of
// mpiexec --report.
#pragma once

#include <atomic>

#include "p2p/background_progress.h"
#include "p2p/thread_lock.h"
#include "profile/rank_meter.h"

namespace libra::bindings {

inline constexpr unsigned kLockFlag = 1;
inline constexpr unsigned kTimingFlag = 2;

// Calls lock before MPI_Init too, since any thread may then make those that need no initialization.
inline std::atomic<unsigned> call_flags{kLockFlag};

inline bool is_lock_enabled() { return (call_flags.load(std::memory_order_relaxed) & kLockFlag) != 0; }
inline bool is_timing_enabled() { return (call_flags.load(std::memory_order_relaxed) & kTimingFlag) != 0; }

inline ThreadLock& get_library_lock() {
  static ThreadLock lock;
  return lock;
}

// Valid from MPI_Init on.
RankMeter& get_rank_meter();

// Lives for the whole of an MPI call. Without a flag or pending sends it costs a counter and predictable branches.
class CallGuard {
 public:
  // A call that only computes is not timed.
  explicit CallGuard(Activity activity = Activity::kComputing)
      : flags_(call_flags.load(std::memory_order_relaxed)), activity_(activity) {
    BackgroundProgress::enter_call();
    if (flags_ != 0) [[unlikely]] {
      enter_call(flags_, activity_);
    }
  }
  CallGuard(const CallGuard&) = delete;
  CallGuard& operator=(const CallGuard&) = delete;
  ~CallGuard() {
    if (flags_ != 0) [[unlikely]] {
      leave_call(flags_, activity_);
    }
    BackgroundProgress::leave_call();
  }

 private:
  static void enter_call(unsigned flags, Activity activity);
  static void leave_call(unsigned flags, Activity activity);

  const unsigned flags_;
  const Activity activity_;
};

// Calls a function of the program without the library lock. The function may take a mutex that another thread holds
// during an MPI call. It counts as outside the library, so it may also leave by longjmp.
template <typename Function, typename... Arguments>
auto invoke_callback(Function* function, Arguments... arguments) {
  struct UnlockedScope {
    ~UnlockedScope() {
      BackgroundProgress::resume_calls(call_depth);
      get_library_lock().restore(lock_depth);
    }
    const int lock_depth = get_library_lock().release_all();
    const int call_depth = BackgroundProgress::suspend_calls();
  } const scope;
  return (*function)(arguments...);
}

}  // namespace libra::bindings
