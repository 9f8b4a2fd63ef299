// Finds threads that only another thread of this process can wake: those in a wait without a timeout on a private
// futex. It uses only the kernel's state, so it holds for any OpenMP runtime or thread pool.
#pragma once

#include <sys/types.h>

#include <functional>
#include <map>
#include <optional>

#include "base/clock.h"

namespace libra {

using ThreadCpuTimes = std::map<pid_t, Duration>;

// Returns nothing unless all other threads of the program are blocked or exempt. A thread's time is read after its
// state, so an unchanged time shows that it has been in that state since the earlier reading. That of an exempt
// thread is 0.
std::optional<ThreadCpuTimes> read_blocked_thread_cpu_times(const std::function<bool(pid_t)>& is_exempt = {});

}  // namespace libra
