// A call on a noncontiguous section works on a copy, so the library must not reach outside it.
#pragma once

#include <numeric>

#include "bindings/fortran/descriptors.h"

namespace libra::bindings::fortran {

// Each check throws MPI_ERR_BUFFER. Negative counts are left to the C call.
class SectionBounds {
 public:
  SectionBounds(const NativeDescriptor& array, const char* parameter)
      : byte_count_(count_bytes(array)), parameter_(parameter) {}

  void check_bytes(__int128_t byte_count) const;
  // The elements start at `displacement` extents of `datatype` plus `byte_offset` bytes.
  void check_elements(__int128_t count, int datatype, std::int64_t displacement = 0,
                      std::int64_t byte_offset = 0) const;

  template <typename Count, typename Displacement>
  void check_blocks(int block_count, const Count* counts, const Displacement* displacements,
                    const int* datatype) const {
    for (int index = 0; index < block_count; ++index) check_elements(counts[index], *datatype, displacements[index]);
  }

  template <typename Count, typename Offset>
  void check_typed_blocks(int block_count, const Count* counts, const Offset* offsets, const int* datatypes) const {
    for (int index = 0; index < block_count; ++index)
      check_elements(counts[index], datatypes[index], 0, offsets[index]);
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
