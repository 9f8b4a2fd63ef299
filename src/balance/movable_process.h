#pragma once

#include <sys/types.h>

#include "base/clock.h"
#include "base/file_descriptor.h"

namespace libra {

// The process of a rank, whose main thread may be moved.
class MovableProcess {
 public:
  explicit MovableProcess(pid_t pid);

  // Returns whether the process still exists, has the caller's affinity mask, and has done nearly all its work since
  // the last call in its main thread. The first call returns false.
  bool check_movability();

 private:
  pid_t pid_;
  FileDescriptor statistics_;  // of the main thread; it does not follow a reused pid
  Duration main_thread_time_{};
  Duration process_time_{};
  bool has_earlier_check_ = false;
};

// Returns 0 on a kernel without NUMA support.
int read_numa_node(int core);

}  // namespace libra
