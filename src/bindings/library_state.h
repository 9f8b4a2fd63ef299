// The life cycle of the library, and the lock that serializes calls under MPI_THREAD_MULTIPLE.
#pragma once

#include <atomic>

#include "bindings/permanent.h"
#include "p2p/thread_lock.h"
#include "runtime/runtime.h"

namespace libra::bindings {

enum class LibraryPhase { kBeforeInit, kRunning, kFinalized };

inline std::atomic<LibraryPhase> library_phase{LibraryPhase::kBeforeInit};
// True before MPI_Init too, since any thread may then make the calls that need no initialization.
inline std::atomic<bool> is_lock_enabled{true};

inline ThreadLock& get_library_lock() {
  static Permanent<ThreadLock> lock;
  return *lock;
}

// Lives for the whole of an MPI call. Below MPI_THREAD_MULTIPLE it costs one load and two predictable branches.
class CallGuard {
 public:
  CallGuard() : is_locked_(is_lock_enabled.load(std::memory_order_relaxed)) {
    if (is_locked_) [[unlikely]] {
      get_library_lock().lock();
    }
  }
  CallGuard(const CallGuard&) = delete;
  CallGuard& operator=(const CallGuard&) = delete;
  ~CallGuard() {
    if (is_locked_) [[unlikely]] {
      get_library_lock().unlock();
    }
  }

 private:
  const bool is_locked_;
};

inline bool is_library_running() { return library_phase.load(std::memory_order_relaxed) == LibraryPhase::kRunning; }

// Starts a call that is valid only between MPI_Init and MPI_Finalize.
inline void begin_call(const char* name) {
  if (!is_library_running()) {
    const bool is_early = library_phase == LibraryPhase::kBeforeInit;
    throw_error(ErrorClass::kOther, "called {}", is_early ? "before MPI_Init" : "after MPI_Finalize");
  }
  get_runtime().get_engine().set_current_call(name);
}

}  // namespace libra::bindings
