#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>

namespace libra {

// Occupies each of descriptors 0, 1 and 2 that is closed, so that no socket or shared memory receives the process's
// output. Reads and writes still fail with EBADF.
inline void reserve_standard_descriptors() {
  for (int descriptor = 0; descriptor <= STDERR_FILENO; ++descriptor) {
    if (::fcntl(descriptor, F_GETFD) < 0) ::open("/", O_PATH | O_CLOEXEC);
  }
}

// Network file systems report a full disk or an exceeded quota only at a close. This closes a duplicate, and returns
// false with errno set if earlier writes have failed.
inline bool confirm_writes(int descriptor) {
  const int duplicate = ::fcntl(descriptor, F_DUPFD_CLOEXEC, 0);
  return duplicate < 0 || ::close(duplicate) == 0;
}

// Like fsync, but succeeds for a file that cannot be synced, such as a pipe. Returns false with errno after an error.
inline bool sync_descriptor(int descriptor) {
  return ::fsync(descriptor) == 0 || errno == EINVAL || errno == ENOTSUP || errno == ENOSYS;
}

}  // namespace libra
