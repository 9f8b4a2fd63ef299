// The datatype constructors. Each records its arguments for MPI_Type_get_contents, where those of a large-count form
// are large counts.
#pragma once

#include "datatype/constructors.h"
#include "datatype/fortran_types.h"

namespace libra::bindings {

using TypeRef = Ref<const Datatype>;

TypeRef define_contiguous(std::int64_t count, const Datatype& type, bool is_large);
TypeRef define_vector(std::int64_t count, std::int64_t block_length, std::int64_t stride, const Datatype& type,
                      bool is_large);
TypeRef define_hvector(std::int64_t count, std::int64_t block_length, std::int64_t stride_bytes, const Datatype& type,
                       bool is_large);
TypeRef define_indexed(CountSpan block_lengths, CountSpan displacements, const Datatype& type, bool is_large);
TypeRef define_hindexed(CountSpan block_lengths, CountSpan offsets, const Datatype& type, bool is_large);
TypeRef define_indexed_block(std::int64_t block_length, CountSpan displacements, const Datatype& type, bool is_large);
TypeRef define_hindexed_block(std::int64_t block_length, CountSpan offsets, const Datatype& type, bool is_large);
TypeRef define_struct(CountSpan block_lengths, CountSpan offsets, std::span<const TypeRef> types, bool is_large);
TypeRef define_subarray(CountSpan sizes, CountSpan subsizes, CountSpan starts, int order, const Datatype& type,
                        bool is_large);
TypeRef define_darray(int rank_count, int rank, CountSpan global_sizes, std::span<const int> distributions,
                      std::span<const int> arguments, std::span<const int> process_counts, int order,
                      const Datatype& type, bool is_large);
TypeRef define_resized(const Datatype& type, std::int64_t lower_bound, std::int64_t extent, bool is_large);
TypeRef define_duplicate(const Datatype& type);

inline TypeRef select_f90_integer(int range) { return &get_f90_integer_type(range); }
inline TypeRef select_f90_real(int precision, int range) { return &get_f90_real_type(precision, range); }
inline TypeRef select_f90_complex(int precision, int range) { return &get_f90_complex_type(precision, range); }
inline TypeRef select_type_by_size(int type_class, int size) {
  return &match_type_size(static_cast<FortranTypeClass>(type_class), size);
}
// Returns null if no predefined pair has these members.
TypeRef select_pair_type(const Datatype& value_type, const Datatype& index_type);

}  // namespace libra::bindings
