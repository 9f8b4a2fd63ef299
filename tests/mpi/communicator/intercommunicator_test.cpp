#include "mpi/communicator/fixture.h"

namespace libra::test {
namespace {

// Connects every third world rank, from rank 0 on, with the others.
class IntercommunicatorTest : public MultiRankCommunicatorTest {
 protected:
  static bool is_in_first_group(int rank = get_rank()) { return rank % 3 == 0; }

  MPI_Comm create_local_communicator() { return split_communicator(MPI_COMM_WORLD, is_in_first_group() ? 0 : 1, 0); }

  // The leaders are the last ranks. The others pass values that must be ignored.
  MPI_Comm create_intercommunicator() {
    const bool is_leader = get_rank() == local_ranks.back();
    MPI_Comm& communicator = add_communicator();
    MPI_Intercomm_create(create_local_communicator(), static_cast<int>(local_ranks.size()) - 1,
                         is_leader ? MPI_COMM_WORLD : MPI_COMM_NULL, is_leader ? remote_ranks.back() : -7, 3,
                         &communicator);
    return communicator;
  }

  Ranks local_ranks = select_world_ranks([](int rank) { return is_in_first_group(rank) == is_in_first_group(); });
  Ranks remote_ranks = select_world_ranks([](int rank) { return is_in_first_group(rank) != is_in_first_group(); });
};

TEST_F(IntercommunicatorTest, ConnectsThroughLeadersOrGroups) {
  MPI_Comm communicator = create_intercommunicator();
  expect_members(communicator, local_ranks, remote_ranks);
  MPI_Comm& from_groups = add_communicator();
  MPI_Intercomm_create_from_groups(create_group(local_ranks), 0, create_group(remote_ranks), 0, "coupler",
                                   MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &from_groups);
  expect_members(from_groups, local_ranks, remote_ranks);
  int result = 0;
  MPI_Comm_compare(communicator, from_groups, &result);
  EXPECT_EQ(result, MPI_CONGRUENT);
}

TEST_F(IntercommunicatorTest, DuplicateHasItsOwnContext) {
  MPI_Comm original = create_intercommunicator();
  MPI_Comm duplicate = duplicate_communicator(duplicate_communicator(original));
  expect_members(duplicate, local_ranks, remote_ranks);
  if (get_rank(original) != 0) return;
  int values[] = {1, 2};
  MPI_Send(&values[0], 1, MPI_INT, 0, 0, original);
  MPI_Send(&values[1], 1, MPI_INT, 0, 0, duplicate);
  MPI_Recv(&values[0], 1, MPI_INT, MPI_ANY_SOURCE, 0, duplicate, MPI_STATUS_IGNORE);
  MPI_Recv(&values[1], 1, MPI_INT, MPI_ANY_SOURCE, 0, original, MPI_STATUS_IGNORE);
  EXPECT_THAT(values, testing::ElementsAre(2, 1));
}

TEST_F(IntercommunicatorTest, MergesTheHighGroupLast) {
  MPI_Comm communicator = create_intercommunicator();
  for (const auto& [first_high, second_high] : {std::pair(0, 1), std::pair(5, 0), std::pair(1, 1)}) {
    MPI_Comm& merged = add_communicator();
    MPI_Intercomm_merge(communicator, is_in_first_group() ? first_high : second_high, &merged);
    const bool is_local_first = is_in_first_group() == (second_high != 0);
    Ranks expected_ranks = is_local_first ? local_ranks : remote_ranks;
    for (const int rank : is_local_first ? remote_ranks : local_ranks) expected_ranks.push_back(rank);
    expect_members(merged, expected_ranks);
  }
}

TEST_F(IntercommunicatorTest, SplitKeepsTheColorsThatBothGroupsHave) {
  const auto select_color = [](Ranks ranks) {
    std::erase_if(ranks, [](int rank) { return rank / 4 != get_rank() / 4; });
    return reverse_ranks(ranks);
  };
  MPI_Comm communicator = split_communicator(create_intercommunicator(), get_rank() / 4, -get_rank());
  if (select_color(remote_ranks).empty()) {
    EXPECT_EQ(communicator, MPI_COMM_NULL);
  } else {
    expect_members(communicator, select_color(local_ranks), select_color(remote_ranks));
  }
}

TEST_F(IntercommunicatorTest, CreateSelectsASubsetOfEachGroup) {
  MPI_Comm parent = create_intercommunicator();
  MPI_Comm& communicator = add_communicator();
  MPI_Comm_create(parent, is_in_first_group() ? MPI_GROUP_EMPTY : create_group(local_ranks), &communicator);
  EXPECT_EQ(communicator, MPI_COMM_NULL);
  MPI_Comm_create(parent, create_group({local_ranks.back()}), &communicator);
  if (get_rank() == local_ranks.back()) return expect_members(communicator, {get_rank()}, {remote_ranks.back()});
  EXPECT_EQ(communicator, MPI_COMM_NULL);
}

TEST_F(IntercommunicatorTest, AnErrorOfTheLeaderReachesItsGroup) {
  MPI_Comm local = create_local_communicator();
  MPI_Comm& result = add_communicator();
  EXPECT_MPI_ERROR(MPI_Intercomm_create(local, 0, MPI_COMM_WORLD, get_size(), 0, &result), MPI_ERR_RANK,
                   "remote_leader");
  EXPECT_MPI_ERROR(MPI_Intercomm_create(local, 0, MPI_COMM_WORLD, local_ranks.back(), 0, &result), MPI_ERR_RANK,
                   "member");
  EXPECT_MPI_ERROR(MPI_Intercomm_create(local, 0, MPI_COMM_NULL, 0, 0, &result), MPI_ERR_COMM, "peer_comm");
  EXPECT_MPI_ERROR(MPI_Intercomm_create(local, 0, MPI_COMM_WORLD, remote_ranks[0], -1, &result), MPI_ERR_TAG);
  EXPECT_MPI_ERROR(MPI_Intercomm_create(local, -1, MPI_COMM_WORLD, 0, 0, &result), MPI_ERR_RANK, "local_leader");
}

TEST_F(IntercommunicatorTest, RejectsTheOtherKindOfCommunicator) {
  MPI_Comm communicator = create_intercommunicator();
  MPI_Comm& result = add_communicator();
  int value = 1;
  EXPECT_MPI_ERROR(MPI_Comm_remote_size(MPI_COMM_WORLD, &value), MPI_ERR_COMM, "not an intercommunicator");
  EXPECT_MPI_ERROR(MPI_Intercomm_merge(MPI_COMM_WORLD, 0, &result), MPI_ERR_COMM);
  EXPECT_MPI_ERROR(MPI_Cart_create(communicator, 1, &value, &value, 0, &result), MPI_ERR_COMM,
                   "not an intracommunicator");
  EXPECT_MPI_ERROR(MPI_Comm_create_group(communicator, MPI_GROUP_EMPTY, 0, &result), MPI_ERR_COMM);
  MPI_Group group = create_group(local_ranks);
  EXPECT_MPI_ERROR(MPI_Intercomm_create_from_groups(group, 0, group, 0, "", MPI_INFO_NULL, MPI_ERRORS_RETURN, &result),
                   MPI_ERR_GROUP, "both");
}

}  // namespace
}  // namespace libra::test
