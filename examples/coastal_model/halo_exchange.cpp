#include "halo_exchange.h"

namespace coastal {
namespace {

// With the extents, Libra can give each node the tile with the fewest off-node bytes. Other libraries ignore the key.
void declare_grid_extents(const Triple& grid) {
  MPI_Info info = MPI_INFO_NULL;
  MPI_Info_create(&info);
  MPI_Info_set(info, "libra_grid_extents", format_triple(grid).c_str());
  MPI_Comm_set_info(MPI_COMM_WORLD, info);
  MPI_Info_free(&info);
}

// Both neighbours along an axis can be the same rank, so the tag names the halo that a message fills.
int get_tag(Axis axis, Side halo_side) { return 2 * axis + halo_side; }

}  // namespace

CartesianCommunicator::CartesianCommunicator(const Triple& grid, const Triple& dims) {
  declare_grid_extents(grid);
  const Triple is_periodic = {1, 0, 0};
  MPI_Cart_create(MPI_COMM_WORLD, 3, dims.data(), is_periodic.data(), /*reorder=*/1, &handle_);
  int rank = 0;
  Triple coordinates{};
  MPI_Comm_rank(handle_, &rank);
  MPI_Cart_coords(handle_, rank, 3, coordinates.data());
  block_ = create_block(grid, dims, coordinates);
}

CartesianCommunicator::~CartesianCommunicator() { MPI_Comm_free(&handle_); }

HaloExchange::HaloExchange(MPI_Comm communicator, Tracers& tracers) : communicator_(communicator), tracers_(tracers) {
  for (const Axis axis : kAxes) {
    MPI_Cart_shift(communicator, axis, 1, &neighbours_[axis][kLower], &neighbours_[axis][kUpper]);
    const std::int64_t run_length = tracers.get_stride(axis);
    const std::int64_t run_count = std::ssize(tracers.halos[axis][kLower]) / run_length;
    const MPI_Aint run_distance_bytes = run_length * tracers.block.size[axis] * MPI_Aint{sizeof(double)};
    MPI_Type_create_hvector(static_cast<int>(run_count), static_cast<int>(run_length), run_distance_bytes, MPI_DOUBLE,
                            &face_types_[axis]);
    MPI_Type_commit(&face_types_[axis]);
  }
}

HaloExchange::~HaloExchange() {
  for (MPI_Datatype& type : face_types_) MPI_Type_free(&type);
}

void HaloExchange::start_transfers() {
  for (const Axis axis : kAxes) {
    for (const Side side : {kLower, kUpper}) {
      Array& halo = tracers_.halos[axis][side];
      MPI_Irecv(halo.data(), static_cast<int>(halo.size()), MPI_DOUBLE, neighbours_[axis][side], get_tag(axis, side),
                communicator_, &requests_.emplace_back());
    }
  }
  for (const Axis axis : kAxes) {
    const double* first_layer = tracers_.values.data();
    const double* last_layer = first_layer + (tracers_.block.size[axis] - 1) * tracers_.get_stride(axis);
    MPI_Isend(first_layer, 1, face_types_[axis], neighbours_[axis][kLower], get_tag(axis, kUpper), communicator_,
              &requests_.emplace_back());
    MPI_Isend(last_layer, 1, face_types_[axis], neighbours_[axis][kUpper], get_tag(axis, kLower), communicator_,
              &requests_.emplace_back());
  }
}

void HaloExchange::wait_for_transfers() {
  MPI_Waitall(static_cast<int>(requests_.size()), requests_.data(), MPI_STATUSES_IGNORE);
  requests_.clear();
}

}  // namespace coastal
