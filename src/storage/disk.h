// The file system operations that the storage protocols use. Every failure is an Error that names the path.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace libra::storage {

class ReadableFile {
 public:
  virtual ~ReadableFile() = default;

  virtual const std::string& get_path() const = 0;
  virtual std::uint64_t get_byte_count() const = 0;
  // Fills all of `destination`.
  virtual void read_bytes(std::uint64_t offset, MutableByteView destination) const = 0;
};

enum class Durability { kVolatile, kDurable };

// A file system may report the error of a write as late as the sync or the close of the same descriptor, so the
// contents count only once close() has returned.
class WritableFile {
 public:
  virtual ~WritableFile() = default;

  virtual void append_bytes(ByteView bytes) = 0;
  // Call it once, last. With kDurable the contents survive a power loss.
  virtual void close(Durability durability) = 0;
  // A hint: bytes that are appended from now on leave the page cache once they are on the disk.
  virtual void disable_caching() {}
  // A hint: the disk can write the bytes so far while other files are synced.
  virtual void start_writeback() {}
};

// A power loss may undo any change that has not been made durable.
class Disk {
 public:
  virtual ~Disk() = default;

  // Returns the names of the entries, or none if `path` is not a directory.
  virtual std::vector<std::string> list_directory(const std::string& path) = 0;
  // Does nothing if the directory exists.
  virtual void create_directory(const std::string& path) = 0;
  virtual std::unique_ptr<ReadableFile> open_file(const std::string& path) = 0;
  // Replaces an existing file.
  virtual std::unique_ptr<WritableFile> create_file(const std::string& path) = 0;
  // Makes the entries of a directory durable.
  virtual void sync_directory(const std::string& path) = 0;
  // Atomically replaces `destination`.
  virtual void rename_file(const std::string& source, const std::string& destination) = 0;
  // Gives a file a further name, which must not exist. Some file systems cannot.
  virtual void link_file(const std::string& source, const std::string& destination) = 0;
  // Of the last write to a file. Only the order of these times has a meaning.
  virtual std::int64_t read_modification_time(const std::string& path) = 0;
  // Removes a file or a directory tree, if it exists.
  virtual void remove_path(const std::string& path) = 0;

  void write_file(const std::string& path, ByteView contents, Durability durability) {
    const std::unique_ptr<WritableFile> file = create_file(path);
    file->append_bytes(contents);
    file->close(durability);
  }
};

}  // namespace libra::storage
