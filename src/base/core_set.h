// Sets of cores, and moves of a thread that leave its affinity mask as it was. A `thread_id` of 0 is the caller.
#pragma once

#include <sched.h>

#include "base/signal_blocker.h"

namespace libra {

// The set is empty on an error.
inline cpu_set_t read_allowed_cores(pid_t thread_id = 0) {
  cpu_set_t allowed;
  CPU_ZERO(&allowed);
  ::sched_getaffinity(thread_id, sizeof allowed, &allowed);
  return allowed;
}

// Counts cyclically from `first_core` in a set that is not empty.
inline int select_core(const cpu_set_t& cores, int first_core, int index) {
  int core = first_core;
  while (!CPU_ISSET(core, &cores) || index-- > 0) core = (core + 1) % CPU_SETSIZE;
  return core;
}

inline bool bind_to_core(pid_t thread_id, int core) {
  cpu_set_t single_core;
  CPU_ZERO(&single_core);
  CPU_SET(core, &single_core);
  return ::sched_setaffinity(thread_id, sizeof single_core, &single_core) == 0;
}

// The binding of the caller returns only when it has had a turn on `core`. A mask that another thread or process sets
// meanwhile is kept, and no signal handler of the caller runs, whose children would inherit the single core.
inline void move_to_core(int core, pid_t thread_id = 0) {
  const cpu_set_t allowed = read_allowed_cores(thread_id);
  if (!CPU_ISSET(core, &allowed)) return;
  const SignalBlocker blocker;
  bind_to_core(thread_id, core);
  const cpu_set_t current = read_allowed_cores(thread_id);
  if (CPU_COUNT(&current) == 1 && CPU_ISSET(core, &current)) ::sched_setaffinity(thread_id, sizeof allowed, &allowed);
}

}  // namespace libra
