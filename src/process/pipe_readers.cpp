#include "process/pipe_readers.h"

#include <poll.h>
#include <sys/select.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <optional>

#include "base/error.h"
#include "process/process_files.h"
#include "process/process_tree.h"

namespace libra {
namespace {

struct SystemCall {
  long number = -1;
  std::array<std::uint64_t, 6> arguments{};
};

// The number is -1 unless the thread belongs to `pid` and sleeps in a system call.
SystemCall read_system_call(pid_t pid, std::uint64_t thread_id) {
  std::ifstream file(format_text("/proc/{}/task/{}/syscall", pid, thread_id));
  SystemCall call;
  file >> call.number >> std::hex;
  for (std::uint64_t& argument : call.arguments) file >> argument;
  return file ? call : SystemCall();
}

bool read_memory(pid_t pid, std::uint64_t address, void* destination, std::size_t byte_count) {
  std::ifstream file;
  file.rdbuf()->pubsetbuf(nullptr, 0);
  file.open(format_text("/proc/{}/mem", pid));
  file.seekg(static_cast<std::streamoff>(address));
  return static_cast<bool>(file.read(static_cast<char*>(destination), static_cast<std::streamsize>(byte_count)));
}

bool is_poll_without_timeout(const SystemCall& call) {
#ifdef SYS_poll
  // After a pause, poll continues as restart_syscall with the same arguments. The other calls that do so, sleeps and
  // futex waits, never have 1 as their second argument.
  if (call.number == SYS_poll || call.number == SYS_restart_syscall) return static_cast<int>(call.arguments[2]) < 0;
#endif
  return call.number == SYS_ppoll && call.arguments[2] == 0;
}

bool is_select_without_timeout(const SystemCall& call) {
#ifdef SYS_select
  if (call.number == SYS_select) return call.arguments[4] == 0;
#endif
  return call.number == SYS_pselect6 && call.arguments[4] == 0;
}

bool is_epoll_without_timeout(const SystemCall& call) {
#ifdef SYS_epoll_wait
  if (call.number == SYS_epoll_wait) return static_cast<int>(call.arguments[3]) < 0;
#endif
  return call.number == SYS_epoll_pwait && static_cast<int>(call.arguments[3]) < 0;
}

std::optional<int> find_only_epoll_target(pid_t pid, int epoll_descriptor) {
  std::ifstream file(format_text("/proc/{}/fdinfo/{}", pid, epoll_descriptor));
  std::optional<int> target;
  for (std::string word; file >> word;) {
    if (word == "tfd:" && (target || !(file >> target.emplace()))) return std::nullopt;
  }
  return target;
}

// Returns the descriptor whose input alone can end the call.
std::optional<int> find_awaited_descriptor(pid_t pid, const SystemCall& call) {
  const int first_argument = static_cast<int>(call.arguments[0]);
  if (call.number == SYS_read || call.number == SYS_readv || call.number == SYS_splice) return first_argument;
  if (is_epoll_without_timeout(call)) return find_only_epoll_target(pid, first_argument);
  if (pollfd request{}; is_poll_without_timeout(call) && call.arguments[1] == 1 &&
                        read_memory(pid, call.arguments[0], &request, sizeof request))
    return request.fd;
  if (!is_select_without_timeout(call) || first_argument < 1 || first_argument > FD_SETSIZE) return std::nullopt;
  std::vector<int> descriptors;
  // The sets for reading and for writing.
  for (const std::uint64_t address : {call.arguments[1], call.arguments[2]}) {
    fd_set set{};
    if (address != 0 && !read_memory(pid, address, &set, (first_argument + NFDBITS - 1) / NFDBITS * sizeof(fd_mask)))
      return std::nullopt;
    for (int descriptor = 0; descriptor < first_argument; ++descriptor) {
      if (FD_ISSET(descriptor, &set)) descriptors.push_back(descriptor);
    }
  }
  return descriptors.size() == 1 ? std::optional(descriptors.front()) : std::nullopt;
}

}  // namespace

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
  SystemCall call = read_system_call(pid, pid);
  // pthread_join() waits without a timeout on a futex whose value is the id of the other thread.
  if (call.number == SYS_futex && call.arguments[3] == 0) call = read_system_call(pid, call.arguments[2]);
  const std::optional<int> descriptor = find_awaited_descriptor(pid, call);
  struct stat status {};
  return descriptor && ::stat(format_text("/proc/{}/fd/{}", pid, *descriptor).c_str(), &status) == 0 &&
         status.st_dev == device_ && status.st_ino == inode_;
}

}  // namespace libra
