#include "launcher/lease_watchdog.h"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <set>

#include "process/process_tree.h"

namespace libra {
namespace {

constexpr double kMaxCheckIntervalS = 0.5;
// Each scan finds the processes that were forked during the previous one.
constexpr int kMaxScanCount = 8;

bool has_child_exited(pid_t pid) {
  siginfo_t information{};
  return ::waitid(P_PID, pid, &information, WEXITED | WNOHANG | WNOWAIT) < 0 || information.si_pid != 0;
}

}  // namespace

LeaseWatchdog::LeaseWatchdog(EventLoop& loop, const AgentHandle& agent)
    : agent_pid_(agent.pid), lease_(agent.lease), timer_(loop, [this] { check_lease(); }) {
  if (lease_) timer_.start_after({});
}

void LeaseWatchdog::check_lease() {
  if (has_child_exited(agent_pid_)) return;
  const double remaining_s = get_remaining_time_s();
  if (remaining_s <= 0) stop_processes();
  timer_.start_after(
      convert_to_duration(remaining_s > 0 ? std::min(remaining_s, kMaxCheckIntervalS) : kMaxCheckIntervalS));
}

void LeaseWatchdog::stop_processes() const {
  std::set<pid_t> pids;
  for (int scan_count = 0; scan_count < kMaxScanCount; ++scan_count) {
    const std::size_t previous_count = pids.size();
    for (const pid_t pid : list_descendants(agent_pid_)) {
      if (pids.insert(pid).second) ::kill(pid, SIGSTOP);
    }
    if (pids.size() == previous_count) break;
  }
  // The agent continues them at its next renewal, unless that has come meanwhile.
  lease_->get_page().blocked_thread_count.store(1);
  if (get_remaining_time_s() <= 0) return;
  for (const pid_t pid : pids) ::kill(pid, SIGCONT);
}

}  // namespace libra
