#include "storage/posix_disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <optional>
#include <ratio>
#include <system_error>
#include <utility>

#include "base/error.h"
#include "storage/direct_reader.h"
#include "storage/failure.h"
#include "storage/layout.h"

namespace libra::storage {
namespace {

// Starting writeback early overlaps it with the copy, and leaves little for the final fsync.
constexpr std::uint64_t kWritebackByteCount = 8 * kMiB;
// Older bytes are awaited, so that no single call takes long enough on a slow disk to look like a stall.
constexpr std::uint64_t kMaxUnwrittenByteCount = 128 * kMiB;

bool is_unsupported(int error_number) {
  return error_number == EOPNOTSUPP || error_number == EINVAL || error_number == ENOSYS;
}

void check_error_code(const std::error_code& code, const char* verb, const std::string& path) {
  if (!code) return;
  errno = code.value();
  throw_file_error(verb, path);
}

FileDescriptor open_descriptor(const std::string& path, int flags, const char* verb) {
  FileDescriptor descriptor(::open(path.c_str(), flags | O_CLOEXEC, kPrivateFileMode));
  if (!descriptor) throw_file_error(verb, path);
  return descriptor;
}

struct stat read_status(const FileDescriptor& descriptor, const std::string& path) {
  struct stat status {};
  if (::fstat(descriptor.get(), &status) < 0) throw_file_error("read", path);
  return status;
}

// A program may leave read-only directories, whose entries cannot be removed.
void grant_directory_access(const std::string& path) {
  struct stat status {};
  if (::lstat(path.c_str(), &status) < 0 || !S_ISDIR(status.st_mode)) return;
  if ((status.st_mode & S_IRWXU) != S_IRWXU && ::chmod(path.c_str(), status.st_mode | S_IRWXU) < 0) return;
  for (const std::string& name : PosixDisk().list_directory(path)) grant_directory_access(join_path(path, name));
}

class PosixReadableFile final : public ReadableFile {
 public:
  PosixReadableFile(FileDescriptor descriptor, std::string path, ReadMode mode)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {
    if (mode == ReadMode::kDirect) direct_reader_.emplace(descriptor_.get());
  }

  const std::string& get_path() const override { return path_; }
  std::uint64_t get_byte_count() const override { return read_status(descriptor_, path_).st_size; }

  void read_bytes(std::uint64_t offset, MutableByteView destination) const override {
    while (!destination.empty()) {
      ssize_t count = direct_reader_ ? static_cast<ssize_t>(direct_reader_->read_prefix(offset, destination)) : 0;
      if (count == 0)
        count = TEMP_FAILURE_RETRY(::pread(descriptor_.get(), destination.data(), destination.size(), offset));
      if (count < 0) throw_file_error("read", path_);
      if (count == 0) throw_error(ErrorClass::kIo, "cannot read {}: it ends at byte {}", path_, offset);
      offset += count;
      destination = destination.subspan(count);
    }
  }

 private:
  FileDescriptor descriptor_;
  std::string path_;
  mutable std::optional<DirectReader> direct_reader_;
};

class PosixWritableFile final : public WritableFile {
 public:
  PosixWritableFile(const std::string& path, std::function<void()> on_close)
      : descriptor_(open_descriptor(path, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_NONBLOCK, "create")),
        path_(path),
        on_close_(std::move(on_close)) {}

  void append_bytes(ByteView bytes) override {
    while (!bytes.empty()) {
      const iovec buffer{const_cast<std::byte*>(bytes.data()), bytes.size()};
      const ssize_t count = TEMP_FAILURE_RETRY(::pwritev2(descriptor_.get(), &buffer, 1, -1, flags_));
      // Older kernels and some file systems refuse kUncachedFlag.
      if (count < 0 && is_unsupported(errno) && std::exchange(flags_, 0) != 0) continue;
      if (count < 0) throw_file_error("write", path_);
      byte_count_ += count;
      bytes = bytes.subspan(count);
    }
    if (byte_count_ - writeback_offset_ < kWritebackByteCount) return;
    start_writeback();
    if (byte_count_ > kMaxUnwrittenByteCount)
      sync_range(0, byte_count_ - kMaxUnwrittenByteCount, SYNC_FILE_RANGE_WAIT_BEFORE);
  }

  void close(Durability durability) override {
    if (durability == Durability::kDurable && TEMP_FAILURE_RETRY(::fsync(descriptor_.get())) < 0)
      throw_file_error("sync", path_);
    close_written_file(std::move(descriptor_), path_);
    on_close_();
  }

  void disable_caching() override { flags_ = kUncachedFlag; }

  void start_writeback() override {
    const off_t offset = std::exchange(writeback_offset_, byte_count_);
    sync_range(offset, byte_count_ - offset, SYNC_FILE_RANGE_WRITE);
  }

 private:
  // A sandbox may deny the call with EPERM.
  void sync_range(off_t offset, off_t byte_count, unsigned flags) const {
    if (::sync_file_range(descriptor_.get(), offset, byte_count, flags) < 0 && !is_unsupported(errno) && errno != EPERM)
      throw_file_error("write", path_);
  }

  FileDescriptor descriptor_;
  std::string path_;
  std::function<void()> on_close_;
  int flags_ = 0;
  std::uint64_t byte_count_ = 0;
  std::uint64_t writeback_offset_ = 0;
};

}  // namespace

void throw_file_error(const char* verb, const std::string& path) {
  const int number = errno;
  const bool is_full = number == ENOSPC || number == EDQUOT || number == EFBIG;
  // A lack of descriptors says nothing about the disk.
  const ErrorClass other_class = number == EMFILE || number == ENFILE ? ErrorClass::kOther : ErrorClass::kIo;
  throw_error(is_full ? ErrorClass::kNoSpace : other_class, "cannot {} {}: {}", verb, path,
              std::generic_category().message(number));
}

FileDescriptor open_regular_file(const std::string& path) {
  FileDescriptor descriptor = open_descriptor(path, O_RDONLY | O_NONBLOCK, "open");
  if (!S_ISREG(read_status(descriptor, path).st_mode)) throw_error(ErrorClass::kIo, "{} is not a regular file", path);
  return descriptor;
}

void close_written_file(FileDescriptor descriptor, const std::string& path) {
  if (::close(descriptor.release()) < 0) throw_file_error("close", path);
}

std::unique_ptr<ReadableFile> adopt_file(FileDescriptor descriptor, std::string path, ReadMode mode) {
  return std::make_unique<PosixReadableFile>(std::move(descriptor), std::move(path), mode);
}

std::vector<std::string> PosixDisk::list_directory(const std::string& path) {
  std::vector<std::string> names;
  std::error_code code;
  for (std::filesystem::directory_iterator entry(path, code), end; !code && entry != end; entry.increment(code)) {
    names.push_back(entry->path().filename());
  }
  if (code.value() != ENOENT && code.value() != ENOTDIR) check_error_code(code, "list", path);
  std::sort(names.begin(), names.end());
  return names;
}

void PosixDisk::create_directory(const std::string& path) {
  const auto try_create = [&] { return ::mkdir(path.c_str(), kPrivateDirectoryMode) == 0 || errno == EEXIST; };
  if (try_create()) return;
  const std::filesystem::path parent = std::filesystem::path(path).parent_path();
  if (errno != ENOENT || !parent.has_relative_path()) throw_file_error("create", path);
  create_directory(parent);
  sync_directory(parent / "..");
  if (!try_create()) throw_file_error("create", path);
}

std::unique_ptr<ReadableFile> PosixDisk::open_file(const std::string& path) {
  return adopt_file(open_regular_file(path), path);
}

std::unique_ptr<WritableFile> PosixDisk::create_file(const std::string& path) {
  return std::make_unique<PosixWritableFile>(path, on_progress_);
}

void PosixDisk::sync_directory(const std::string& path) {
  const FileDescriptor descriptor = open_descriptor(path, O_RDONLY | O_DIRECTORY, "sync");
  // EINVAL: the file system has no fsync for directories, as some network file systems.
  if (TEMP_FAILURE_RETRY(::fsync(descriptor.get())) < 0 && errno != EINVAL) throw_file_error("sync", path);
  on_progress_();
}

void PosixDisk::rename_file(const std::string& source, const std::string& destination) {
  if (::rename(source.c_str(), destination.c_str()) == 0) return;
  if (errno != EISDIR) throw_file_error("create", destination);
  remove_path(destination);
  if (::rename(source.c_str(), destination.c_str()) < 0) throw_file_error("create", destination);
}

void PosixDisk::link_file(const std::string& source, const std::string& destination) {
  if (::link(source.c_str(), destination.c_str()) < 0) throw_file_error("link", source);
  on_progress_();
}

std::int64_t PosixDisk::read_modification_time(const std::string& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) < 0) throw_file_error("read", path);
  const timespec time = status.st_mtim;
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(time.tv_sec) * std::nano::den + time.tv_nsec);
}

// Each entry counts as progress, or a large directory would look like a stall. remove_all reports the errors.
void PosixDisk::remove_path(const std::string& path) {
  if (struct stat status{}; ::lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode)) {
    capture_failure([&] {
      for (const std::string& name : list_directory(path)) remove_path(join_path(path, name));
    });
  }
  std::error_code code;
  std::filesystem::remove_all(path, code);
  if (code.value() == EACCES) {
    grant_directory_access(path);
    std::filesystem::remove_all(path, code);
  }
  if (code.value() != ENOTDIR) check_error_code(code, "remove", path);
  on_progress_();
}

}  // namespace libra::storage
