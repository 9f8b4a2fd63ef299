// Rebuilds one shard from a whole copy or from fragments, one stripe at a time. A stripe is the same range of bytes
// from each of the files. The caller reads them, from its disk or from other nodes.
#pragma once

#include "storage/block_stream.h"
#include "storage/erasure_code.h"
#include "storage/records.h"

namespace libra::storage {

struct ByteRange {
  std::uint64_t offset = 0;
  std::uint32_t byte_count = 0;

  LIBRA_FIELDS(offset, byte_count)
};

class ShardAssembler {
 public:
  // `files` is one layer of the shard itself, or data_count fragments of its set in ascending order.
  ShardAssembler(const CommitRecord& checkpoint, int rank, const std::vector<FileId>& files);

  // At least 1.
  std::size_t get_stripe_count() const { return stripe_count_; }
  ByteRange get_range(std::size_t stripe_index) const;
  // `pieces` is the next stripe, in the order of the files. Passes the shard's blocks to `consume`, and throws Error by
  // the last stripe unless they have the digest of the commit record.
  void append_stripe(ByteView pieces, const ByteConsumer& consume);

 private:
  void decode_stripe(ByteView pieces, const ByteConsumer& consume_block);

  int rank_;
  ShardDigest expected_digest_;
  std::uint64_t block_size_;
  std::uint64_t file_count_;
  bool is_whole_copy_;
  std::uint64_t file_size_;
  // The shard's part of the concatenated data pieces.
  std::uint64_t start_offset_ = 0;
  std::uint64_t end_offset_;
  std::size_t stripe_count_;
  std::optional<ErasureCode> code_;  // unless the files are the data fragments

  std::size_t next_stripe_index_ = 0;
  Bytes data_pieces_;
  BlockStreamDecoder stream_;
  ShardDigest digest_;
};

}  // namespace libra::storage
