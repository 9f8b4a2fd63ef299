#pragma once

#include <cstdint>
#include <cstring>

#include "base/bytes.h"
#include "base/opaque_value.h"
#include "datatype/datatype.h"

namespace libra {

// Adds in integer arithmetic, because `base` may be null (MPI_BOTTOM) or lie outside the object that it describes.
inline std::byte* offset_address(const void* base, std::int64_t byte_offset) {
  return reinterpret_cast<std::byte*>(reinterpret_cast<std::uintptr_t>(base) + byte_offset);
}

// `count` instances of `type` at `base`, seen as a stream of get_byte_count() packed bytes. It owns nothing.
struct TypedBuffer {
  void* base = nullptr;
  std::int64_t count = 0;
  const Datatype* type = nullptr;

  static TypedBuffer from_bytes(void* data, std::int64_t byte_count) {
    return {data, byte_count, &get_predefined_type(TypeId::kByte)};
  }

  std::int64_t get_byte_count() const { return count * type->get_size(); }

  // The address of the stream if it is one block in memory, otherwise null. An empty stream may give null too.
  std::byte* get_contiguous_data() const {
    return type->is_contiguous(count) ? offset_address(base, type->get_layout().offset) : nullptr;
  }

  // Copies the stream's bytes from `byte_offset` on to `destination`. The range must lie within the stream.
  void pack(std::int64_t byte_offset, MutableByteView destination) const {
    if (destination.empty()) return;
    if (!type->is_contiguous(count)) return pack_noncontiguous(byte_offset, destination);
    // For a size with a known bound, GCC emits `rep movsq`, which takes 30 ns longer than the call.
    const std::size_t size = make_opaque(destination.size());
    std::memcpy(destination.data(), offset_address(base, type->get_layout().offset + byte_offset), size);
  }

  // Overwrites the stream's bytes from `byte_offset` on with `source`. The range must lie within the stream.
  void unpack(std::int64_t byte_offset, ByteView source) const {
    if (source.empty()) return;
    if (!type->is_contiguous(count)) return unpack_noncontiguous(byte_offset, source);
    std::memcpy(offset_address(base, type->get_layout().offset + byte_offset), source.data(), source.size());
  }

  // Like unpack, for a buffer that will have left the cache when it is read: long blocks bypass the cache.
  void unpack_non_temporal(std::int64_t byte_offset, ByteView source) const;

 private:
  void pack_noncontiguous(std::int64_t byte_offset, MutableByteView destination) const;
  void unpack_noncontiguous(std::int64_t byte_offset, ByteView source) const;
};

// Copies the stream of `source` to the start of the stream of `destination`, up to the length of the shorter one.
// The buffers are identical or do not overlap.
void copy_typed_buffer(const TypedBuffer& source, const TypedBuffer& destination);

}  // namespace libra
