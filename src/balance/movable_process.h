#pragma once

#include <sys/types.h>

#include "base/clock.h"

namespace libra {

// The process of a rank, whose main thread may be moved.
class MovableProcess {
 public:
  explicit MovableProcess(pid_t pid) : pid_(pid) {}

  // Returns whether the process still exists, has the caller's affinity mask, and has done nearly all its work in
  // its main thread before each of the last four calls.
  bool check_movability();

 private:
  pid_t pid_;
  Duration main_thread_time_{};
  Duration process_time_{};
  int serial_check_count_ = 0;
};

// Returns 0 on a kernel without NUMA support.
int read_numa_node(int core);

}  // namespace libra
