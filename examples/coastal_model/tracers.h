#pragma once

#include "array.h"
#include "grid.h"

namespace coastal {

enum Side { kLower, kUpper };

// The concentrations of one block, in the order (field, y, z, x) with x contiguous. A halo holds the neighbour's
// adjacent layer in the same order, without its own axis; it is zero at a closed boundary. Halos are separate arrays,
// so that messages need no unpacking and a checkpoint has no halo cells.
struct Tracers {
  Tracers(const Block& block, int field_count)
      : block(block), field_count(field_count), values(compute_product(block.size) * field_count) {
    for (const Axis axis : kAxes) {
      for (Array& halo : halos[axis]) halo.resize(values.size() / block.size[axis]);
    }
  }

  // A row is a line of cells along x.
  std::int64_t get_row_index(int field, int y, int z) const {
    return (std::int64_t{field} * block.size[kY] + y) * block.size[kZ] + z;
  }
  double* get_row(int field, int y, int z) { return &values[get_row_index(field, y, z) * block.size[kX]]; }
  const double* get_row(int field, int y, int z) const { return &values[get_row_index(field, y, z) * block.size[kX]]; }

  // The distance in `values` between neighbours along `axis`.
  std::int64_t get_stride(Axis axis) const {
    return axis == kX ? 1 : std::int64_t{block.size[kX]} * (axis == kY ? block.size[kZ] : 1);
  }

  Block block;
  int field_count;
  Array values;
  std::array<std::array<Array, 2>, 3> halos;  // By axis and side.
};

}  // namespace coastal
