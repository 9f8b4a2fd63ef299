#include "transport/overloaded_host.h"

#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>

#include "transport/library_thread.h"

namespace libra {

// On Linux a nice value belongs to a thread. A thread pool that kept its value would take the core from the main
// thread, for which it spins.
void lower_rank_priority(const NodeSegment& segment) {
  constexpr int kNiceIncrement = 5;
  if (!segment.get_host_policy().waiting.is_overloaded_cluster_host) return;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error), end; entry != end; entry.increment(error)) {
    const pid_t thread_id = std::atoi(entry->path().filename().c_str());
    // If /proc belongs to another PID namespace, the number may be that of another process.
    if (is_library_thread(thread_id) || ::tgkill(::getpid(), thread_id, 0) < 0) continue;
    ::setpriority(PRIO_PROCESS, thread_id, ::getpriority(PRIO_PROCESS, thread_id) + kNiceIncrement);
  }
}

}  // namespace libra
