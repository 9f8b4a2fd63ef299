#include "construction/cartesian_construction.h"

#include <utility>

#include "base/codec.h"
#include "base/floating_point_scope.h"
#include "communicator/cartesian_mapping.h"
#include "communicator/cartesian_topology.h"
#include "communicator/mapping_placement.h"
#include "construction/agreement.h"
#include "p2p/engine.h"

namespace libra {
namespace {

// Returns the new context, or throws on every rank unless all passed the same `grid` and `further_arguments`.
ContextId agree_on_grid(Communicator& parent, const CartesianGrid& grid, ByteView further_arguments,
                        std::string_view mismatch_description) {
  Bytes arguments(further_arguments.begin(), further_arguments.end());
  for (int axis = 0; axis < grid.get_dimension_count(); ++axis) {
    codec::write_value(arguments, std::pair(grid.get_dimension(axis).size, grid.get_dimension(axis).is_periodic));
  }
  return agree_on_context(parent, compute_equality_term(arguments, parent.get_rank(), parent.get_size()),
                          mismatch_description);
}

Ref<Communicator> create_with_grid(Engine& engine, ContextId context, const Ref<const Group>& group,
                                   const CartesianGrid& grid) {
  if (!group->contains(engine.get_rank())) return {};
  auto communicator = make_ref<Communicator>(engine, context, group);
  communicator->set_topology(make_ref<CartesianTopology>(grid, communicator->get_rank()));
  return communicator;
}

// Lists in row-major order the ranks that differ from `rank` only along the kept axes.
std::vector<int> list_subgrid_ranks(const CartesianGrid& grid, const std::vector<bool>& is_kept, int rank) {
  std::vector<int> ranks{rank};
  for (int axis = 0; axis < grid.get_dimension_count(); ++axis) {
    if (!is_kept[axis]) continue;
    const int own_coordinate = grid.get_coordinate(rank, axis);
    for (const int outer_rank : std::exchange(ranks, {})) {
      for (int coordinate = 0; coordinate < grid.get_dimension(axis).size; ++coordinate) {
        ranks.push_back(outer_rank + (coordinate - own_coordinate) * grid.get_stride(axis));
      }
    }
  }
  return ranks;
}

}  // namespace

Ref<Communicator> create_cartesian(Communicator& parent, const CartesianGrid& grid, bool reorder) {
  const Ref<const Group> group =
      reorder ? map_cartesian_group(parent, grid) : include_first_ranks(parent.get_group(), grid.get_size());
  const ContextId context = agree_on_grid(parent, grid, std::as_bytes(group->get_ranges()),
                                          "the ranks differ in dims, periods, reorder or libra_grid_extents");
  return create_with_grid(parent.get_engine(), context, group, grid);
}

Ref<const Group> map_cartesian_group(const Communicator& parent, const CartesianGrid& grid) {
  const FloatingPointScope scope;  // Every rank computes the mapping, whatever its rounding mode.
  const Placement& placement = get_mapping_placement(parent.get_engine());
  std::vector<int> nodes(grid.get_size());
  for (int rank = 0; rank < grid.get_size(); ++rank) {
    nodes[rank] = placement.get_node_index(parent.get_group().get_world_rank(rank));
  }
  const std::vector<std::int64_t> extents = parse_grid_extents(parent.get_hints());
  const auto face_weights = extents.empty() ? assume_face_weights(grid, nodes) : compute_face_weights(grid, extents);
  return include_ranks(parent.get_group(), map_grid_to_parent_ranks(grid, face_weights, nodes));
}

Ref<Communicator> create_cartesian_subgrid(Communicator& parent, const CartesianGrid& grid,
                                           const std::vector<bool>& is_kept) {
  std::vector<CartesianGrid::Dimension> dimensions;
  for (int axis = 0; axis < grid.get_dimension_count(); ++axis) {
    if (is_kept[axis]) dimensions.push_back(grid.get_dimension(axis));
  }
  const Bytes flags = encode(std::vector<std::uint8_t>(is_kept.begin(), is_kept.end()));
  const ContextId context = agree_on_grid(parent, grid, flags, "the ranks differ in remain_dims");
  const Ref<const Group> group =
      include_ranks(parent.get_group(), list_subgrid_ranks(grid, is_kept, parent.get_rank()));
  return create_with_grid(parent.get_engine(), context, group, CartesianGrid(std::move(dimensions), grid.get_size()));
}

}  // namespace libra
