#pragma once

#include <sys/types.h>

#include <functional>

namespace libra {

// A child process that can be killed between any two system calls. The destructor kills it.
class TracedProcess {
 public:
  // The child runs `body`, which may execute a program, and exits with its result. It starts stopped.
  explicit TracedProcess(const std::function<int()>& body);
  ~TracedProcess();

  static bool is_tracing_allowed();

  // Runs the child until it stops itself with SIGSTOP or exits.
  void run_until_stop();
  // Runs it for at most so many system calls. Returns whether it has exited.
  bool run_system_calls(int count);
  int get_exit_status() const { return exit_status_; }

 private:
  // Returns the signal that has stopped the child, or 0 after its exit.
  int wait_for_stop();

  pid_t pid_;
  int exit_status_ = -1;
};

}  // namespace libra
