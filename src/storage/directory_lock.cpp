#include "storage/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>
#include <condition_variable>

#include "base/clock.h"
#include "storage/failure.h"
#include "storage/layout.h"
#include "storage/posix_disk.h"

namespace libra::storage {
namespace {

using namespace std::chrono_literals;

constexpr const char* kLockPrefix = "lock-";
// The agents of a job that has just been killed do not exit immediately.
constexpr Duration kReleaseTimeout = 3s;
constexpr Duration kRetryInterval = 50ms;
constexpr Duration kRefreshInterval = 1s;
constexpr Duration kRefreshTimeout = 5s;

// Each write has its own close, which makes it visible to the other clients of a network file system. The file is
// emptied at the end, so that the next job need not watch it.
void refresh_lock_file(const std::stop_token& stop, const std::string& path) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  do {
    capture_failure([&] {
      FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, kPrivateFileMode));
      const Bytes time = encode(Clock::now().time_since_epoch().count());
      if (::write(file.get(), time.data(), time.size()) < 0) throw_file_error("write", path);
      close_written_file(std::move(file), path);
    });
  } while (!condition.wait_for(lock, stop, kRefreshInterval, [&] { return stop.stop_requested(); }));
  capture_failure([&] { PosixDisk().write_file(path, {}, Durability::kVolatile); });
}

Bytes read_lock_file(const std::string& path) {
  const std::unique_ptr<ReadableFile> file = PosixDisk().open_file(path);
  Bytes contents(std::min<std::uint64_t>(file->get_byte_count(), sizeof(Duration)));
  file->read_bytes(0, contents);
  return contents;
}

bool is_being_refreshed(const std::string& path) {
  const Bytes first_contents = read_lock_file(path);
  for (const TimePoint deadline = Clock::now() + kRefreshTimeout; Clock::now() < deadline;) {
    const Bytes contents = read_lock_file(path);
    if (contents.empty()) return false;
    if (contents != first_contents) return true;
    std::this_thread::sleep_for(kRefreshInterval / 2);
  }
  return false;
}

// Any other error than EWOULDBLOCK leaves the answer to is_being_refreshed().
bool is_locked(const FileDescriptor& file) {
  const TimePoint deadline = Clock::now() + kReleaseTimeout;
  while (TEMP_FAILURE_RETRY(::flock(file.get(), LOCK_EX | LOCK_NB)) < 0 && errno == EWOULDBLOCK) {
    if (Clock::now() >= deadline) return true;
    std::this_thread::sleep_for(kRetryInterval);
  }
  return false;
}

void remove_released_lock(const std::string& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC | O_NONBLOCK));
  if (!file && errno == ENOENT) return;
  if (!file) throw_file_error("open", path);
  if (is_locked(file) || is_being_refreshed(path))
    throw_error(ErrorClass::kOther, "another job is running there and holds {}", path);
  ::unlink(path.c_str());
}

}  // namespace

DirectoryLock::DirectoryLock(std::string node_directory, std::uint64_t job_id)
    : directory_(std::move(node_directory)), name_(format_text("{}{:016x}", kLockPrefix, job_id)) {
  PosixDisk().create_directory(directory_);
  const std::string path = join_path(directory_, name_);
  file_.reset(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, kPrivateFileMode));
  if (!file_) throw_file_error("create", path);
  if (TEMP_FAILURE_RETRY(::flock(file_.get(), LOCK_SH | LOCK_NB)) < 0)
    refresher_ = std::jthread(refresh_lock_file, path);
}

void DirectoryLock::check_is_exclusive() const {
  for (const std::string& name : PosixDisk().list_directory(directory_)) {
    if (name.starts_with(kLockPrefix) && name != name_) remove_released_lock(join_path(directory_, name));
  }
}

}  // namespace libra::storage
