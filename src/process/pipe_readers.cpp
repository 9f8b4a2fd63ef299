#include "process/pipe_readers.h"

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/error.h"
#include "process/process_files.h"
#include "process/process_tree.h"

namespace libra {

PipeReaders::PipeReaders(int descriptor) {
  struct stat status {};
  check_system_call(::fstat(descriptor, &status), "read the status of a pipe");
  device_ = status.st_dev;
  inode_ = status.st_ino;
}

bool PipeReaders::has_blocked_descendant() const {
  return std::ranges::any_of(list_descendants(::getpid()), [this](pid_t pid) { return is_process_blocked(pid); });
}

bool PipeReaders::is_process_blocked(pid_t pid) const {
  if (read_process_status(pid).state != 'S') return false;
  std::ifstream file(format_text("/proc/{}/syscall", pid));
  long call_number = 0;
  std::uint64_t descriptor = 0;
  if (!(file >> call_number >> std::hex >> descriptor)) return false;
  if (call_number != SYS_read && call_number != SYS_readv && call_number != SYS_splice) return false;
  struct stat status {};
  return ::stat(format_text("/proc/{}/fd/{}", pid, descriptor).c_str(), &status) == 0 && status.st_dev == device_ &&
         status.st_ino == inode_;
}

}  // namespace libra
