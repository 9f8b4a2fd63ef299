// /proc/PID/stat shows a frozen process as sleeping (cgroup v2) or as waiting for I/O (v1). Only its cgroup's files
// tell the difference.
#pragma once

#include <sys/types.h>

namespace libra {

// Returns whether a cgroup of the process, or an ancestor of it, is frozen. May miss that if this process cannot read
// the cgroup's state.
bool is_process_frozen(pid_t pid);

}  // namespace libra
