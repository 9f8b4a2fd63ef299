#pragma once

#include <cstddef>
#include <cstdint>

#include "datatype/typed_buffer.h"

// The standard's portable data representation: big-endian, with IEEE 754 reals and a fixed size for each type.
namespace libra {

// Throws kCount on overflow.
std::int64_t get_external32_size(const Datatype& type, std::int64_t count);

// `external` has get_external32_size bytes. Packing throws kValueTooLarge for a value that does not fit the external
// size of its type, such as an MPI_LONG above 32 bits.
void pack_external32(const TypedBuffer& buffer, std::byte* external);
// It stops after `max_byte_count` bytes of the buffer's stream, which end with a basic element.
void unpack_external32(const std::byte* external, const TypedBuffer& buffer, std::int64_t max_byte_count = INT64_MAX);

}  // namespace libra
