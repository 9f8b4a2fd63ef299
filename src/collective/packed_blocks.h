#pragma once

#include <cstdint>

#include "collective/call.h"

namespace libra {

// One block of packed bytes for each position of an interval, concatenated, so that a subtree's blocks are one message.
class PackedBlocks {
 public:
  // `get_byte_count(position)` gives the size of a block. The caller then sets the storage.
  template <typename GetByteCount>
  PackedBlocks(Interval positions, GetByteCount get_byte_count) : first_position_(positions.begin) {
    offsets_.reserve(positions.get_size() + 1);
    offsets_.push_back(0);
    for (int position = positions.begin; position < positions.end; ++position) {
      offsets_.push_back(offsets_.back() + get_byte_count(position));
    }
  }

  void set_data(std::byte* data) { data_ = data; }
  void allocate_data(Call& call) { data_ = call.allocate(get_byte_count()); }

  std::int64_t get_byte_count() const { return offsets_.back(); }
  std::int64_t get_offset(int position) const { return offsets_[position - first_position_]; }
  std::byte* get_address(int position) const { return data_ + get_offset(position); }
  TypedBuffer get_blocks(Interval positions) const {
    return wrap_bytes(get_address(positions.begin), get_offset(positions.end) - get_offset(positions.begin));
  }
  TypedBuffer get_block(int position) const { return get_blocks({position, position + 1}); }

 private:
  int first_position_;
  PooledVector<std::int64_t> offsets_;
  std::byte* data_ = nullptr;
};

}  // namespace libra
