#include "storage/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/utsname.h>

#include <cerrno>
#include <condition_variable>
#include <filesystem>

#include "base/checksum.h"
#include "base/clock.h"
#include "storage/failure.h"
#include "storage/layout.h"
#include "storage/lock_scope.h"
#include "storage/posix_disk.h"

namespace libra::storage {
namespace {

using namespace std::chrono_literals;

constexpr const char* kLockPrefix = "lock-";
// The agents of a job that has just been killed do not exit immediately.
constexpr Duration kReleaseTimeout = 3s;
constexpr Duration kRetryInterval = 50ms;
// The refresh also keeps the file from a purge of a scratch file system.
constexpr Duration kRefreshInterval = 1s;
constexpr Duration kRefreshTimeout = 5s;

// The contents of a lock file.
struct Holder {
  bool has_lock = false;  // one that other hosts see
  std::int32_t pid = 0;
  std::int32_t descriptor = 0;
  std::int64_t write_time = 0;
  std::uint64_t process_table_id = 0;  // stays 0 if the file ends before it

  LIBRA_FIELDS(has_lock, pid, descriptor, write_time, process_table_id)
};

// Identifies the host and the PID namespace, also across a reboot.
std::uint64_t compute_process_table_id() {
  utsname host{};
  ::uname(&host);
  std::error_code error;
  const std::string pid_namespace = std::filesystem::read_symlink("/proc/self/ns/pid", error);
  return compute_checksum(encode(std::pair(std::string(host.nodename), pid_namespace)), 0);
}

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
  const std::uint64_t byte_count = file->get_byte_count();
  if (byte_count == 0 || byte_count > contents.size()) return std::nullopt;
  file->read_bytes(0, MutableByteView(contents).first(byte_count));
  Holder holder;
  // A power loss can leave zeros.
  if (capture_failure([&] { holder = decode<Holder>(contents); }) || holder.pid == 0) return std::nullopt;
  return holder;
}

void run_periodically(const std::stop_token& stop, Duration interval, const std::function<void()>& operation) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  while (!condition.wait_for(lock, stop, interval, [&] { return stop.stop_requested(); })) capture_failure(operation);
}

// Opening the file revalidates the attributes that a client of a network file system has cached.
std::optional<DirectoryLock::FileTime> read_modification_time(const std::string& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat status {};
  if (!file || ::fstat(file.get(), &status) < 0) return std::nullopt;
  return std::chrono::seconds(status.st_mtim.tv_sec) + std::chrono::nanoseconds(status.st_mtim.tv_nsec);
}

// In a new PID namespace, a thread of this process may have the dead holder's PID, and `file` its descriptor number.
bool is_open_on_this_host(const std::string& path, const Holder& holder, const FileDescriptor& file) {
  std::error_code error;
  if (holder.descriptor == file.get() && std::filesystem::exists(format_text("/proc/self/task/{}", holder.pid), error))
    return false;
  return std::filesystem::equivalent(path, format_text("/proc/{}/fd/{}", holder.pid, holder.descriptor), error);
}

// Returns the error number of flock, or 0.
int try_lock(const FileDescriptor& file, int operation) {
  return TEMP_FAILURE_RETRY(::flock(file.get(), operation | LOCK_NB)) < 0 ? errno : 0;
}

FileDescriptor open_directory(const std::string& path) {
  return FileDescriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

[[noreturn]] void throw_running_job(const std::string& path) {
  throw_error(ErrorClass::kOther, "another job is running there and holds {}", path);
}

// It leaves an exclusive lock on `directory`.
void check_is_unlocked(const FileDescriptor& directory, const std::string& path) {
  const TimePoint deadline = Clock::now() + kReleaseTimeout;
  for (; try_lock(directory, LOCK_EX) == EWOULDBLOCK; std::this_thread::sleep_for(kRetryInterval)) {
    if (Clock::now() >= deadline) throw_running_job(path);
  }
}

}  // namespace

bool DirectoryLock::is_being_refreshed(const std::string& path) const {
  const std::optional<FileTime> first_time = read_modification_time(path);
  // One wait suffices for all directories of a job that has ended.
  const std::string name = std::filesystem::path(path).filename();
  if (stale_names_.contains(name) && first_time < creation_time_) return false;
  for (const TimePoint deadline = Clock::now() + kRefreshTimeout; Clock::now() < deadline;) {
    std::this_thread::sleep_for(kRefreshInterval / 2);
    const std::optional<FileTime> time = read_modification_time(path);
    if (time != first_time) return time && read_holder(path);
  }
  stale_names_.insert(name);
  return false;
}

bool DirectoryLock::remove_released_lock(const std::string& path, StartMode mode) const {
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC | O_NONBLOCK));
  if (!file && errno == EROFS) file.reset(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file && errno == ENOENT) return true;
  if (!file) throw_file_error("open", path);
  int lock_error = 0;
  std::optional<Holder> holder;
  for (const TimePoint deadline = Clock::now() + kReleaseTimeout;; std::this_thread::sleep_for(kRetryInterval)) {
    lock_error = try_lock(file, LOCK_EX);
    holder = read_holder(path);
    if (lock_error != EWOULDBLOCK && !(holder && is_open_on_this_host(path, *holder, file))) break;
    if (Clock::now() >= deadline) throw_running_job(path);
  }
  const bool is_on_other_host = holder && holder->process_table_id != compute_process_table_id();
  const bool is_lock_visible = !holder || (holder->has_lock && !is_flock_local_to_host(file.get()));
  // No mount table shows every lock that is local, such as one on the server of a network file system.
  if ((is_on_other_host || !is_lock_visible) && is_being_refreshed(path)) throw_running_job(path);
  // A suspended job on another host looks like a dead one. A resume loses none of its checkpoints, and it then stops.
  const bool is_resume = mode == StartMode::kResume || mode == StartMode::kResumeOrStart;
  if (!is_lock_visible && !is_resume && is_on_other_host) {
    throw_error(ErrorClass::kOther,
                "cannot test whether another job on another host holds {} without a cluster-wide flock; if none "
                "does, delete the lock-ID file of every node directory",
                path);
  }
  if (holder && holder->has_lock && lock_error != 0) {
    throw_error(ErrorClass::kOther,
                "cannot test whether another job holds {}: flock: {}; if none does, delete that file", path,
                std::generic_category().message(lock_error));
  }
  ::unlink(path.c_str());
  return is_lock_visible;
}

DirectoryLock::DirectoryLock(std::string node_directory, std::uint64_t job_id)
    : directory_(std::move(node_directory)), name_(format_text("{}{:016x}", kLockPrefix, job_id)) {
  PosixDisk().create_directory(directory_);
  const std::string path = join_path(directory_, name_);
  file_.reset(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, kPrivateFileMode));
  if (!file_) throw_file_error("create", path);
  const bool has_lock = try_lock(file_, LOCK_SH) == 0 && !is_flock_local_to_host(file_.get());
  const Holder holder{has_lock, ::getpid(), file_.get(), 0, compute_process_table_id()};
  is_conclusive_ = holder.has_lock;
  // A job must be able to resume on a full disk.
  const Outcome failure = capture_failure([&] { write_holder(path, holder); });
  if (failure && failure->error_class != ErrorClass::kNoSpace) throw failure->convert_to_error();
  creation_time_ = read_modification_time(path);
  directory_descriptor_ = open_directory(directory_);
  try_lock(directory_descriptor_, LOCK_SH);
  refresher_ = holder.has_lock
                   ? std::jthread(run_periodically, kRefreshInterval, [this] { ::futimens(file_.get(), nullptr); })
                   : std::jthread(run_periodically, kRefreshInterval, [path, holder] { write_holder(path, holder); });
}

DirectoryLock::~DirectoryLock() {
  refresher_ = {};
  std::ignore = ::ftruncate(file_.get(), 0);
}

bool DirectoryLock::is_held_for(const std::string& node_directory) const {
  return node_directory == directory_ && ::access(join_path(directory_, name_).c_str(), F_OK) == 0;
}

void DirectoryLock::check_is_exclusive(StartMode mode) const {
  remove_released_locks(directory_, mode);
  check_is_unlocked(directory_descriptor_, directory_);
  try_lock(directory_descriptor_, LOCK_SH);
}

void DirectoryLock::check_is_unused(const std::string& node_directory, StartMode mode) const {
  remove_released_locks(node_directory, mode);
  if (::access(join_path(node_directory, name_).c_str(), F_OK) != 0)
    check_is_unlocked(open_directory(node_directory), node_directory);
}

void DirectoryLock::remove_released_locks(const std::string& node_directory, StartMode mode) const {
  for (const std::string& name : PosixDisk().list_directory(node_directory)) {
    if (name.starts_with(kLockPrefix) && name != name_)
      is_conclusive_ &= remove_released_lock(join_path(node_directory, name), mode);
  }
}

}  // namespace libra::storage
