#include <algorithm>

#include "mpi/communicator/fixture.h"

namespace libra::test {
namespace {

class SubsetTest : public CommunicatorTest {
 protected:
  MPI_Comm split_by_type(MPI_Comm parent, int type, const char* resource_type = "") {
    MPI_Comm& communicator = add_communicator();
    MPI_Comm_split_type(parent, type, 0, create_info({{"mpi_hw_resource_type", resource_type}}), &communicator);
    return communicator;
  }
};

Ranks list_same_residue_ranks(int modulus) {
  return select_world_ranks([&](int rank) { return rank % modulus == get_rank() % modulus; });
}

TEST_F(SubsetTest, SplitOrdersByKeyAndThenByRank) {
  const auto compute_key = [](int rank) { return -(rank / 4); };
  Ranks expected_ranks = list_same_residue_ranks(2);
  std::stable_sort(expected_ranks.begin(), expected_ranks.end(),
                   [&](int left, int right) { return compute_key(left) < compute_key(right); });
  expect_members(split_communicator(MPI_COMM_WORLD, get_rank() % 2, compute_key(get_rank())), expected_ranks);
}

TEST_F(SubsetTest, SplitOmitsUndefinedColors) {
  expect_members_or_null(split_communicator(MPI_COMM_WORLD, get_rank() == 0 ? MPI_UNDEFINED : 7, 0),
                         select_world_ranks([](int rank) { return rank != 0; }));
}

TEST_F(SubsetTest, SplitTypeGroupsTheRanksOfANode) {
  const std::vector<int> nodes = gather_values(MPI_COMM_WORLD, get_node_index());
  const Ranks node_ranks = select_world_ranks([&](int rank) { return nodes[rank] == get_node_index(); });
  expect_members(split_by_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED), node_ranks);
  expect_members(split_by_type(MPI_COMM_WORLD, MPI_COMM_TYPE_HW_GUIDED, "mpi_shared_memory"), node_ranks);
  expect_members(split_by_type(MPI_COMM_WORLD, MPI_COMM_TYPE_RESOURCE_GUIDED, "hwloc://Machine"), node_ranks);
  expect_members_or_null(split_by_type(MPI_COMM_WORLD, MPI_COMM_TYPE_HW_UNGUIDED),
                         nodes.back() > 0 ? node_ranks : Ranks());
  EXPECT_EQ(split_by_type(MPI_COMM_WORLD, MPI_COMM_TYPE_RESOURCE_GUIDED, "unknown"), MPI_COMM_NULL);
  EXPECT_EQ(split_by_type(MPI_COMM_WORLD, MPI_UNDEFINED), MPI_COMM_NULL);
}

TEST_F(SubsetTest, UnguidedSplitReportsItsResourceType) {
  MPI_Info info = create_info({});
  MPI_Comm& communicator = add_communicator();
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_HW_UNGUIDED, 0, info, &communicator);
  if (communicator == MPI_COMM_NULL) GTEST_SKIP() << "needs 2 nodes";
  EXPECT_EQ(get_hint(communicator, "mpi_hw_resource_type"), "mpi_shared_memory");
  MPI_Comm& guided = add_communicator();
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_HW_GUIDED, 0, info, &guided);
  expect_members(guided, gather_values(communicator, get_rank()));
}

TEST_F(SubsetTest, AFailedConstructorReturnsTheNullHandle) {
  MPI_Comm result = MPI_COMM_WORLD;
  EXPECT_MPI_ERROR(MPI_Comm_split(MPI_COMM_WORLD, -1, 0, &result), MPI_ERR_ARG);
  EXPECT_EQ(result, MPI_COMM_NULL);
}

TEST_F(SubsetTest, CreateAcceptsDisjointAndEmptyGroups) {
  const Ranks ranks = get_rank() % 3 == 2 ? Ranks() : reverse_ranks(list_same_residue_ranks(3));
  MPI_Comm& communicator = add_communicator();
  MPI_Comm_create(MPI_COMM_WORLD, create_group(ranks), &communicator);
  expect_members_or_null(communicator, ranks);
}

TEST_F(SubsetTest, CreateGroupNeedsOnlyTheMembers) {
  for (int first_rank = 0; first_rank <= get_rank(); ++first_rank) {
    const Ranks ranks = reverse_ranks(select_world_ranks([&](int rank) { return rank >= first_rank; }));
    MPI_Comm& communicator = add_communicator();
    MPI_Comm_create_group(MPI_COMM_WORLD, create_group(ranks), 5, &communicator);
    expect_members(communicator, ranks);
  }
}

TEST_F(SubsetTest, CreateFromGroupSetsTheErrorHandler) {
  const Ranks ranks = list_same_residue_ranks(2);
  MPI_Comm& communicator = add_communicator();
  MPI_Comm_create_from_group(create_group(ranks), "ocean", MPI_INFO_NULL, MPI_ERRORS_RETURN, &communicator);
  expect_members(communicator, ranks);
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  MPI_Comm_get_errhandler(communicator, &handler);
  EXPECT_EQ(handler, MPI_ERRORS_RETURN);
}

TEST_F(SubsetTest, RejectsInvalidArguments) {
  MPI_Comm& result = add_communicator();
  EXPECT_MPI_ERROR(MPI_Comm_split(MPI_COMM_WORLD, -5, 0, &result), MPI_ERR_ARG, "-5");
  EXPECT_MPI_ERROR(MPI_Comm_split(MPI_COMM_NULL, 0, 0, &result), MPI_ERR_COMM);
  EXPECT_MPI_ERROR(MPI_Comm_split_type(MPI_COMM_WORLD, 12345, 0, MPI_INFO_NULL, &result), MPI_ERR_ARG, "12345");
  EXPECT_MPI_ERROR(MPI_Comm_create(MPI_COMM_WORLD, MPI_GROUP_NULL, &result), MPI_ERR_GROUP);
  EXPECT_MPI_ERROR(MPI_Comm_create_group(MPI_COMM_WORLD, MPI_GROUP_EMPTY, -1, &result), MPI_ERR_TAG);
  EXPECT_MPI_ERROR(MPI_Comm_dup(MPI_COMM_WORLD, nullptr), MPI_ERR_ARG, "newcomm");
  const std::string long_tag(MPI_MAX_STRINGTAG_LEN + 1, 'x');
  EXPECT_MPI_ERROR(
      MPI_Comm_create_from_group(MPI_GROUP_EMPTY, long_tag.c_str(), MPI_INFO_NULL, MPI_ERRORS_RETURN, &result),
      MPI_ERR_ARG, "stringtag");
}

TEST_F(MultiRankCommunicatorTest, CreateRejectsGroupsThatDoNotFit) {
  const Ranks ranks = list_all_world_ranks();
  MPI_Comm& result = add_communicator();
  EXPECT_MPI_ERROR(MPI_Comm_create(MPI_COMM_SELF, create_group(ranks), &result), MPI_ERR_GROUP, "not in the group");
  EXPECT_MPI_ERROR(
      MPI_Comm_create(MPI_COMM_WORLD, create_group(get_rank() == 1 ? reverse_ranks(ranks) : ranks), &result),
      MPI_ERR_NOT_SAME, "group");
}

}  // namespace
}  // namespace libra::test
