// Decides whether another thread of the program could end the calling thread's wait.
//
// The workers of an OpenMP runtime run the program's code only in a parallel region, and a region needs a thread of
// the program. If the caller is the only such thread and is outside any region, the workers stay idle.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace libra {

class ProgramThreads {
 public:
  // Finds the OpenMP runtime now, since a wait must not take the dynamic loader's lock.
  ProgramThreads();

  // Leaves out the library's threads and idle OpenMP workers. Returns true if it cannot tell.
  bool has_other_thread() const;

 private:
  int count_idle_workers() const;
  bool is_worker(pid_t thread_id, int memory_descriptor) const;

  int (*get_level_)() = nullptr;
  int (*get_team_count_)() = nullptr;
  // The code of the runtime. It is empty unless that is a shared library of its own and workers can be identified.
  std::uintptr_t code_begin_ = 0;
  std::uintptr_t code_end_ = 0;
  std::uintptr_t start_routine_offset_ = 0;  // from a thread's robust futex list; it may wrap
};

}  // namespace libra
