#include "diagnostics.h"

#include <bit>

namespace coastal {
namespace {

// The SplitMix64 finalizer, a bijection.
std::uint64_t mix_bits(std::uint64_t bits) {
  bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 31);
}

template <typename Sum, typename Function>
Sum sum_over_rows(const Tracers& tracers, Function compute_row_sum) {
  Sum sum = 0;
  for (int field = 0; field < tracers.field_count; ++field) {
    for (int y = 0; y < tracers.block.size[kY]; ++y) {
      for (int z = 0; z < tracers.block.size[kZ]; ++z) sum += compute_row_sum(field, y, z);
    }
  }
  return sum;
}

}  // namespace

std::uint64_t compute_checksum(const Tracers& tracers) {
  const Block& block = tracers.block;
  return sum_over_rows<std::uint64_t>(tracers, [&](int field, int y, int z) {
    const std::uint64_t plane_index = std::int64_t{field} * block.grid[kY] + block.offset[kY] + y;
    const std::uint64_t row_index = plane_index * block.grid[kZ] + block.offset[kZ] + z;
    const std::uint64_t first_index = row_index * block.grid[kX] + block.offset[kX];
    const double* row = tracers.get_row(field, y, z);
    std::uint64_t sum = 0;
    for (int x = 0; x < block.size[kX]; ++x) {
      sum += mix_bits(mix_bits(first_index + x) ^ std::bit_cast<std::uint64_t>(row[x]));
    }
    return sum;
  });
}

double compute_inventory(const Flow& flow, const Tracers& tracers) {
  return sum_over_rows<double>(tracers, [&](int field, int y, int z) {
    const double* row = tracers.get_row(field, y, z);
    const double* inverse_volumes = flow.get_inverse_volumes(y);
    double sum = 0;
    for (int x = 0; x < tracers.block.size[kX]; ++x) sum += row[x] / inverse_volumes[x];
    return sum;
  });
}

}  // namespace coastal
