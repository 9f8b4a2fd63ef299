#pragma once

#include <sys/types.h>

namespace libra {

// Finds the processes that wait for the data of one pipe.
class PipeReaders {
 public:
  // `descriptor` is either end of the pipe, and need not stay open.
  explicit PipeReaders(int descriptor);

  // Returns whether the main thread of a descendant, or a thread that it joins, waits without a timeout for the pipe
  // alone. Other threads do not count, because a program may leave one in such a read. Returns false if the kernel
  // hides system calls, as under Yama scope 2.
  bool has_blocked_descendant() const;

 private:
  bool is_process_blocked(pid_t pid) const;

  dev_t device_ = 0;
  ino_t inode_ = 0;
};

}  // namespace libra
