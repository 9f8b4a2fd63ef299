#pragma once

#include <map>

#include "checkpoint/address_space.h"
#include "checkpoint/rank_directory.h"
#include "checkpoint/staging_buffer.h"
#include "storage/output_tracker.h"

namespace libra {

struct CapturedShard {
  std::uint64_t byte_count = 0;
  bool has_state = false;                             // a region or a file
  std::vector<storage::SnapshotInsertion> snapshots;  // the staging buffer and byte_count lack them
};

// What one rank saves and restores: its registered regions and the files in its directory.
class RankState {
 public:
  // `directory` is empty if the job has no checkpoint directory.
  RankState(int rank, std::string directory, FileDescriptor staging_file)
      : rank_(rank), directory_(std::move(directory)), staging_(std::move(staging_file)) {}

  RankDirectory& get_directory() { return directory_; }
  bool is_in_use() const { return !regions_.empty() || directory_.is_published(); }
  void register_region(const std::string& name, MutableByteView bytes);
  bool overlaps_region(ByteView buffer) const;
  bool has_writable_file_mapping() const;

  // Writes a shard to the start of the staging buffer.
  CapturedShard capture_shard(std::int64_t step, const storage::OutputSection& output_section);
  int get_staging_descriptor() const { return staging_.get_descriptor(); }

  // Throws unless `shard` has exactly the registered regions, and those can be written.
  void check_regions(const storage::ShardReader& shard) const;
  // Each verifies what it restores. The files replace the contents of the directory, and the staging buffer grows to
  // the size of `shard`, so that the next save allocates no pages.
  void restore_files(storage::ShardReader& shard);
  void restore_regions_and_files(storage::ShardReader& shard);

 private:
  void check_region_memory(MemoryAccess access) const;

  int rank_;
  RankDirectory directory_;
  std::map<std::string, MutableByteView> regions_;
  std::uint64_t estimated_shard_size_ = 0;
  // What the program has written before its first save or restore is not later than the checkpoint.
  storage::UnsavedData unsaved_data_ = storage::UnsavedData::kKeep;
  StagingBuffer staging_;
};

}  // namespace libra
