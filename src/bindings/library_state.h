// The life cycle of the library.
#pragma once

#include <atomic>

#include "bindings/call_guard.h"
#include "runtime/runtime.h"

namespace libra::bindings {

enum class LibraryPhase { kBeforeInit, kRunning, kFinalized };

inline std::atomic<LibraryPhase> library_phase{LibraryPhase::kBeforeInit};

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
