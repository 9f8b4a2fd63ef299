#include "storage/records.h"

#include "base/checksum.h"

namespace libra::storage {

void ShardDigest::append_block(ByteView block) {
  byte_count += block.size();
  checksum = compute_checksum(block, checksum);
}

void CommitRecord::check_fields() const {
  if (block_size == 0 || block_size > kMaxBlockSize) {
    throw_error(ErrorClass::kIo, "block_size={} is not in [1, {}]", block_size, kMaxBlockSize);
  }
  std::size_t mapped_rank_count = 0;
  for (const int rank_count : mapping_rank_counts) {
    if (rank_count < 1) throw_error(ErrorClass::kIo, "its mapping has a node with {} ranks", rank_count);
    mapped_rank_count += rank_count;
  }
  if (shards.empty() || mapped_rank_count != shards.size()) {
    throw_error(ErrorClass::kIo, "it has {} shards and maps {} ranks", shards.size(), mapped_rank_count);
  }
}

void AttemptRecord::check_fields() const {
  if (void_range.base > void_range.horizon || get_generation(void_range.horizon) > generation) {
    throw_error(ErrorClass::kIo, "void range ({}, {}) is invalid for generation {}", void_range.base,
                void_range.horizon, generation);
  }
}

CommitRecord read_commit_record(Disk& disk, const std::string& checkpoint_path, SeriesId series, Version version) {
  const std::string path = join_path(checkpoint_path, kCommitFileName);
  auto record = read_record<CommitRecord>(*disk.open_file(path));
  if (record.series != series || record.version != version) {
    throw_damage(
        path, "it belongs to " + join_path(format_series_name(record.series), format_checkpoint_name(record.version)));
  }
  return record;
}

AttemptRecord read_attempt_record(Disk& disk, const std::string& attempt_path, SeriesId series, Generation generation) {
  const std::string path = join_path(attempt_path, kAttemptFileName);
  auto record = read_record<AttemptRecord>(*disk.open_file(path));
  if (record.series != series || record.generation != generation) {
    throw_damage(
        path, "it belongs to " + join_path(format_series_name(record.series), format_attempt_name(record.generation)));
  }
  return record;
}

}  // namespace libra::storage
