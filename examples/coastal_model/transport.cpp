#include "transport.h"

#include <algorithm>
#include <cmath>

#include "vectorized.h"

namespace coastal {
namespace {

constexpr int kLineLength = 8;  // values per cache line

// Upwinding is a centred flux with a conductance of half the transport. Half of the physical conductance remains on
// top of it, so that the downstream cell always has a positive weight.
double limit_conductance(double half_transport, double half_conductance) {
  return half_conductance + std::max(half_conductance, std::abs(half_transport));
}

double compute_flux(double half_transport, double conductance, double lower, double upper) {
  return half_transport * (lower + upper) - conductance * (upper - lower);
}

// Runs independent iterations in vectors of one cache line, and prefetches one line of `upcoming` with each. Spread
// over the loop like this, the memory accesses overlap with the arithmetic.
template <typename Function>
void run_with_prefetch(int count, const double* upcoming, Function run_iteration) {
  int index = 0;
  for (; index + kLineLength <= count; index += kLineLength) {
    __builtin_prefetch(upcoming + index, 1);
#pragma GCC ivdep
#pragma GCC unroll 1
    for (int lane = 0; lane < kLineLength; ++lane) run_iteration(index + lane);
  }
  for (; index < count; ++index) run_iteration(index);
}

// The lower y or z faces of one row, and the cells on their two sides.
template <Axis kAxis>
struct RowFaces {
  double compute_face_flux(int x) const {
    double transport = profile_factor * half_overturning[x];
    if constexpr (kAxis == kY) transport += half_transport[x];
    return compute_flux(transport, limit_conductance(transport, half_conductance[x]), lower[x], upper[x]);
  }

  const double* half_transport;
  const double* half_overturning;
  const double* half_conductance;
  double profile_factor;
  const double* lower;
  const double* upper;
};

// Updates one field, row by row in memory order. A row's lower fluxes were computed before the rows below it changed.
class FieldSweep {
 public:
  FieldSweep(const Flow& flow, Tracers& tracers, int field)
      : flow_(flow), tracers_(tracers), field_(field), size_(tracers.block.size) {
    for (int z = 0; z <= size_[kZ]; ++z) profile_.push_back(flow.get_profile(z));
    flow_.compute_faces(kY, 0, faces_[kY]);
    for (int z = 0; z < size_[kZ]; ++z) store_fluxes(get_row_faces<kY>(0, z), y_fluxes_[z]);
  }

  void advance_plane(int y, double time_step_s) {
    for (const Axis axis : kAxes) flow_.compute_faces(axis, axis == kY ? y + 1 : y, faces_[axis]);
    std::transform(faces_[kX].half_transport.begin(), faces_[kX].half_transport.end(), faces_[kX].half_conductance,
                   x_conductances_.begin(), limit_conductance);
    store_fluxes(get_row_faces<kZ>(y, 0), z_fluxes_);
    for (int z = 0; z < size_[kZ]; ++z) {
      store_x_fluxes(y, z);
      update_row(y, z, time_step_s);
    }
  }

 private:
  // One of `y` and `z` may be just outside the block.
  const double* get_row_or_halo(int y, int z) const {
    const auto get_halo_row = [&](Axis axis, int index, std::int64_t row_index) {
      return &tracers_.halos[axis][index < 0 ? kLower : kUpper][row_index * size_[kX]];
    };
    if (y < 0 || y == size_[kY]) return get_halo_row(kY, y, std::int64_t{field_} * size_[kZ] + z);
    if (z < 0 || z == size_[kZ]) return get_halo_row(kZ, z, std::int64_t{field_} * size_[kY] + y);
    return tracers_.get_row(field_, y, z);
  }

  // Only the next plane comes from main memory. Returns a row's length of the values to prefetch during a row's update.
  const double* get_prefetch_values(int y, int z) const {
    constexpr int kPrefetchDistance = 256;
    const std::int64_t index = tracers_.get_row_index(field_, y + 1, z) * size_[kX] + kPrefetchDistance;
    return &tracers_.values[std::min<std::int64_t>(index, std::ssize(tracers_.values) - size_[kX])];
  }

  template <Axis kAxis>
  RowFaces<kAxis> get_row_faces(int y, int z) const {
    const FaceRow& faces = faces_[kAxis];
    const int global_z = tracers_.block.offset[kZ] + z;
    const bool is_closed = kAxis == kZ && (global_z == 0 || global_z == tracers_.block.grid[kZ]);
    return {faces.half_transport.data(),
            faces.half_overturning.data(),
            is_closed ? zeros_.data() : faces.half_conductance,
            kAxis == kY ? profile_[z + 1] - profile_[z] : profile_[z],
            kAxis == kY ? get_row_or_halo(y - 1, z) : get_row_or_halo(y, z - 1),
            get_row_or_halo(y, z)};
  }

  template <Axis kAxis>
  void store_fluxes(const RowFaces<kAxis> faces, Array& fluxes) const {
    for (int x = 0; x < size_[kX]; ++x) fluxes[x] = faces.compute_face_flux(x);
  }

  void store_x_fluxes(int y, int z) {
    const double* row = tracers_.get_row(field_, y, z);
    const std::int64_t row_index = tracers_.get_row_index(field_, y, z);
    const double* half_transport = faces_[kX].half_transport.data();
    const double* conductances = x_conductances_.data();
    double* fluxes = x_fluxes_.data();
    const auto set_flux = [&](int x, double lower, double upper) {
      fluxes[x] = compute_flux(half_transport[x], conductances[x], lower, upper);
    };
    const int count = size_[kX];
    set_flux(0, tracers_.halos[kX][kLower][row_index], row[0]);
    // The second loop starts at a cache line.
    for (int x = 1; x < std::min(kLineLength, count); ++x) set_flux(x, row[x - 1], row[x]);
#pragma GCC ivdep
    for (int x = kLineLength; x < count; ++x) set_flux(x, row[x - 1], row[x]);
    set_flux(count, row[count - 1], tracers_.halos[kX][kUpper][row_index]);
  }

  // Replaces the stored lower y and z fluxes with the row's upper ones.
  void update_row(int y, int z, double time_step_s) {
    double* row = tracers_.get_row(field_, y, z);
    const double* inverse_volumes = flow_.get_inverse_volumes(y);
    RowFaces<kY> y_faces = get_row_faces<kY>(y + 1, z);
    RowFaces<kZ> z_faces = get_row_faces<kZ>(y, z + 1);
    y_faces.lower = z_faces.lower = row;
    const double* x_fluxes = x_fluxes_.data();
    double* y_fluxes = y_fluxes_[z].data();
    double* z_fluxes = z_fluxes_.data();
    run_with_prefetch(size_[kX], get_prefetch_values(y, z), [&](int x) {
      const double y_flux = y_faces.compute_face_flux(x);
      const double z_flux = z_faces.compute_face_flux(x);
      const double inflow = (x_fluxes[x] - x_fluxes[x + 1]) + (y_fluxes[x] - y_flux) + (z_fluxes[x] - z_flux);
      row[x] += time_step_s * inverse_volumes[x] * inflow;
      y_fluxes[x] = y_flux;
      z_fluxes[x] = z_flux;
    });
  }

  const Flow& flow_;
  Tracers& tracers_;
  const int field_;
  const Triple size_;
  Array profile_;
  std::array<FaceRow, 3> faces_;
  const Array zeros_ = Array(size_[kX]);
  Array x_conductances_ = Array(size_[kX] + 1);  // Limited; the same in every layer.
  Array x_fluxes_ = Array(size_[kX] + 1);
  std::vector<Array> y_fluxes_ = std::vector<Array>(size_[kZ], Array(size_[kX]));
  Array z_fluxes_ = Array(size_[kX]);
};

}  // namespace

// The transports of a cell sum to zero, so its outflow coefficient is the sum of its faces' limited conductances.
COASTAL_VECTORIZED double compute_max_exchange_rate(const Flow& flow, const Block& block) {
  const double max_shear = flow.get_max_profile_difference();
  const auto bound_y_face = [&](const FaceRow& faces, int x) {
    const double half_transport = std::abs(faces.half_transport[x]) + max_shear * std::abs(faces.half_overturning[x]);
    return limit_conductance(half_transport, faces.half_conductance[x]);
  };
  std::array<FaceRow, 3> faces;
  FaceRow lower_y_faces;
  Array max_rates(block.size[kX]);
  flow.compute_faces(kY, 0, lower_y_faces);
  for (int y = 0; y < block.size[kY]; ++y) {
    for (const Axis axis : kAxes) flow.compute_faces(axis, axis == kY ? y + 1 : y, faces[axis]);
    const double* inverse_volumes = flow.get_inverse_volumes(y);
#pragma GCC ivdep
    for (int x = 0; x < block.size[kX]; ++x) {
      const double conductance = limit_conductance(faces[kX].half_transport[x], faces[kX].half_conductance[x]) +
                                 limit_conductance(faces[kX].half_transport[x + 1], faces[kX].half_conductance[x + 1]) +
                                 bound_y_face(lower_y_faces, x) + bound_y_face(faces[kY], x) +
                                 2 * limit_conductance(faces[kZ].half_overturning[x], faces[kZ].half_conductance[x]);
      max_rates[x] = std::max(double{max_rates[x]}, conductance * inverse_volumes[x]);
    }
    std::swap(lower_y_faces, faces[kY]);
  }
  return *std::max_element(max_rates.begin(), max_rates.end());
}

COASTAL_VECTORIZED void advance_tracers(const Flow& flow, double time_step_s, Tracers& tracers) {
  for (int field = 0; field < tracers.field_count; ++field) {
    FieldSweep sweep(flow, tracers, field);
    for (int y = 0; y < tracers.block.size[kY]; ++y) sweep.advance_plane(y, time_step_s);
  }
}

}  // namespace coastal
