// The file operations of the agent's side. Each failure is an Error that names the path.
#pragma once

#include <sys/stat.h>

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/file_descriptor.h"

namespace libra::file_journal {

struct ByteRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

class File {
 public:
  File(std::string path, int flags, mode_t mode = S_IRUSR | S_IWUSR);

  const std::string& get_path() const { return path_; }
  int get_descriptor() const { return descriptor_.get(); }
  struct stat read_status() const;
  // Returns fewer bytes at the end of the file.
  Bytes read_bytes(std::uint64_t offset, std::size_t byte_count) const;
  void write_bytes(std::uint64_t offset, ByteView bytes) const;
  // Leaves a hole if the file system can. The range is inside the file.
  void write_zeros(ByteRange range) const;
  // Copies to the same offsets, except holes.
  void copy_range(const File& source, ByteRange range) const;
  // The part of `range` from its first byte that is not in a hole.
  ByteRange skip_hole(ByteRange range) const;
  void resize(std::uint64_t size) const;
  void sync() const;

 private:
  void check_result(long result, const char* verb) const;

  std::string path_;
  FileDescriptor descriptor_;
};

[[noreturn]] void throw_file_error(const char* verb, const std::string& path);
std::string get_parent_path(const std::string& path);
// It does not follow a final symbolic link, and returns nothing if the entry is missing.
std::optional<struct stat> find_status(const std::string& path);
std::string read_link_target(const std::string& path);
// Returns no names if the directory is missing.
std::vector<std::string> list_names(const std::string& directory);
void create_directories(const std::string& path);
void sync_directory(const std::string& path);
// Creates an empty file, or sets its modification time from the file system's clock.
void touch_file(const std::string& path);
// Another node may remove the same tree, so errors are ignored.
void remove_tree(const std::string& path);

}  // namespace libra::file_journal
