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

class WritableFile {
 public:
  virtual ~WritableFile() = default;

  virtual void append_bytes(ByteView bytes) = 0;
  // A hint: bytes that are appended from now on leave the page cache once they are on the disk.
  virtual void disable_caching() {}
};

// A power loss may undo any change that sync_path has not made durable.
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
  // Makes the contents of a file, or the entries of a directory, durable.
  virtual void sync_path(const std::string& path) = 0;
  // Atomically replaces `destination`.
  virtual void rename_file(const std::string& source, const std::string& destination) = 0;
  // Removes a file or a directory tree, if it exists.
  virtual void remove_path(const std::string& path) = 0;
};

}  // namespace libra::storage
