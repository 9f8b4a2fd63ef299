// Cuts the shards of one node into fragments.
//
// The shards' block streams are concatenated and divided into stripes of data_count pieces. A piece has block_size
// bytes, except in the last stripe, which is padded with zeros to the next multiple of data_count. Fragment J is piece
// J of every stripe. Memory: one stripe.
#pragma once

#include "storage/block_stream.h"
#include "storage/erasure_code.h"
#include "storage/records.h"

namespace libra::storage {

class FragmentEncoder {
 public:
  using PieceHandler = std::function<void(int fragment_index, ByteView piece)>;

  FragmentEncoder(int data_count, int fragment_count, std::uint32_t block_size, PieceHandler on_piece);

  void begin_shard() { encoded_sizes_.push_back(0); }
  void append_block(ByteView block, bool should_compress);
  // Emits the last stripe.
  FragmentSet finish(Generation generation);

 private:
  void append_bytes(ByteView bytes);
  void emit_stripe();

  std::size_t data_count_;
  std::size_t block_size_;
  PieceHandler on_piece_;
  ErasureCode code_;
  BlockStreamEncoder stream_;
  Bytes data_pieces_;
  Bytes parity_pieces_;
  std::vector<std::uint64_t> encoded_sizes_;
  std::vector<ShardDigest> digests_;  // by fragment index
};

}  // namespace libra::storage
