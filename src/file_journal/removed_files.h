#pragma once

#include <mutex>
#include <set>

#include "file_journal/file_operations.h"
#include "file_journal/root_directory.h"

namespace libra::file_journal {

// The directory that keeps what one rollback removes. It is created on first use.
class RemovedFiles {
 public:
  RemovedFiles(const RootDirectory& root, std::uint32_t generation) : root_(root), generation_(generation) {}

  // Empty if nothing has been kept.
  const std::string& get_directory() const { return directory_; }
  // Moves the entry at `path`, which is not a directory, and returns its new path.
  std::string move_entry(const std::string& path);
  // Makes those paths durable.
  void sync_moved_entries();
  // Deletes such an entry, with the directories that are then empty.
  void drop_entry(std::string destination);
  // Copies a small file whole. Of a large one, or after many small ones, it copies only `ranges`, to the same offsets
  // of a sparse file. The copy is durable. Calls may overlap.
  void copy_ranges(const std::string& path, const File& file, const std::vector<ByteRange>& ranges);

 private:
  std::string prepare_destination(const std::string& path);

  const RootDirectory& root_;
  std::uint32_t generation_;
  std::string directory_;
  std::set<std::string> unsynced_directories_;
  std::mutex mutex_;  // for the choice of a copy's path and kind
  std::uint64_t whole_copy_byte_count_ = 0;
};

}  // namespace libra::file_journal
