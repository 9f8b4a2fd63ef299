// Finds the threads that may hold a lock which names its owner: a recursive, error-checking or robust mutex, or the
// write side of a read-write lock. The search knows glibc's layouts. Other data can look the same, so nothing is
// changed.
#pragma once

#include <sys/types.h>

#include <set>
#include <vector>

#include "base/bytes.h"

namespace libra::image {

class LockOwnerSearch {
 public:
  explicit LockOwnerSearch(std::vector<pid_t> thread_ids);

  // Looks for owner fields in `bytes`. The rest of a lock may lie anywhere in `mapping`. Both are aligned.
  void search_memory(ByteView bytes, ByteView mapping);
  std::vector<pid_t> list_owners() const { return {owners_.begin(), owners_.end()}; }

 private:
  std::vector<pid_t> thread_ids_;  // sorted
  std::set<pid_t> owners_;
};

}  // namespace libra::image
