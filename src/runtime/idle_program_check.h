// Proves that no code of the program can run before the calling thread's blocking call returns.
//
// Only a thread of this process can end a wait without a timeout on a private futex. If all other threads of the
// program are in such waits, and there is neither a signal handler nor a pending callback, nothing but the caller can
// wake them. The proof uses only the kernel's state, so it holds for any OpenMP runtime or thread pool.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>

#include "base/clock.h"

namespace libra {

class IdleProgramCheck {
 public:
  // With other threads, it needs two calls that are some seconds apart, /proc and two free descriptors.
  bool is_program_idle();

 private:
  bool are_other_threads_blocked();

  std::optional<std::map<pid_t, Duration>> blocked_thread_cpu_times_;  // at the previous sample
  TimePoint next_sample_time_;
};

}  // namespace libra
