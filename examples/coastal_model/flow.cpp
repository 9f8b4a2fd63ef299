#include "flow.h"

#include <algorithm>

#include "vectorized.h"

namespace coastal {

Flow::Flow(const Block& block, const std::function<Column(int x, int y)>& create_column)
    : block_(block), row_stride_(block.size[kX] / 8 * 8 + 8) {
  for (int y = 0; y <= block.size[kY]; ++y) {
    for (int x = 0; x < row_stride_; ++x) {
      const Column column = create_column(block.offset[kX] + std::min(x, block.size[kX]), block.offset[kY] + y);
      for (int mode = 0; mode < kModeCount; ++mode) streamfunction_[mode].push_back(column.streamfunction[mode]);
      for (const Axis axis : kAxes) half_conductance_[axis].push_back(column.conductance[axis] / 2);
      overturning_.push_back(column.overturning);
      inverse_volume_.push_back(1 / column.cell_volume);
    }
  }
}

// The offsets locate the two ends of a face, relative to the corner of its column.
void Flow::compute_half_curl(int y, std::int64_t positive_offset, std::int64_t negative_offset, Array& result) const {
  std::fill(result.begin(), result.end(), 0.0);
  for (int mode = 0; mode < kModeCount; ++mode) {
    const double* positive = get_row(streamfunction_[mode], y) + positive_offset;
    const double* negative = get_row(streamfunction_[mode], y) + negative_offset;
    const double factor = forcing_.mode_amplitudes[mode] / 2;
    for (std::size_t x = 0; x < result.size(); ++x) result[x] += factor * (positive[x] - negative[x]);
  }
}

COASTAL_VECTORIZED void Flow::compute_faces(Axis axis, int y, FaceRow& faces) const {
  const int column_count = block_.size[kX];
  faces.half_conductance = get_row(half_conductance_[axis], y);
  if (axis != kZ) faces.half_transport.resize(axis == kX ? column_count + 1 : column_count);
  if (axis == kX) return compute_half_curl(y, row_stride_, 0, faces.half_transport);
  if (axis == kY) compute_half_curl(y, 0, 1, faces.half_transport);

  // What the overturning carries into a column through its y faces leaves through its layer interfaces.
  faces.half_overturning.resize(column_count);
  const double* lower = get_row(overturning_, y);
  const double* upper = lower + row_stride_;
  const double factor = forcing_.overturning_amplitude / 2;
  for (int x = 0; x < column_count; ++x) {
    faces.half_overturning[x] = factor * (axis == kY ? lower[x] : lower[x] - upper[x]);
  }
}

double Flow::get_profile(int z) const {
  const double height = static_cast<double>(block_.offset[kZ] + z) / block_.grid[kZ];
  return 4 * height * (height - 1);
}

}  // namespace coastal
