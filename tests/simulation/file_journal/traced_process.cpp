#include "simulation/file_journal/traced_process.h"

#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace libra {

TracedProcess::TracedProcess(const std::function<int()>& body) : pid_(::fork()) {
  if (pid_ != 0) {
    ::prctl(PR_SET_CHILD_SUBREAPER, 1);
    wait_for_stop();
    return;
  }
  if (::ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) < 0) ::_exit(1);
  std::raise(SIGSTOP);
  ::_exit(body());
}

// It also waits for the child's children, which this process inherits.
TracedProcess::~TracedProcess() {
  if (exit_status_ >= 0) return;
  ::kill(pid_, SIGKILL);
  while (wait_for_stop() != 0) {
  }
  while (::wait(nullptr) > 0) {
  }
}

bool TracedProcess::is_tracing_allowed() {
  return TracedProcess([] { return 0; }).get_exit_status() < 0;
}

void TracedProcess::run_until_stop() {
  for (int signal_number = -1; signal_number != SIGSTOP && exit_status_ < 0; signal_number = wait_for_stop())
    ::ptrace(PTRACE_CONT, pid_, nullptr, nullptr);
}

// The child stops before and after each call.
bool TracedProcess::run_system_calls(int count) {
  for (int stop_count = 0; stop_count < 2 * count && exit_status_ < 0; ++stop_count) {
    ::ptrace(PTRACE_SYSCALL, pid_, nullptr, nullptr);
    wait_for_stop();
  }
  return exit_status_ >= 0;
}

int TracedProcess::wait_for_stop() {
  int status = 0;
  ::waitpid(pid_, &status, 0);
  if (WIFSTOPPED(status)) return WSTOPSIG(status);
  exit_status_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  return 0;
}

}  // namespace libra
