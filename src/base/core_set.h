// Sets of cores, and moves of the calling thread that leave its affinity mask as it was.
#pragma once

#include <sched.h>

#include "base/signal_blocker.h"

namespace libra {

// The set is empty on an error.
inline cpu_set_t read_allowed_cores() {
  cpu_set_t allowed;
  CPU_ZERO(&allowed);
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  return allowed;
}

// Counts cyclically from `first_core` in a set that is not empty.
inline int select_core(const cpu_set_t& cores, int first_core, int index) {
  int core = first_core;
  while (!CPU_ISSET(core, &cores) || index-- > 0) core = (core + 1) % CPU_SETSIZE;
  return core;
}

// The first sched_setaffinity returns only when the thread has had a turn on `core`. A mask that another thread or
// process sets meanwhile is kept, and no signal handler runs, whose children would inherit the single core.
inline void move_to_core(int core) {
  const cpu_set_t allowed = read_allowed_cores();
  if (!CPU_ISSET(core, &allowed)) return;
  cpu_set_t single_core;
  CPU_ZERO(&single_core);
  CPU_SET(core, &single_core);
  const SignalBlocker blocker;
  ::sched_setaffinity(0, sizeof single_core, &single_core);
  const cpu_set_t current = read_allowed_cores();
  if (CPU_EQUAL(&current, &single_core)) ::sched_setaffinity(0, sizeof allowed, &allowed);
}

}  // namespace libra
