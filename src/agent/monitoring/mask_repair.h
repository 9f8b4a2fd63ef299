// Unbinds the threads and children that a rank has started while an exchange of cores had narrowed its affinity mask.
// That can happen only if the exchange was preempted, so that the rank ran in the middle of it.
#pragma once

#include <sys/types.h>

#include <mutex>
#include <set>

namespace libra {

class MaskRepair {
 public:
  // The rank may have run while it was bound to `core`. Thread-safe.
  void record_slow_move(int core);
  // Gives the caller's mask to the tasks of `pid` that are new since the last call and bound to such a core.
  void widen_new_tasks(pid_t pid);

 private:
  std::mutex mutex_;
  std::set<int> cores_;
  std::set<int> previous_cores_;  // a fork may end after the next call
  std::set<pid_t> known_ids_;
};

}  // namespace libra
