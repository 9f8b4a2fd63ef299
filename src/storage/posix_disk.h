#pragma once

#include <sys/types.h>

#include <functional>

#include "base/file_descriptor.h"
#include "storage/disk.h"

namespace libra::storage {

inline constexpr mode_t kPrivateFileMode = 0600;
inline constexpr mode_t kPrivateDirectoryMode = 0700;
// RWF_DONTCACHE of Linux 6.14: the pages of a write are freed once they are on the disk. A long transfer then reuses a
// few pages instead of allocating its whole size (journal/recovery-time.md).
inline constexpr int kUncachedFlag = 0x80;

// Throws "cannot <verb> <path>: <text of errno>", with ErrorClass::kNoSpace if the disk or a quota is full.
[[noreturn]] void throw_file_error(const char* verb, const std::string& path);

// Throws unless `path` is a regular file, so that a FIFO or a device in its place cannot block the caller.
FileDescriptor open_regular_file(const std::string& path);

// Closes a descriptor that was open for writing, and throws the write error that this may report.
void close_written_file(FileDescriptor descriptor, const std::string& path);

// With kDirect, reading a large file adds nothing to the page cache.
enum class ReadMode { kDirect, kCached };

// `path` names the file in errors.
std::unique_ptr<ReadableFile> adopt_file(FileDescriptor descriptor, std::string path,
                                         ReadMode mode = ReadMode::kDirect);

// The real file system. Only the user can access what it creates.
class PosixDisk final : public Disk {
 public:
  PosixDisk() = default;
  // `on_progress` runs after each operation that may wait long for the disk.
  explicit PosixDisk(std::function<void()> on_progress) : on_progress_(std::move(on_progress)) {}

  std::vector<std::string> list_directory(const std::string& path) override;
  // Also creates missing parents, durably.
  void create_directory(const std::string& path) override;
  std::unique_ptr<ReadableFile> open_file(const std::string& path) override;
  std::unique_ptr<WritableFile> create_file(const std::string& path) override;
  void sync_directory(const std::string& path) override;
  void rename_file(const std::string& source, const std::string& destination) override;
  void link_file(const std::string& source, const std::string& destination) override;
  std::int64_t read_modification_time(const std::string& path) override;
  void remove_path(const std::string& path) override;

 private:
  std::function<void()> on_progress_ = [] {};
};

}  // namespace libra::storage
