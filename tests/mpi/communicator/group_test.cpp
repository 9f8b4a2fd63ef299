#include "mpi/communicator/fixture.h"

namespace libra::test {
namespace {

using GroupTest = CommunicatorTest;

TEST_F(GroupTest, RangesAndSetOperationsAgree) {
  MPI_Group world = create_group(list_all_world_ranks());
  int even_range[1][3] = {{0, get_size() - 1, 2}};
  MPI_Group& even = add_group();
  MPI_Group& odd = add_group();
  MPI_Group_range_incl(world, 1, even_range, &even);
  MPI_Group_range_excl(world, 1, even_range, &odd);
  EXPECT_EQ(list_world_ranks(odd), select_world_ranks([](int rank) { return rank % 2 == 1; }));
  int result = 0;
  MPI_Group_rank(even, &result);
  EXPECT_EQ(result, get_rank() % 2 == 0 ? get_rank() / 2 : MPI_UNDEFINED);

  MPI_Group& united = add_group();
  MPI_Group_union(odd, even, &united);
  MPI_Group_compare(world, united, &result);
  EXPECT_EQ(result, get_size() == 1 ? MPI_IDENT : MPI_SIMILAR);
  MPI_Group& difference = add_group();
  MPI_Group_difference(world, odd, &difference);
  MPI_Group_compare(difference, even, &result);
  EXPECT_EQ(result, MPI_IDENT);
  MPI_Group& intersection = add_group();
  MPI_Group_intersection(even, odd, &intersection);
  EXPECT_EQ(intersection, MPI_GROUP_EMPTY);
}

TEST_F(GroupTest, OutlivesItsCommunicator) {
  MPI_Comm communicator = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, 0, -get_rank(), &communicator);
  MPI_Group& group = add_group();
  MPI_Comm_group(communicator, &group);
  MPI_Comm_free(&communicator);
  EXPECT_EQ(list_world_ranks(group), reverse_ranks(list_all_world_ranks()));
}

TEST_F(GroupTest, RejectsInvalidArguments) {
  MPI_Group group = create_group({0});
  const int ranks[] = {0, 0, 7};
  int zero_stride[1][3] = {{0, 0, 0}};
  EXPECT_MPI_ERROR(MPI_Group_incl(group, 2, ranks, &add_group()), MPI_ERR_RANK, "listed twice");
  EXPECT_MPI_ERROR(MPI_Group_excl(group, 1, ranks + 2, &add_group()), MPI_ERR_RANK, "7");
  EXPECT_MPI_ERROR(MPI_Group_incl(group, -1, ranks, &add_group()), MPI_ERR_ARG, "-1");
  EXPECT_MPI_ERROR(MPI_Group_incl(group, 1, nullptr, &add_group()), MPI_ERR_ARG, "ranks");
  EXPECT_MPI_ERROR(MPI_Group_range_incl(group, 1, zero_stride, &add_group()), MPI_ERR_ARG, "stride");
  EXPECT_MPI_ERROR(MPI_Group_union(group, MPI_GROUP_NULL, &add_group()), MPI_ERR_GROUP, "group2");
}

}  // namespace
}  // namespace libra::test
