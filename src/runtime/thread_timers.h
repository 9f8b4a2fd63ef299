// A one-shot timer for each thread of the process, whose handler runs on that thread whatever its signal mask.
//
// The timers use the signal with which glibc applies setuid() to all threads. glibc lets no program block it, wait for
// it or replace its handler, and passes on no mask with it. glibc's own uses of the signal still reach its handler.
//
// Further timers address the whole process, for threads that are too new to have their own. Real-time signals are
// queued, and a thread takes its own signal first and no other while it is in the handler, so one remains for each new
// thread.
#pragma once

#include <dirent.h>
#include <sys/types.h>

#include <ctime>
#include <map>
#include <memory>
#include <set>
#include <vector>

namespace libra {

class ThreadTimers {
 public:
  // All signals are blocked while `handler` runs. It is the same for every object of a process.
  ThreadTimers(clockid_t clock, void (*handler)());

  // Covers the threads that exist now (without /proc, the main thread), and a further one per process timer.
  void start_all_at(double time_s);
  // A restored timer belongs to the same thread as before, which has another id. This does not allocate.
  void restart_after_restore(double time_s);

 private:
  void start_existing_timers(double time_s) const;
  std::set<pid_t> list_threads() const;

  clockid_t clock_;
  // It stays open, so that the program's descriptors keep their numbers and may run out.
  std::unique_ptr<DIR, int (*)(DIR*)> thread_directory_;
  std::map<pid_t, int> timer_ids_;  // by thread id
  bool are_thread_ids_stale_ = false;
  std::vector<int> process_timer_ids_;
};

}  // namespace libra
