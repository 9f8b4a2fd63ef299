// The volume transports and diffusive conductances, both in m^3/s, of a C-grid with terrain-following layers.
//
// Invariant: the net transport into every cell is zero, up to rounding. The depth-uniform part is the curl of a
// streamfunction on column corners, and the offshore overturning is the curl of one on layer interfaces. Both are
// products of a horizontal pattern, a vertical profile and a function of time, so only 2D arrays are stored.
#pragma once

#include <functional>

#include "array.h"
#include "grid.h"

namespace coastal {

inline constexpr int kModeCount = 3;

// The constant properties of the column of cells at (x, y).
struct Column {
  std::array<double, kModeCount> streamfunction;  // Per layer, at the corner with the lowest x and y.
  double overturning;                             // Through the lower y face.
  std::array<double, 3> conductance;              // Per cell face: the lower x and y faces, and layer interfaces.
  double cell_volume;
};

// The factors of a column's streamfunctions at one time.
struct Forcing {
  std::array<double, kModeCount> mode_amplitudes;
  double overturning_amplitude;
};

// The faces of the columns at one y. The x faces have one more entry than there are columns.
struct FaceRow {
  Array half_transport;    // The part that is the same in every layer.
  Array half_overturning;  // To be multiplied by the vertical profile.
  const double* half_conductance = nullptr;
};

class Flow {
 public:
  // `create_column` takes global indices, up to and including the grid's cell counts.
  Flow(const Block& block, const std::function<Column(int x, int y)>& create_column);

  void set_forcing(const Forcing& forcing) { forcing_ = forcing; }

  // Fills `faces` for the local index `y`. For kY these are the lower faces, and `y` may equal the block's size.
  void compute_faces(Axis axis, int y, FaceRow& faces) const;
  const double* get_inverse_volumes(int y) const { return get_row(kInverseVolume, y); }

  // The overturning profile, from 0 down to -1, at the lower interface of the local layer `z`.
  double get_profile(int z) const;
  // An upper bound on the difference of the profile across a layer.
  double get_max_profile_difference() const { return 4.0 / block_.grid[kZ]; }

 private:
  // The rows that the table holds for each y.
  enum Property {
    kStreamfunction,
    kHalfConductance = kStreamfunction + kModeCount,
    kOverturning = kHalfConductance + 3,
    kInverseVolume,
    kPropertyCount,
  };

  std::int64_t get_row_offset(int property, int y) const {
    return (std::int64_t{y} * kPropertyCount + property) * row_stride_;
  }
  const double* get_row(int property, int y) const { return &table_[get_row_offset(property, y)]; }
  void compute_half_curl(const double* positive, const double* negative, Array& result) const;

  Block block_;
  std::int64_t row_stride_;  // At least one more than the block's size, and a multiple of a cache line.
  Array table_;
  Forcing forcing_{};
};

}  // namespace coastal
