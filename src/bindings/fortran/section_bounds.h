// A call on a noncontiguous section works on a copy, so the library must not reach outside it.
#pragma once

#include <numeric>
#include <span>

#include "bindings/fortran/descriptors.h"

namespace libra::bindings::fortran {

bool is_block_accessed(std::span<const int> neighbors, int index);
// Returns the number of blocks up to the last whose neighbor is not MPI_PROC_NULL.
int count_spanned_blocks(std::span<const int> neighbors);

// Each check throws MPI_ERR_BUFFER. Negative counts are left to the C call.
class SectionBounds {
 public:
  SectionBounds(const NativeDescriptor& array, const char* parameter)
      : byte_count_(count_bytes(array)), parameter_(parameter) {}

  void check_bytes(__int128_t byte_count) const;
  // The elements start at `displacement` extents of `datatype` plus `byte_offset` bytes.
  void check_elements(__int128_t count, int datatype, std::int64_t displacement = 0,
                      std::int64_t byte_offset = 0) const;

  // `neighbors` has the rank of each block in a neighborhood collective, and is otherwise empty.
  template <typename Count, typename Displacement>
  void check_blocks(int block_count, std::span<const int> neighbors, const Count* counts,
                    const Displacement* displacements, const int* datatype) const {
    for (int index = 0; index < block_count; ++index) {
      if (is_block_accessed(neighbors, index)) check_elements(counts[index], *datatype, displacements[index]);
    }
  }

  template <typename Count, typename Offset>
  void check_typed_blocks(int block_count, std::span<const int> neighbors, const Count* counts, const Offset* offsets,
                          const int* datatypes) const {
    for (int index = 0; index < block_count; ++index) {
      if (is_block_accessed(neighbors, index)) check_elements(counts[index], datatypes[index], 0, offsets[index]);
    }
  }

 private:
  std::int64_t byte_count_;
  const char* parameter_;
};

template <typename Count>
__int128_t sum_counts(const Count* counts, int length) {
  return std::accumulate(counts, counts + length, __int128_t{0});
}

}  // namespace libra::bindings::fortran
