#pragma once

#include <cstdint>

#include "collective/call_signature.h"
#include "collective/memory_pool.h"
#include "datatype/typed_buffer.h"

namespace libra {

// A TypedBuffer that keeps its datatype alive.
struct RetainedBuffer : TypedBuffer {
  RetainedBuffer() = default;
  RetainedBuffer(const TypedBuffer& buffer) : TypedBuffer(buffer), type_reference(buffer.type) {}

  Ref<const Datatype> type_reference;
};

// The argument form of a call: plain, v or w.
enum class BlockForm : std::uint8_t { kUniform, kVaryingCounts, kVaryingTypes };

// A buffer with one block per peer.
class BlockBuffer {
 public:
  // Consecutive blocks of equal size, of which `first_block` is the first.
  explicit BlockBuffer(const TypedBuffer& first_block) : first_block_(first_block) {}
  // No blocks yet. It stands as it is for a buffer that is not significant on this rank.
  explicit BlockBuffer(BlockForm form) : form_(form) {}

  // Adds the next block of a v or w form.
  void append_block(const TypedBuffer& block) { blocks_.emplace_back(block); }

  // The kind of the call that has this form, given that of the plain call.
  CollectiveKind select_kind(CollectiveKind plain_kind) const {
    return static_cast<CollectiveKind>(static_cast<int>(plain_kind) + static_cast<int>(form_));
  }
  bool is_uniform() const { return form_ == BlockForm::kUniform; }

  TypedBuffer get_block(int index) const {
    if (!is_uniform()) return blocks_[index];
    const std::int64_t byte_offset = index * first_block_.count * first_block_.type->get_extent();
    return {offset_address(first_block_.base, byte_offset), first_block_.count, first_block_.type};
  }

  // The first `block_count` blocks of the plain form as one buffer.
  TypedBuffer get_array(int block_count) const {
    return {first_block_.base, block_count * first_block_.count, first_block_.type};
  }

  std::int64_t get_byte_count(int index) const {
    return is_uniform() ? first_block_.get_byte_count() : blocks_[index].get_byte_count();
  }

 private:
  BlockForm form_ = BlockForm::kUniform;
  RetainedBuffer first_block_;
  PooledVector<RetainedBuffer> blocks_;
};

}  // namespace libra
