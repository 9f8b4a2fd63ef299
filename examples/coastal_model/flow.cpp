#include "flow.h"

#include "vectorized.h"

namespace coastal {

Flow::Flow(const Block& block, const std::function<Column(int x, int y)>& create_column)
    : block_(block), row_stride_(block.size[kX] / 8 * 8 + 8), table_(get_row_offset(0, block.size[kY] + 1)) {
  for (int y = 0; y <= block.size[kY]; ++y) {
    for (int x = 0; x <= block.size[kX]; ++x) {
      const Column column = create_column(block.offset[kX] + x, block.offset[kY] + y);
      const auto set_value = [&](int property, double value) { table_[get_row_offset(property, y) + x] = value; };
      for (int mode = 0; mode < kModeCount; ++mode) set_value(kStreamfunction + mode, column.streamfunction[mode]);
      for (const int axis : kAxes) set_value(kHalfConductance + axis, column.conductance[axis] / 2);
      set_value(kOverturning, column.overturning);
      set_value(kInverseVolume, 1 / column.cell_volume);
    }
  }
}

// `positive` and `negative` point to the first mode of the streamfunction at the two ends of the first face.
void Flow::compute_half_curl(const double* positive, const double* negative, Array& result) const {
  const std::array amplitudes = forcing_.mode_amplitudes;
#pragma GCC ivdep
  for (std::size_t x = 0; x < result.size(); ++x) {
    double sum = 0;
    for (int mode = 0; mode < kModeCount; ++mode) {
      sum += amplitudes[mode] / 2 * (positive[mode * row_stride_ + x] - negative[mode * row_stride_ + x]);
    }
    result[x] = sum;
  }
}

COASTAL_VECTORIZED void Flow::compute_faces(Axis axis, int y, FaceRow& faces) const {
  const int column_count = block_.size[kX];
  faces.half_conductance = get_row(kHalfConductance + int{axis}, y);
  const double* corners = get_row(kStreamfunction, y);
  if (axis != kZ) faces.half_transport.resize(axis == kX ? column_count + 1 : column_count);
  if (axis == kX) return compute_half_curl(get_row(kStreamfunction, y + 1), corners, faces.half_transport);
  if (axis == kY) compute_half_curl(corners, corners + 1, faces.half_transport);

  // What the overturning carries into a column through its y faces leaves through its layer interfaces.
  faces.half_overturning.resize(column_count);
  const double* lower = get_row(kOverturning, y);
  const double* upper = axis == kZ ? get_row(kOverturning, y + 1) : nullptr;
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
