#include "process/descriptors.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <filesystem>

#include "base/error.h"

namespace libra {
namespace {

std::vector<int> list_open_descriptors() {
  std::vector<int> descriptors;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    descriptors.push_back(std::stoi(entry.path().filename()));
  }
  return descriptors;
}

}  // namespace

Pipe create_pipe() {
  std::array<int, 2> ends{};
  check_system_call(::pipe2(ends.data(), O_CLOEXEC), "create a pipe");
  return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

FileDescriptor open_null_device() {
  return FileDescriptor(check_system_call(::open("/dev/null", O_RDWR | O_CLOEXEC), "open /dev/null"));
}

void make_nonblocking(int descriptor) {
  check_system_call(::fcntl(descriptor, F_SETFL, ::fcntl(descriptor, F_GETFL) | O_NONBLOCK), "set O_NONBLOCK");
}

bool is_same_file(int first_descriptor, int second_descriptor) {
  struct stat first {};
  struct stat second {};
  return ::fstat(first_descriptor, &first) == 0 && ::fstat(second_descriptor, &second) == 0 &&
         first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

ucred get_peer_credentials(int unix_socket) {
  ucred credentials{};
  socklen_t size = sizeof credentials;
  check_system_call(::getsockopt(unix_socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size), "get SO_PEERCRED");
  return credentials;
}

std::size_t count_queued_bytes(int pipe) {
  int byte_count = 0;
  return ::ioctl(pipe, FIONREAD, &byte_count) == 0 ? byte_count : 0;
}

bool wait_until_readable(int descriptor, TimePoint deadline) {
  constexpr int kPollIntervalMs = 100;
  for (pollfd request{descriptor, POLLIN, 0}; ::poll(&request, 1, kPollIntervalMs) <= 0;) {
    if (Clock::now() >= deadline) return false;
  }
  return true;
}

std::vector<int> list_inheritable_descriptors() {
  std::vector<int> descriptors = list_open_descriptors();
  std::erase_if(descriptors, [](int descriptor) { return ::fcntl(descriptor, F_GETFD) != 0; });
  return descriptors;
}

void close_other_descriptors(std::set<int> kept_descriptors) {
  kept_descriptors.insert(INT_MAX);
  int first = 0;
  for (const int kept : kept_descriptors) {
    if (first < kept && ::syscall(SYS_close_range, first, kept - 1, 0) < 0) break;
    if (kept == INT_MAX) return;
    first = kept + 1;
  }
  // Linux before 5.9 has no close_range.
  for (const int descriptor : list_open_descriptors()) {
    if (!kept_descriptors.contains(descriptor)) ::close(descriptor);
  }
}

bool write_blocking(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t byte_count = ::write(descriptor, bytes.data(), bytes.size());
    if (byte_count >= 0) {
      bytes.remove_prefix(byte_count);
    } else if (errno == EAGAIN) {
      pollfd request{descriptor, POLLOUT, 0};
      ::poll(&request, 1, -1);
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

rlimit raise_descriptor_limit() {
  rlimit previous{};
  check_system_call(::getrlimit(RLIMIT_NOFILE, &previous), "get the descriptor limit");
  const rlimit raised{previous.rlim_max, previous.rlim_max};
  check_system_call(::setrlimit(RLIMIT_NOFILE, &raised), "raise the descriptor limit");
  return previous;
}

void reserve_shell_descriptors() {
  constexpr int kLastShellDescriptor = 9;
  for (FileDescriptor file = open_null_device(); file.get() <= kLastShellDescriptor; file = open_null_device()) {
    file.release();
  }
}

void reserve_descriptor_table(int descriptor_count) {
  const FileDescriptor duplicate(::fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, descriptor_count));
}

}  // namespace libra
