#include "storage/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>
#include <condition_variable>
#include <filesystem>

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

// The contents of a lock file.
struct Holder {
  bool has_lock = false;
  std::int32_t pid = 0;
  std::int32_t descriptor = 0;
  std::int64_t write_time = 0;

  LIBRA_FIELDS(has_lock, pid, descriptor, write_time)
};

// Each write has its own close, which makes it visible to the other clients of a network file system.
void write_holder(const std::string& path, Holder holder) {
  FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, kPrivateFileMode));
  holder.write_time = Clock::now().time_since_epoch().count();
  const Bytes contents = encode(holder);
  if (!file || ::write(file.get(), contents.data(), contents.size()) < 0) throw_file_error("write", path);
  close_written_file(std::move(file), path);
}

// Returns nothing for the file of a job that has ended.
std::optional<Holder> read_holder(const std::string& path) {
  const std::unique_ptr<ReadableFile> file = PosixDisk().open_file(path);
  Bytes contents = encode(Holder());
  if (file->get_byte_count() != contents.size()) return std::nullopt;
  file->read_bytes(0, contents);
  Holder holder;
  return capture_failure([&] { holder = decode<Holder>(contents); }) ? std::nullopt : std::optional(holder);
}

void refresh_holder(const std::stop_token& stop, const std::string& path, const Holder& holder) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  while (!condition.wait_for(lock, stop, kRefreshInterval, [&] { return stop.stop_requested(); })) {
    capture_failure([&] { write_holder(path, holder); });
  }
}

bool is_being_refreshed(const std::string& path, const Holder& first_holder) {
  for (const TimePoint deadline = Clock::now() + kRefreshTimeout; Clock::now() < deadline;) {
    std::this_thread::sleep_for(kRefreshInterval / 2);
    const std::optional<Holder> holder = read_holder(path);
    if (!holder || holder->write_time != first_holder.write_time) return holder.has_value();
  }
  return false;
}

bool is_open_on_this_host(const std::string& path, const Holder& holder) {
  std::error_code error;
  return std::filesystem::equivalent(path, format_text("/proc/{}/fd/{}", holder.pid, holder.descriptor), error);
}

// Returns the error number of flock, or 0.
int try_lock(const FileDescriptor& file, int operation) {
  return TEMP_FAILURE_RETRY(::flock(file.get(), operation | LOCK_NB)) < 0 ? errno : 0;
}

void remove_released_lock(const std::string& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC | O_NONBLOCK));
  if (!file && errno == ENOENT) return;
  if (!file) throw_file_error("open", path);
  const auto refuse = [&] { throw_error(ErrorClass::kOther, "another job is running there and holds {}", path); };
  int lock_error = 0;
  std::optional<Holder> holder;
  for (const TimePoint deadline = Clock::now() + kReleaseTimeout;; std::this_thread::sleep_for(kRetryInterval)) {
    lock_error = try_lock(file, LOCK_EX);
    holder = read_holder(path);
    if (lock_error != EWOULDBLOCK && !(holder && is_open_on_this_host(path, *holder))) break;
    if (Clock::now() >= deadline) refuse();
  }
  if (holder && !holder->has_lock && is_being_refreshed(path, *holder)) refuse();
  if (holder && holder->has_lock && lock_error != 0) {
    throw_error(ErrorClass::kOther,
                "cannot test whether another job holds {}: flock: {}; if none does, delete that file", path,
                std::generic_category().message(lock_error));
  }
  ::unlink(path.c_str());
}

}  // namespace

DirectoryLock::DirectoryLock(std::string node_directory, std::uint64_t job_id)
    : directory_(std::move(node_directory)), name_(format_text("{}{:016x}", kLockPrefix, job_id)) {
  PosixDisk().create_directory(directory_);
  const std::string path = join_path(directory_, name_);
  file_.reset(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, kPrivateFileMode));
  if (!file_) throw_file_error("create", path);
  const Holder holder{try_lock(file_, LOCK_SH) == 0, ::getpid(), file_.get()};
  // A job must be able to resume on a full disk.
  const Outcome failure = capture_failure([&] { write_holder(path, holder); });
  if (failure && failure->error_class != ErrorClass::kNoSpace) throw failure->convert_to_error();
  if (!holder.has_lock) refresher_ = std::jthread(refresh_holder, path, holder);
}

DirectoryLock::~DirectoryLock() {
  refresher_ = {};
  std::ignore = ::ftruncate(file_.get(), 0);
}

bool DirectoryLock::is_held_for(const std::string& node_directory) const {
  return node_directory == directory_ && ::access(join_path(directory_, name_).c_str(), F_OK) == 0;
}

void DirectoryLock::check_is_exclusive() const {
  for (const std::string& name : PosixDisk().list_directory(directory_)) {
    if (name.starts_with(kLockPrefix) && name != name_) remove_released_lock(join_path(directory_, name));
  }
}

}  // namespace libra::storage
