// Runs the model's numerics on one block that covers the grid.
#pragma once

#include "coastal_model/transport.h"

namespace coastal {

inline Block create_whole_block(const Triple& grid) { return create_block(grid, {1, 1, 1}, {0, 0, 0}); }

inline void advance_periodic_block(const Flow& flow, double time_step_s, Tracers& tracers) {
  const int column_count = tracers.block.size[kX];
  for (std::size_t row_index = 0; row_index < tracers.halos[kX][kLower].size(); ++row_index) {
    tracers.halos[kX][kLower][row_index] = tracers.values[(row_index + 1) * column_count - 1];
    tracers.halos[kX][kUpper][row_index] = tracers.values[row_index * column_count];
  }
  advance_tracers(flow, time_step_s, tracers);
}

}  // namespace coastal
