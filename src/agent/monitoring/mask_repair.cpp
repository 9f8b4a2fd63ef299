#include "agent/monitoring/mask_repair.h"

#include <filesystem>
#include <utility>

#include "base/core_set.h"
#include "base/format.h"
#include "base/parse_number.h"
#include "process/process_files.h"

namespace libra {
namespace {

void collect_task_ids(pid_t pid, std::set<pid_t>& ids) {
  std::error_code error;
  const std::string directory = format_text("/proc/{}/task", pid);
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    if (const std::optional<pid_t> id = parse_number<pid_t>(entry->path().filename())) ids.insert(*id);
  }
  for (const pid_t child_pid : read_children_files(pid)) collect_task_ids(child_pid, ids);
}

}  // namespace

void MaskRepair::record_slow_move(int core) {
  const std::lock_guard lock(mutex_);
  cores_.insert(core);
}

void MaskRepair::widen_new_tasks(pid_t pid) {
  std::unique_lock lock(mutex_);
  std::set<int> cores = std::exchange(previous_cores_, std::exchange(cores_, {}));
  lock.unlock();
  cores.insert(previous_cores_.begin(), previous_cores_.end());
  std::set<pid_t> ids;
  collect_task_ids(pid, ids);
  const cpu_set_t own_mask = read_allowed_cores();
  for (const pid_t id : ids) {
    if (cores.empty() || known_ids_.contains(id)) continue;
    const cpu_set_t mask = read_allowed_cores(id);
    if (CPU_COUNT(&mask) == 1 && cores.contains(select_core(mask, 0, 0)))
      ::sched_setaffinity(id, sizeof own_mask, &own_mask);
  }
  known_ids_ = std::move(ids);
}

}  // namespace libra
