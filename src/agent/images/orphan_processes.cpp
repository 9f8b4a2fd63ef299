#include "agent/images/orphan_processes.h"

#include <unistd.h>

#include <algorithm>

#include "base/format.h"
#include "process/environment.h"
#include "process/process_files.h"

namespace libra {

// The agent adopts such a process. Each child that the agent has started leads a group in the agent's session.
std::string describe_orphan_process(int rank_count) {
  const std::vector<pid_t> pids = read_children_files(::getpid());
  if (std::ssize(pids) <= rank_count) return "";
  const auto orphan = std::ranges::find_if(pids, [](pid_t pid) {
    const TaskStatus status = read_process_status(pid);
    return status.state != 0 && !status.is_exiting && (::getpgid(pid) != pid || ::getsid(pid) != ::getsid(0));
  });
  if (orphan == pids.end()) return "";
  return format_text(
      "process {} ({}) on {} is not part of the images, since its parent has exited; a restore will not start it again",
      *orphan, read_process_name(*orphan), get_host_name());
}

}  // namespace libra
