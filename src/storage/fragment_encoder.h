// Cuts the shards of one node into fragments.
//
// The shards' block streams are concatenated and divided into stripes of data_count pieces. A piece has block_size
// bytes, except in the last stripe, which is padded with zeros to the next multiple of data_count. Fragment J is piece
// J of every stripe. Memory: two stripes, and an index of about 32 bytes per block.
#pragma once

#include "storage/block_stream.h"
#include "storage/erasure_code.h"
#include "storage/records.h"

namespace libra::storage {

class FragmentEncoder {
 public:
  using PieceHandler = std::function<void(int fragment_index, ByteView piece)>;
  // Returns a block that has been appended. The result is valid until the next call.
  using BlockLoader = std::function<ByteView(int shard_index, std::uint64_t block_index)>;

  FragmentEncoder(int data_count, int fragment_count, std::uint32_t block_size, PieceHandler on_piece);

  void begin_shard();
  void append_block(ByteView block, bool should_compress);
  // Emits the last stripe.
  FragmentSet finish(Generation generation);

  // Of the stripes whose pieces have all been emitted.
  std::size_t get_stripe_count() const { return checksums_.size() / fragment_count_ - 1; }
  // Returns an emitted piece again, valid until the next call. Throws Error if its blocks have changed.
  // Cost: the encoding of about two blocks for a data piece, and of the whole stripe for a parity piece.
  ByteView recompute_piece(int fragment_index, std::size_t stripe_index, const BlockLoader& load_block);

 private:
  struct BlockEntry {
    std::uint64_t stream_offset = 0;
    std::uint64_t block_index = 0;
    int shard_index = 0;
    bool should_compress = false;
  };

  void append_bytes(ByteView bytes);
  void emit_stripe();
  ByteView recompute_stream_range(std::uint64_t offset, std::size_t byte_count, const BlockLoader& load_block);
  ByteView compute_parity_pieces(ByteView data_pieces);

  std::size_t data_count_;
  std::size_t fragment_count_;
  std::size_t block_size_;
  PieceHandler on_piece_;
  ErasureCode code_;
  BlockStreamEncoder stream_;
  Bytes data_pieces_;
  Bytes parity_pieces_;
  Bytes recomputed_bytes_;
  std::uint64_t stream_size_ = 0;
  std::uint64_t next_block_index_ = 0;  // in the current shard
  std::vector<BlockEntry> blocks_;
  std::vector<std::uint64_t> encoded_sizes_;
  // Of each fragment's first S pieces, at S * fragment_count + the fragment index.
  std::vector<std::uint64_t> checksums_;
};

}  // namespace libra::storage
