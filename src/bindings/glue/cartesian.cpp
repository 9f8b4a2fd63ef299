#include "bindings/glue/cartesian.h"

#include "bindings/arguments.h"
#include "bindings/glue/communicator.h"
#include "bindings/glue/topology.h"
#include "communicator/cartesian_topology.h"
#include "construction/cartesian_construction.h"
#include "p2p/engine.h"

namespace libra::bindings {
namespace {

const CartesianGrid& get_grid(const Communicator& communicator) {
  return require_topology<CartesianTopology>(communicator).get_grid();
}

CartesianGrid read_grid(Communicator& parent, std::span<const int> sizes, std::span<const int> periods) {
  std::vector<CartesianGrid::Dimension> dimensions(sizes.size());
  for (std::size_t axis = 0; axis < sizes.size(); ++axis) dimensions[axis] = {sizes[axis], periods[axis] != 0};
  return {std::move(dimensions), require_intracommunicator(parent).get_size()};
}

}  // namespace

Ref<Communicator> create_cartesian_communicator(Communicator& parent, std::span<const int> sizes,
                                                std::span<const int> periods, bool reorder) {
  return create_cartesian(parent, read_grid(parent, sizes, periods), reorder);
}

Ref<Communicator> split_cartesian_communicator(Communicator& parent, std::span<const int> kept_dimensions) {
  return create_cartesian_subgrid(parent, get_grid(parent), {kept_dimensions.begin(), kept_dimensions.end()});
}

int map_cartesian_rank(Communicator& parent, std::span<const int> sizes, std::span<const int> periods) {
  return map_cartesian_group(parent, read_grid(parent, sizes, periods))->find_rank(parent.get_engine().get_rank());
}

int count_dimensions(const Communicator& communicator) { return get_grid(communicator).get_dimension_count(); }

void describe_cartesian_grid(const Communicator& communicator, std::span<int> sizes, std::span<int> periods,
                             std::span<int> coordinates) {
  get_cartesian_coordinates(communicator, communicator.get_rank(), coordinates);
  const CartesianGrid& grid = get_grid(communicator);
  for (int axis = 0; axis < grid.get_dimension_count(); ++axis) {
    sizes[axis] = grid.get_dimension(axis).size;
    periods[axis] = grid.get_dimension(axis).is_periodic ? 1 : 0;
  }
}

int get_cartesian_rank(const Communicator& communicator, std::span<const int> coordinates) {
  return get_grid(communicator).get_rank(coordinates);
}

void get_cartesian_coordinates(const Communicator& communicator, int rank, std::span<int> coordinates) {
  const CartesianGrid& grid = get_grid(communicator);
  if (!is_peer_rank(rank, communicator)) throw_invalid_rank(ErrorClass::kRank, "rank", rank, communicator);
  if (std::ssize(coordinates) < grid.get_dimension_count()) {
    throw_error(ErrorClass::kArgument, "maxdims={} is below the grid's {} dimensions", coordinates.size(),
                grid.get_dimension_count());
  }
  for (int axis = 0; axis < grid.get_dimension_count(); ++axis) coordinates[axis] = grid.get_coordinate(rank, axis);
}

std::pair<int, int> shift_cartesian_rank(const Communicator& communicator, int direction, int displacement) {
  const CartesianGrid& grid = get_grid(communicator);
  if (direction < 0 || direction >= grid.get_dimension_count()) {
    throw_error(ErrorClass::kArgument, "direction={} is not an axis of a grid with {} dimensions", direction,
                grid.get_dimension_count());
  }
  return {grid.shift_rank(communicator.get_rank(), direction, -std::int64_t{displacement}),
          grid.shift_rank(communicator.get_rank(), direction, displacement)};
}

}  // namespace libra::bindings
