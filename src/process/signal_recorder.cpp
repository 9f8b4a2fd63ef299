#include "process/signal_recorder.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/signal_blocker.h"
#include "process/descriptors.h"
#include "process/job_signals.h"
#include "process/process_files.h"

namespace libra {

void run_signal_recorder(int descriptor) {
  ::prctl(PR_SET_NAME, "libra-signals");
  close_other_descriptors({descriptor});
  const pid_t child_pid = ::fork();
  // slurmstepd waits for the end of the task's process group, but reaps only tasks.
  // A task that leads its session must stay in an orphaned group, or else SIGTSTP would stop only this one.
  if (child_pid != 0 && (::getsid(0) != ::getpgrp() || ::setsid() < 0)) ::setpgid(0, 0);
  char byte = 0;
  while (::read(descriptor, &byte, 1) > 0) continue;
  if (child_pid > 0) ::waitpid(child_pid, nullptr, 0);
  std::_Exit(0);
}

pid_t fork_signal_recorder(FileDescriptor& write_end) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) < 0) return 0;
  const FileDescriptor read_end(ends[0]);
  write_end.reset(ends[1]);
  const SignalBlocker blocker;
  const pid_t pid = ::fork();
  if (pid == 0) run_signal_recorder(read_end.get());
  return std::max(pid, 0);
}

int find_recorded_signal(pid_t recorder_pid) {
  std::vector<pid_t> pids = read_children_files(recorder_pid);
  pids.push_back(recorder_pid);
  for (const pid_t pid : pids) {
    for (const int signal_number : list_job_signals({})) {
      if (is_termination_signal(signal_number) && is_signal_pending(pid, signal_number)) return signal_number;
    }
  }
  return 0;
}

}  // namespace libra
