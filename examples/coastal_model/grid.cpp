#include "grid.h"

#include <algorithm>

namespace coastal {
namespace {

std::int64_t count_halo_cells(const Triple& grid, const Triple& dims) {
  std::int64_t cell_count = 0;
  for (const Axis axis : kAxes) {
    const int cut_count = axis == kX && dims[axis] > 1 ? dims[axis] : dims[axis] - 1;
    cell_count += compute_product(grid) / grid[axis] * cut_count;
  }
  return cell_count;
}

}  // namespace

std::string format_triple(const Triple& counts) {
  return std::to_string(counts[kX]) + "x" + std::to_string(counts[kY]) + "x" + std::to_string(counts[kZ]);
}

Block create_block(const Triple& grid, const Triple& dims, const Triple& coordinates) {
  Block block{grid, {}, {}};
  for (const Axis axis : kAxes) {
    const auto get_offset = [&](std::int64_t index) { return static_cast<int>(index * grid[axis] / dims[axis]); };
    block.offset[axis] = get_offset(coordinates[axis]);
    block.size[axis] = get_offset(coordinates[axis] + 1) - block.offset[axis];
  }
  return block;
}

std::optional<Triple> choose_dims(const Triple& grid, int rank_count) {
  std::optional<Triple> best;
  for (int x_count = 1; x_count <= std::min(grid[kX], rank_count); ++x_count) {
    for (int y_count = 1; y_count <= std::min(grid[kY], rank_count / x_count); ++y_count) {
      const Triple dims = {x_count, y_count, rank_count / x_count / y_count};
      if (compute_product(dims) != rank_count || dims[kZ] > grid[kZ]) continue;
      if (!best || count_halo_cells(grid, dims) < count_halo_cells(grid, *best)) best = dims;
    }
  }
  return best;
}

}  // namespace coastal
