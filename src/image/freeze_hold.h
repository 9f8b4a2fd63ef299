// Keeps a freeze out of a critical section. It depends on no library, so any code in a rank can use it.
#pragma once

#include <sys/syscall.h>

#include <csignal>
#include <cstdint>

#include "image/system_call.h"

namespace libra {

// The signal of pthread_cancel. glibc lets no program block it, wait for it or replace its handler.
inline constexpr int kFreezeSignal = __SIGRTMIN;

// The calling thread is not frozen while the object exists; a freeze that waits too long for it is refused. Holds nest,
// are async-signal-safe and leave errno alone. One costs two system calls.
class FreezeHold {
 public:
  FreezeHold() { invoke_system_call(SYS_rt_sigprocmask, SIG_BLOCK, &kMask, &previous_mask_, sizeof kMask); }
  FreezeHold(const FreezeHold&) = delete;
  FreezeHold& operator=(const FreezeHold&) = delete;
  ~FreezeHold() {
    if ((previous_mask_ & kMask) == 0) invoke_system_call(SYS_rt_sigprocmask, SIG_UNBLOCK, &kMask, 0, sizeof kMask);
  }

 private:
  static constexpr std::uint64_t kMask = std::uint64_t{1} << (kFreezeSignal - 1);

  std::uint64_t previous_mask_ = 0;
};

}  // namespace libra
