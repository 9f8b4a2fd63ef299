#include "agent/ranks/rank_exit.h"

#include <sys/wait.h>

#include <algorithm>
#include <cerrno>
#include <csignal>

#include "process/process_files.h"
#include "process/process_tree.h"

namespace libra {
namespace {

// Returns 0 before MPI_Init, after MPI_Finalize, and until the heartbeat thread runs.
pid_t get_reported_pid(const RankStatus& status) {
  return status.phase.load() == RankPhase::kRunning ? status.pid.load() : 0;
}

// A container may have given the process another pid than the agent sees. Returns 0 if there is no such process.
pid_t find_process(pid_t root_pid, pid_t reported_pid) {
  if (root_pid == reported_pid) return root_pid;
  std::vector<pid_t> pids = list_descendants(root_pid);
  pids.push_back(root_pid);
  const auto position = std::ranges::find(pids, reported_pid, read_innermost_pid);
  return position == pids.end() ? 0 : *position;
}

}  // namespace

bool RankExit::is_crash() const { return is_dumping_core || (wait_status && WIFSIGNALED(*wait_status)); }

int RankExit::get_exit_status() const { return wait_status ? convert_to_exit_status(*wait_status) : 0; }

std::string RankExit::describe(RankPhase phase) const {
  if (!wait_status) return is_dumping_core ? "killed by a signal, dumping core" : "ended without MPI_Finalize";
  return describe_exit(*wait_status) + (!is_crash() && phase == RankPhase::kRunning ? " without MPI_Finalize" : "");
}

pid_t find_mpi_process(pid_t root_pid, const RankStatus& status) {
  const pid_t reported_pid = get_reported_pid(status);
  return reported_pid == 0 ? 0 : find_process(root_pid, reported_pid);
}

std::optional<RankExit> find_exit_in_progress(pid_t root_pid, const RankStatus& status) {
  const pid_t reported_pid = get_reported_pid(status);
  const pid_t pid = reported_pid == 0 ? root_pid : find_process(root_pid, reported_pid);
  RankExit rank_exit{.is_dumping_core = is_process_dumping_core(pid)};
  if (!rank_exit.is_dumping_core && (reported_pid == 0 || !is_process_exiting(pid))) return std::nullopt;
  if (const int wait_status = read_process_status(pid).wait_status; wait_status != 0) {
    rank_exit.wait_status = wait_status;
  }
  return rank_exit;
}

// An exec ends the heartbeat thread.
bool has_mpi_process_ended(pid_t root_pid, const RankStatus& status) {
  const pid_t reported_pid = get_reported_pid(status);
  if (reported_pid == 0 || root_pid == 0) return false;
  if (const pid_t pid = find_process(root_pid, reported_pid)) return read_thread_statuses(pid).size() == 1;
  return ::kill(reported_pid, 0) < 0 && errno == ESRCH;
}

}  // namespace libra
