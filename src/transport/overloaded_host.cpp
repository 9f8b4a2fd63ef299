#include "transport/overloaded_host.h"

#include <sys/resource.h>

#include <cstdlib>
#include <filesystem>

#include "transport/library_thread.h"

namespace libra {

// On Linux a nice value belongs to a thread. A thread pool that kept its value would take the core from the main
// thread, for which it spins.
void lower_rank_priority(const NodeSegment& segment) {
  constexpr int kNiceIncrement = 5;
  if (!is_overloaded_cluster_host(segment)) return;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error), end; entry != end; entry.increment(error)) {
    const pid_t thread_id = std::atoi(entry->path().filename().c_str());
    if (is_library_thread(thread_id)) continue;
    ::setpriority(PRIO_PROCESS, thread_id, ::getpriority(PRIO_PROCESS, thread_id) + kNiceIncrement);
  }
}

}  // namespace libra
