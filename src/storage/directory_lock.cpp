#include "storage/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>
#include <chrono>
#include <thread>

#include "base/error.h"
#include "storage/layout.h"
#include "storage/posix_disk.h"

namespace libra::storage {
namespace {

constexpr const char* kLockPrefix = "lock-";
// The agents of a job that has just been killed do not exit immediately.
constexpr int kRetryCount = 60;
constexpr std::chrono::milliseconds kRetryInterval{50};

void remove_released_lock(const std::string& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC | O_NONBLOCK));
  for (int retry = 0; file && ::flock(file.get(), LOCK_EX | LOCK_NB) < 0 && errno == EWOULDBLOCK; ++retry) {
    if (retry == kRetryCount) throw_error(ErrorClass::kIo, "another job is running there and holds {}", path);
    std::this_thread::sleep_for(kRetryInterval);
  }
  ::unlink(path.c_str());
}

}  // namespace

DirectoryLock::DirectoryLock(const std::string& node_directory, std::uint64_t job_id, bool is_exclusive) {
  PosixDisk disk;
  disk.create_directory(node_directory);
  const std::string own_name = format_text("{}{:016x}", kLockPrefix, job_id);
  const std::string path = join_path(node_directory, own_name);
  file_.reset(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, kPrivateFileMode));
  if (!file_) throw_file_error("create", path);
  ::flock(file_.get(), LOCK_SH | LOCK_NB);
  if (!is_exclusive) return;
  for (const std::string& name : disk.list_directory(node_directory)) {
    if (name.starts_with(kLockPrefix) && name != own_name) remove_released_lock(join_path(node_directory, name));
  }
}

}  // namespace libra::storage
