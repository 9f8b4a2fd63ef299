#include <array>

#include "mpi/communicator/fixture.h"

namespace libra::test {
namespace {

using Pair = std::array<int, 2>;

class CartesianTest : public CommunicatorTest {
 protected:
  CartesianTest() { MPI_Dims_create(get_size(), 2, sizes.data()); }

  MPI_Comm create_grid(int reorder, MPI_Comm parent = MPI_COMM_WORLD) {
    MPI_Comm& grid = add_communicator();
    MPI_Cart_create(parent, 2, sizes.data(), periods.data(), reorder, &grid);
    return grid;
  }

  MPI_Comm create_parent(const char* extents) {
    MPI_Comm parent = duplicate_communicator();
    MPI_Comm_set_info(parent, create_info({{"libra_grid_extents", extents}}));
    return parent;
  }

  Pair sizes{0, 0};
  Pair periods{1, 0};
};

// Counts the faces across `axis` that lie between two nodes.
int count_cut_faces(MPI_Comm grid, int axis) {
  const std::vector<int> nodes = gather_values(grid, get_node_index());
  int source = 0;
  int destination = 0;
  MPI_Cart_shift(grid, axis, 1, &source, &destination);
  int count = destination != MPI_PROC_NULL && nodes[destination] != get_node_index() ? 1 : 0;
  MPI_Allreduce(MPI_IN_PLACE, &count, 1, MPI_INT, MPI_SUM, grid);
  return count;
}

TEST_F(CartesianTest, DuplicateDescribesTheSameRowMajorGrid) {
  MPI_Comm grid = duplicate_communicator(create_grid(0));
  expect_members(grid, list_all_world_ranks());
  int value = 0;
  MPI_Topo_test(grid, &value);
  EXPECT_EQ(value, MPI_CART);
  std::array<Pair, 3> description{};
  MPI_Cart_get(grid, 2, description[0].data(), description[1].data(), description[2].data());
  const Pair coordinates{get_rank() / sizes[1], get_rank() % sizes[1]};
  EXPECT_THAT(description, testing::ElementsAre(sizes, periods, coordinates));
  MPI_Cart_rank(grid, Pair{coordinates[0] - 3 * sizes[0], coordinates[1]}.data(), &value);
  EXPECT_EQ(value, get_rank());
}

TEST_F(CartesianTest, ShiftWrapsOnlyPeriodicAxes) {
  MPI_Comm grid = create_grid(1);
  const int rank = get_rank(grid);
  Pair ranks{};
  MPI_Cart_shift(grid, 0, 1, &ranks[0], &ranks[1]);
  EXPECT_EQ(ranks, (Pair{(rank + get_size() - sizes[1]) % get_size(), (rank + sizes[1]) % get_size()}));
  MPI_Cart_shift(grid, 1, -1, &ranks[0], &ranks[1]);
  EXPECT_EQ(ranks[0], (rank + 1) % sizes[1] == 0 ? MPI_PROC_NULL : rank + 1);
  EXPECT_EQ(ranks[1], rank % sizes[1] == 0 ? MPI_PROC_NULL : rank - 1);
}

TEST_F(CartesianTest, ReorderKeepsTheLargestFacesOnTheNode) {
  if (gather_values(MPI_COMM_WORLD, get_node_index()).back() != 2 || get_size() != 12)
    GTEST_SKIP() << "needs 3 nodes of 4 ranks";
  periods = {0, 0};
  sizes = {4, 3};
  EXPECT_EQ(count_cut_faces(create_grid(1, create_parent("40x30000")), 0), 0);
  sizes = {3, 4};
  EXPECT_EQ(count_cut_faces(create_grid(1, create_parent("30000x40x200")), 1), 0);
  sizes = {2, 6};
  MPI_Comm grid = create_grid(1);
  EXPECT_EQ(count_cut_faces(grid, 0) + count_cut_faces(grid, 1), 4);
}

TEST_F(CartesianTest, MapPredictsTheReorderedRank) {
  MPI_Comm parent = create_parent("40x30000");
  int rank = -1;
  MPI_Cart_map(parent, 2, sizes.data(), periods.data(), &rank);
  EXPECT_EQ(rank, get_rank(create_grid(1, parent)));
}

TEST_F(CartesianTest, SmallerGridHasTheFirstRanks) {
  sizes = {1, (get_size() + 1) / 2};
  expect_members_or_null(create_grid(0), select_world_ranks([&](int rank) { return rank < sizes[1]; }));
  EXPECT_EQ(create_grid(1) != MPI_COMM_NULL, get_rank() < sizes[1]);
}

TEST_F(CartesianTest, SubgridsFollowTheReorderedRanks) {
  MPI_Comm grid = create_grid(1, create_parent("40x30000"));
  const Ranks world_ranks = gather_values(grid, get_rank());
  const int own_rank = get_rank(grid);
  for (const Pair& is_kept : {Pair{0, 0}, Pair{0, 1}, Pair{1, 0}, Pair{1, 1}}) {
    Ranks expected_ranks;
    for (int rank = 0; rank < get_size(); ++rank) {
      const bool is_row_included = is_kept[0] != 0 || rank / sizes[1] == own_rank / sizes[1];
      const bool is_column_included = is_kept[1] != 0 || rank % sizes[1] == own_rank % sizes[1];
      if (is_row_included && is_column_included) expected_ranks.push_back(world_ranks[rank]);
    }
    MPI_Comm& subgrid = add_communicator();
    MPI_Cart_sub(grid, is_kept.data(), &subgrid);
    expect_members(subgrid, expected_ranks);
    int dimension_count = -1;
    MPI_Cartdim_get(subgrid, &dimension_count);
    EXPECT_EQ(dimension_count, is_kept[0] + is_kept[1]);
  }
}

TEST_F(CartesianTest, RejectsInvalidArguments) {
  MPI_Comm grid = create_grid(0);
  MPI_Comm& result = add_communicator();
  Pair values{-1, get_size() + 1};
  EXPECT_MPI_ERROR(MPI_Cart_create(grid, 1, &values[0], periods.data(), 0, &result), MPI_ERR_DIMS, "dims[0]");
  EXPECT_MPI_ERROR(MPI_Cart_create(grid, 1, &values[1], periods.data(), 0, &result), MPI_ERR_ARG, "more ranks");
  EXPECT_MPI_ERROR(MPI_Cart_create(grid, -1, sizes.data(), periods.data(), 0, &result), MPI_ERR_DIMS, "ndims");
  EXPECT_MPI_ERROR(MPI_Cart_create(create_parent("8"), 2, sizes.data(), periods.data(), 1, &result),
                   MPI_ERR_INFO_VALUE);
  EXPECT_MPI_ERROR(MPI_Comm_set_info(grid, create_info({{"libra_grid_extents", "8,4"}})), MPI_ERR_INFO_VALUE, "8,4");
  EXPECT_MPI_ERROR(MPI_Cart_rank(grid, values.data(), &values[0]), MPI_ERR_ARG, "coords[1]");
  EXPECT_MPI_ERROR(MPI_Cart_coords(grid, get_size(), 2, values.data()), MPI_ERR_RANK);
  EXPECT_MPI_ERROR(MPI_Cart_coords(grid, 0, 1, values.data()), MPI_ERR_ARG, "maxdims");
  EXPECT_MPI_ERROR(MPI_Cart_shift(grid, 2, 1, &values[0], &values[1]), MPI_ERR_ARG, "direction");
  EXPECT_MPI_ERROR(MPI_Cart_sub(MPI_COMM_WORLD, periods.data(), &result), MPI_ERR_TOPOLOGY, "MPI_COMM_WORLD");
}

TEST_F(MultiRankCommunicatorTest, DifferentGridArgumentsFailOnEveryRank) {
  const int size = get_size();
  const int differing_flag = get_rank() == size - 1 ? 1 : 0;
  MPI_Comm& grid = add_communicator();
  EXPECT_MPI_ERROR(MPI_Cart_create(MPI_COMM_WORLD, 1, &size, &differing_flag, 0, &grid), MPI_ERR_NOT_SAME, "periods");
  MPI_Cart_create(MPI_COMM_WORLD, 1, &size, &size, 0, &grid);
  EXPECT_MPI_ERROR(MPI_Cart_sub(grid, &differing_flag, &add_communicator()), MPI_ERR_NOT_SAME, "remain_dims");
}

}  // namespace
}  // namespace libra::test
