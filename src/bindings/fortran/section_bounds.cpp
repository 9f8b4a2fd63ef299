#include "bindings/fortran/section_bounds.h"

#include "bindings/entry_point.h"
#include "bindings/fortran/handles.h"

namespace libra::bindings::fortran {

bool is_block_accessed(std::span<const int> neighbors, int index) {
  return neighbors.empty() || neighbors[index] != MPI_PROC_NULL;
}

int count_spanned_blocks(std::span<const int> neighbors) {
  auto count = static_cast<int>(neighbors.size());
  while (count > 0 && !is_block_accessed(neighbors, count - 1)) --count;
  return count;
}

void SectionBounds::check_bytes(__int128_t byte_count) const {
  if (byte_count <= byte_count_) return;
  throw_error(ErrorClass::kBuffer, "the call reaches outside {}, an array section of {} bytes", parameter_,
              byte_count_);
}

void SectionBounds::check_elements(__int128_t count, int datatype, std::int64_t displacement,
                                   std::int64_t byte_offset) const {
  if (count <= 0) return;
  const auto clamped_count = static_cast<std::int64_t>(std::min<__int128_t>(count, INT64_MAX));
  const CallGuard call_guard;
  const Datatype& type = read_datatype(to_handle<MPI_Datatype>(datatype), "datatype");
  const __int128_t first_offset =
      __int128_t{displacement} * type.get_extent() + byte_offset + type.get_true_lower_bound();
  const __int128_t distance = __int128_t{clamped_count - 1} * type.get_extent();
  const __int128_t begin = first_offset + std::min<__int128_t>(distance, 0);
  const __int128_t end = first_offset + std::max<__int128_t>(distance, 0) + type.get_true_extent();
  if (type.get_size() > 0 && (begin < 0 || end > byte_count_)) {
    throw_error(ErrorClass::kBuffer, "count = {} reaches outside {}, an array section of {} bytes", clamped_count,
                parameter_, byte_count_);
  }
}

}  // namespace libra::bindings::fortran
