#pragma once

#include "file_journal/file_operations.h"
#include "file_journal/root_directory.h"

namespace libra::file_journal {

// The directory that keeps what one rollback removes. It is created on first use. Every method makes its result
// durable.
class RemovedFiles {
 public:
  RemovedFiles(const RootDirectory& root, std::uint32_t generation) : root_(root), generation_(generation) {}

  // Empty if nothing has been kept.
  const std::string& get_directory() const { return directory_; }
  // Moves the entry at `path`, which is not a directory, and returns its new path.
  std::string move_entry(const std::string& path);
  // Deletes such an entry, with the directories that are then empty.
  void drop_entry(std::string destination);
  // Copies a small file whole. Of a large one it copies only `ranges`, to the same offsets of a sparse file.
  void copy_ranges(const std::string& path, const File& file, const std::vector<ByteRange>& ranges);

 private:
  std::string prepare_destination(const std::string& path);

  const RootDirectory& root_;
  std::uint32_t generation_;
  std::string directory_;
};

}  // namespace libra::file_journal
