#include "process/spawn.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <cstdlib>

#include "base/file_descriptor.h"
#include "base/format.h"

namespace libra {
namespace {

bool is_open_in_child(int descriptor, std::vector<int> inherited_descriptors) {
  const pid_t pid = spawn_process({.executable_path = find_executable("test"),
                                   .arguments = {"test", "-e", format_text("/proc/self/fd/{}", descriptor)},
                                   .standard_descriptors = {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO},
                                   .inherited_descriptors = std::move(inherited_descriptors)});
  int status = 0;
  return ::waitpid(pid, &status, 0) == pid && status == 0;
}

// Must precede any other spawn of this process.
bool inherits_only_named_and_caller_descriptors() {
  FileDescriptor gap(::open("/dev/null", O_RDONLY | O_CLOEXEC));
  const FileDescriptor caller_file(::open("/dev/null", O_RDONLY));
  get_caller_descriptors();
  gap = {};
  const FileDescriptor lower_file(::open("/dev/null", O_RDONLY));
  const FileDescriptor higher_file(::open("/dev/null", O_RDONLY));
  return is_open_in_child(caller_file.get(), {}) && !is_open_in_child(lower_file.get(), {}) &&
         !is_open_in_child(higher_file.get(), {}) && is_open_in_child(higher_file.get(), {higher_file.get()});
}

bool deny_close_range() {
  std::array<sock_filter, 4> filter{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                     BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_close_range, 0, 1),
                                     BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
                                     BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{filter.size(), filter.data()};
  return ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

TEST(Spawn, ChildLacksAFileThatWasOpenedWithoutCloseOnExec) {
  EXPECT_EXIT(std::_Exit(inherits_only_named_and_caller_descriptors() ? 0 : 1), testing::ExitedWithCode(0), "");
}

TEST(Spawn, ChildLacksItAlsoWithoutCloseRange) {
  EXPECT_EXIT(std::_Exit(deny_close_range() && inherits_only_named_and_caller_descriptors() ? 0 : 1),
              testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace libra
