#include "storage/batch_reader.h"

namespace libra::storage {

ShardBlock BatchReader::read_block() {
  ShardBlock block{rank_, !reader_};
  if (!reader_) reader_ = shards_.front()();
  if (!reader_->is_at_end()) {
    if (!buffers_.empty()) {
      block.bytes = std::move(buffers_.back());
      buffers_.pop_back();
    }
    reader_->read_block(block.bytes);
  }
  if (!reader_->is_at_end()) return block;
  digests_[rank_++] = reader_->get_digest();
  reader_.reset();
  shards_.pop_front();
  return block;
}

}  // namespace libra::storage
