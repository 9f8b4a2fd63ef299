#pragma once

#include <cstdint>
#include <span>

#include "datatype/type_map_builder.h"

// The constructors of derived datatypes. Strides and displacements are in bytes. Each throws for an invalid argument,
// which it names as the MPI standard does, and returns an uncommitted type without contents. All spans of one call
// have the same length.
namespace libra {

Ref<Datatype> create_contiguous_type(std::int64_t count, const Datatype& type);
Ref<Datatype> create_vector_type(std::int64_t count, std::int64_t block_length, std::int64_t stride_bytes,
                                 const Datatype& type);
Ref<Datatype> create_indexed_type(CountSpan block_lengths, CountSpan displacements, const Datatype& type);
Ref<Datatype> create_indexed_block_type(std::int64_t block_length, CountSpan displacements, const Datatype& type);
Ref<Datatype> create_struct_type(CountSpan block_lengths, CountSpan displacements,
                                 std::span<const Ref<const Datatype>> types);
Ref<Datatype> create_resized_type(const Datatype& type, std::int64_t lower_bound, std::int64_t extent);

// The result is committed if `type` is.
Ref<Datatype> duplicate_type(const Datatype& type);

}  // namespace libra
