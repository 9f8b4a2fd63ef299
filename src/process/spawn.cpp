#include "process/spawn.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <sstream>

#include "base/error.h"
#include "process/descriptors.h"
#include "process/signal_reader.h"

namespace libra {
namespace {

constexpr int kExecutionFailureStatus = 127;

// The child shares the parent's memory until it executes the program, so it must not allocate.
struct ChildContext {
  const SpawnOptions& options;
  const std::vector<int>& caller_descriptors;
  std::vector<char*> arguments;
  std::vector<char*> environment;
  pid_t parent_pid;
  volatile int error_number = 0;
};

std::vector<char*> create_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

bool mark_ranges_close_on_exec(const std::vector<int>& kept_descriptors) {
  constexpr unsigned kCloseRangeCloseOnExec = 1U << 2;
  int first = STDERR_FILENO + 1;
  for (const int kept : kept_descriptors) {
    if (first < kept && ::syscall(SYS_close_range, first, kept - 1, kCloseRangeCloseOnExec) < 0) return false;
    first = std::max(first, kept + 1);
  }
  return ::syscall(SYS_close_range, first, ~0U, kCloseRangeCloseOnExec) == 0;
}

// std::ifstream has no O_CLOEXEC, so the child could inherit a file that another thread is reading. A rank that has a
// file of /proc/PID open can never be saved as an image.
void mark_others_close_on_exec(const std::vector<int>& kept_descriptors) {
  if (mark_ranges_close_on_exec(kept_descriptors)) return;
  // Linux before 5.11 has no CLOSE_RANGE_CLOEXEC.
  const FileDescriptor directory(::open("/proc/self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  alignas(dirent64) std::array<char, 4096> entries;
  for (long size = 0; (size = ::syscall(SYS_getdents64, directory.get(), entries.data(), entries.size())) > 0;) {
    for (long offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(entries.data() + offset);
      offset += entry->d_reclen;
      const int descriptor = std::atoi(entry->d_name);
      if (descriptor > STDERR_FILENO && !std::ranges::binary_search(kept_descriptors, descriptor)) {
        ::fcntl(descriptor, F_SETFD, FD_CLOEXEC);
      }
    }
  }
}

bool arrange_descriptors(const ChildContext& context) {
  const SpawnOptions& options = context.options;
  for (int target = 0; target < 3; ++target) {
    if (::dup2(options.standard_descriptors[target], target) < 0) return false;
  }
  mark_others_close_on_exec(context.caller_descriptors);
  for (const int descriptor : options.inherited_descriptors) {
    if (::fcntl(descriptor, F_SETFD, 0) < 0) return false;
  }
  if (!options.descriptor_limit) return true;
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = *options.descriptor_limit;
  return ::setrlimit(RLIMIT_NOFILE, &limit) == 0;
}

void reset_signals() {
  for (int signal_number = 1; signal_number <= SIGSYS; ++signal_number) {
    if (signal_number != SIGHUP || !is_signal_ignored(SIGHUP)) ::signal(signal_number, SIG_DFL);
  }
  sigset_t mask;
  ::sigemptyset(&mask);
  ::sigprocmask(SIG_SETMASK, &mask, nullptr);
}

[[noreturn]] void run_child(ChildContext& context) {
  const SpawnOptions& options = context.options;
  if (!options.is_foreground) ::setpgid(0, 0);
  ::prctl(PR_SET_PDEATHSIG, options.parent_death_signal);
  const bool has_directory = options.working_directory.empty() || ::chdir(options.working_directory.c_str()) == 0;
  const bool has_affinity = !options.affinity || options.affinity->apply();
  if (has_directory && has_affinity && ::getppid() == context.parent_pid && arrange_descriptors(context)) {
    reset_signals();
    // Unlike execve, it runs a script that has no "#!" line.
    ::execvpe(options.executable_path.c_str(), context.arguments.data(), context.environment.data());
  }
  context.error_number = errno;
  ::_exit(kExecutionFailureStatus);
}

// The child shares this function's stack frame, so the function does nothing else.
[[gnu::noinline]] pid_t start_child(ChildContext& context) {
  const pid_t pid = ::vfork();
  if (pid == 0) run_child(context);
  return pid;
}

bool is_executable_file(const std::string& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode) && ::access(path.c_str(), X_OK) == 0;
}

std::optional<std::string> search_path(const std::string& program) {
  const char* path_variable = std::getenv("PATH");
  std::istringstream directories(std::string(path_variable != nullptr ? path_variable : "/usr/bin:/bin") + ":.");
  for (std::string directory; std::getline(directories, directory, ':');) {
    std::string path = format_text("{}/{}", directory.empty() ? "." : directory, program);
    if (is_executable_file(path)) return path;
  }
  return std::nullopt;
}

}  // namespace

pid_t spawn_process(const SpawnOptions& options) {
  ChildContext context{options, get_caller_descriptors(), create_pointer_array(options.arguments),
                       create_pointer_array(options.environment), ::getpid()};
  const pid_t pid = start_child(context);
  if (pid < 0) throw_system_error(format_text("cannot create a process for program={}", options.executable_path));
  if (context.error_number == 0) return pid;
  ::waitpid(pid, nullptr, 0);
  errno = context.error_number;
  throw_system_error(format_text("cannot execute program={}", options.executable_path));
}

const std::vector<int>& get_caller_descriptors() {
  static const std::vector<int> descriptors = [] {
    std::vector<int> sorted = list_inheritable_descriptors();
    std::ranges::sort(sorted);
    return sorted;
  }();
  return descriptors;
}

std::string find_executable(const std::string& program) {
  if (program.find('/') != std::string::npos) {
    if (is_executable_file(program)) return program;
  } else if (const auto path = search_path(program)) {
    return *path;
  }
  if (::access(program.c_str(), F_OK) == 0) {
    throw_error(ErrorClass::kArgument, "program={} is not an executable file", program);
  }
  throw_error(ErrorClass::kArgument, "program={} was not found", program);
}

std::string get_own_executable_path() { return std::filesystem::read_symlink("/proc/self/exe"); }

}  // namespace libra
