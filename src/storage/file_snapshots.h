// Private copies of a rank's carried files that are too large for memory. They lie in a directory that the ranks of a
// node share, and stay from one save to the next. A save reads a file only if it may have changed, and then writes only
// the blocks that differ.
#pragma once

#include "storage/composite_file.h"
#include "storage/output_record.h"

namespace libra::storage {

// Of one node. A restart verifies, and its first save sends, all of them.
inline constexpr std::uint64_t kMaxSnapshotByteCount = std::uint64_t{16} * kKiB * kMiB;

class FileSnapshots {
 public:
  enum class Status : std::uint8_t { kCurrent, kOwnedByOtherRank, kRefused };

  // With an empty `directory`, it refuses every file.
  explicit FileSnapshots(std::string directory) : directory_(std::move(directory)) {}

  // Call it for each file that the rank has written, or has open for writing.
  void mark_changed(const std::string& path) { changed_paths_.insert(path); }
  // No save may be reading the snapshot. A file is refused for good once the disk or the limit has no room for it.
  Status update_snapshot(const std::string& path, const HostFile& file);
  std::string get_snapshot_path(const HostFile& file) const;
  // Ends the updates of one save, and removes the snapshots that it has not used.
  void finish_updates();

 private:
  struct Snapshot {
    std::string source_path;
    FileEntry entry;
    bool is_used = true;
  };

  void copy_file(const std::string& source_path, std::uint64_t byte_count, const std::string& path);
  void check_has_room(std::uint64_t added_byte_count);

  std::string directory_;
  std::map<std::string, Snapshot> snapshots_;  // by path
  std::set<std::string> refused_paths_;        // of snapshots
  // These two start again after each save.
  std::set<std::string> changed_paths_;
  std::optional<std::uint64_t> node_byte_count_;
};

// The position of a snapshot in a sequence of bytes that lacks it.
struct SnapshotInsertion {
  std::uint64_t offset = 0;
  std::string path;
  std::uint64_t byte_count = 0;

  LIBRA_FIELDS(offset, path, byte_count)
};

// The offsets of `insertions` ascend.
FilePart insert_snapshots(const FilePart& bytes, const std::vector<SnapshotInsertion>& insertions);

}  // namespace libra::storage
