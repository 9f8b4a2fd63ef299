// The records on disk. Their encodings are format version 1: a change needs a new version and a reader for this one.
#pragma once

#include <set>
#include <vector>

#include "storage/layout.h"
#include "storage/record_frame.h"

namespace libra::storage {

inline constexpr std::uint32_t kMaxBlockSize = 512 * kKiB;

// Identifies the contents of a shard. The checksum is XXH3-64 of each block in turn, seeded with the result so far.
struct ShardDigest {
  std::uint64_t byte_count = 0;
  std::uint64_t checksum = 0;

  void append_block(ByteView block);
  bool operator==(const ShardDigest& other) const = default;
  LIBRA_FIELDS(byte_count, checksum)
};

// It exists only if the save was valid and every shard was durable on its node and on that node's partner.
struct CommitRecord {
  static constexpr Magic kMagic{'L', 'I', 'B', 'R', 'A', 'C', 'M', 'T'};

  SeriesId series = 0;
  Version version = 0;
  std::uint64_t job_id = 0;
  std::int64_t step = 0;
  std::uint32_t block_size = 0;
  std::vector<int> mapping_rank_counts;  // the ranks of each node in the placement that `reorder` optimises for
  std::vector<ShardDigest> shards;       // by rank

  static CommitRecord decode_version_1(ByteView body) { return decode<CommitRecord>(body); }
  int get_rank_count() const { return static_cast<int>(shards.size()); }
  void check_fields() const;
  bool operator==(const CommitRecord& other) const = default;
  LIBRA_FIELDS(series, version, job_id, step, block_size, mapping_rank_counts, shards)
};

// The versions above `base` and below `horizon` were never confirmed, and their shards may have been deleted.
// Only the range with the highest horizon counts.
struct VoidRange {
  Version base = 0;
  Version horizon = 0;

  bool contains(Version version) const { return base < version && version < horizon; }
  LIBRA_FIELDS(base, horizon)
};

struct AttemptRecord {
  static constexpr Magic kMagic{'L', 'I', 'B', 'R', 'A', 'A', 'T', 'T'};

  SeriesId series = 0;
  Generation generation = 0;
  std::uint64_t job_id = 0;
  VoidRange void_range;
  std::set<SeriesId> discarded_series;
  std::set<SeriesId> pending_discards;  // become discarded at the program's first save or restore

  static AttemptRecord decode_version_1(ByteView body) { return decode<AttemptRecord>(body); }
  void check_fields() const;
  LIBRA_FIELDS(series, generation, job_id, void_range, discarded_series, pending_discards)
};

// Each also checks that the record belongs in the directory that holds it.
CommitRecord read_commit_record(Disk& disk, const std::string& checkpoint_path, SeriesId series, Version version);
AttemptRecord read_attempt_record(Disk& disk, const std::string& attempt_path, SeriesId series, Generation generation);

}  // namespace libra::storage
