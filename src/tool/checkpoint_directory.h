#pragma once

#include "storage/copy_map.h"
#include "storage/inventory.h"
#include "storage/posix_disk.h"

namespace libra {

struct VerifiedCheckpoint {
  storage::CopyMap copies;
  std::map<storage::FileId, std::string> paths;  // of one intact copy
  std::vector<std::string> damage_texts;
  int commit_record_count = 0;                                           // of the intact ones
  std::map<storage::FileId, std::vector<std::string>> node_directories;  // that have an intact copy

  // Returns a number of node directories that the shard of `rank` can lose, whichever they are, or -1 if it is lost.
  int count_tolerated_disk_losses(const storage::CommitRecord& commit, int rank) const;
  // The same for one of its layers.
  int count_tolerated_disk_losses(const storage::CommitRecord& commit, const storage::FileId& shard) const;
};

// The node directories of a checkpoint directory that this host can see, or an archive. It only reads.
class CheckpointDirectory {
 public:
  explicit CheckpointDirectory(const std::string& directory);

  // The series that have a checkpoint and are not discarded.
  const std::map<storage::SeriesId, storage::SeriesInventory>& get_series() const { return inventory_.series; }
  bool is_archive() const { return is_archive_ && node_directories_.size() == 1; }
  // Reads every copy of the checkpoint's files.
  VerifiedCheckpoint verify_checkpoint(const storage::CommitRecord& commit);
  // Whether a running job has saved since the scan, and no longer keeps this checkpoint.
  bool is_superseded(const storage::CommitRecord& commit);

 private:
  storage::PosixDisk disk_;
  std::vector<std::string> node_directories_;
  storage::Inventory inventory_;
  bool is_archive_ = false;
};

}  // namespace libra
