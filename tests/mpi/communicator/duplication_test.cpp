#include "mpi/communicator/fixture.h"
#include "mpi/support/ring_messages.h"

namespace libra::test {
namespace {

using DuplicationTest = CommunicatorTest;

std::string get_name(MPI_Comm communicator) {
  char name[MPI_MAX_OBJECT_NAME];
  int length = -1;
  MPI_Comm_get_name(communicator, name, &length);
  return {name, static_cast<std::size_t>(length)};
}

int compare_with_world(MPI_Comm communicator) {
  int result = 0;
  MPI_Comm_compare(MPI_COMM_WORLD, communicator, &result);
  return result;
}

TEST_F(DuplicationTest, ComparesByIdentityOrderAndMembers) {
  const bool is_single = get_size() == 1;
  EXPECT_EQ(compare_with_world(MPI_COMM_WORLD), MPI_IDENT);
  EXPECT_EQ(compare_with_world(duplicate_communicator()), MPI_CONGRUENT);
  EXPECT_EQ(compare_with_world(split_communicator(MPI_COMM_WORLD, 0, -get_rank())),
            is_single ? MPI_CONGRUENT : MPI_SIMILAR);
  EXPECT_EQ(compare_with_world(MPI_COMM_SELF), is_single ? MPI_CONGRUENT : MPI_UNEQUAL);
}

TEST_F(DuplicationTest, HasItsOwnName) {
  MPI_Comm communicator = duplicate_communicator();
  EXPECT_EQ(get_name(communicator), "");
  MPI_Comm_set_name(communicator, " ocean  ");
  EXPECT_EQ(get_name(communicator), " ocean");
  MPI_Comm_set_name(communicator, std::string(1000, 'x').c_str());
  EXPECT_EQ(get_name(communicator), std::string(MPI_MAX_OBJECT_NAME - 1, 'x'));
  EXPECT_EQ(get_name(MPI_COMM_WORLD), "MPI_COMM_WORLD");
  EXPECT_EQ(get_name(MPI_COMM_NULL), "MPI_COMM_NULL");
}

TEST_F(DuplicationTest, TakesHintsOnlyFromItsInfoArgument) {
  const char* const key = "mpi_assert_no_any_tag";
  MPI_Comm& communicator = add_communicator();
  MPI_Comm_dup_with_info(MPI_COMM_WORLD, create_info({{key, "true"}, {"unknown", "1"}}), &communicator);
  EXPECT_EQ(get_hint(communicator, key), "true");
  EXPECT_EQ(get_hint(communicator, "unknown"), "");
  EXPECT_EQ(get_hint(duplicate_communicator(communicator), key), "false");
}

TEST_F(DuplicationTest, HasNoLimitAtSixteenBits) {
  for (int index = 0; index < 70'000; ++index) duplicate_communicator(MPI_COMM_SELF);
  for (int index = 0; index < 300; ++index) duplicate_communicator();
  expect_members(duplicate_communicator(), list_all_world_ranks());
}

TEST_F(DuplicationTest, StartsInDifferentOrdersOnDifferentParents) {
  constexpr int kCount = 8;
  std::vector<MPI_Comm> parents(kCount);
  for (MPI_Comm& parent : parents) parent = duplicate_communicator();
  std::vector<MPI_Comm*> duplicates(kCount);
  std::vector<MPI_Request> requests(kCount);
  for (int step = 0; step < kCount; ++step) {
    const int index = (step + get_rank()) % kCount;
    MPI_Comm_idup(parents[index], duplicates[index] = &add_communicator(), &requests[index]);
  }
  MPI_Waitall(kCount, requests.data(), MPI_STATUSES_IGNORE);
  std::deque<RingMessage> messages;
  for (int index = 0; index < kCount; ++index) messages.emplace_back(0, index + 1, *duplicates[index]).send();
  for (; !messages.empty(); messages.pop_back()) {
    messages.back().receive();
    EXPECT_TRUE(messages.back().has_expected_output());
  }
}

TEST_F(DuplicationTest, CompletesAfterItsParentIsFreed) {
  MPI_Comm parent = MPI_COMM_NULL;
  MPI_Comm_dup(MPI_COMM_WORLD, &parent);
  MPI_Comm& communicator = add_communicator();
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Comm_idup_with_info(parent, create_info({{"libra_grid_extents", "8x8"}}), &communicator, &request);
  MPI_Comm_free(&parent);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  expect_members(communicator, list_all_world_ranks());
  EXPECT_EQ(get_hint(communicator, "libra_grid_extents"), "8x8");
}

TEST_F(DuplicationTest, DisconnectFreesTheCommunicator) {
  MPI_Comm communicator = MPI_COMM_WORLD;
  if (get_rank() == 0) {
    EXPECT_MPI_ERROR(MPI_Comm_disconnect(&communicator), MPI_ERR_COMM, "predefined");
  }
  MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
  MPI_Comm_disconnect(&communicator);
  EXPECT_EQ(communicator, MPI_COMM_NULL);
}

TEST_F(MultiRankCommunicatorTest, AnIncompleteDuplicateAllowsOnlyLocalCalls) {
  MPI_Comm parent = duplicate_communicator();
  MPI_Comm& communicator = add_communicator();
  MPI_Request request = MPI_REQUEST_NULL;
  if (get_rank() != 0) {
    MPI_Comm_idup(parent, &communicator, &request);
    EXPECT_MPI_ERROR(MPI_Barrier(communicator), MPI_ERR_COMM, "MPI_Comm_idup");
    MPI_Comm_set_errhandler(communicator, MPI_ERRORS_RETURN);
    EXPECT_EQ(MPI_Comm_set_name(communicator, "incomplete"), MPI_SUCCESS);
    int rank = -1;
    MPI_Comm_rank(communicator, &rank);
    EXPECT_EQ(rank, get_rank());
    MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
    MPI_Comm_get_errhandler(communicator, &handler);
    EXPECT_EQ(handler, MPI_ERRORS_RETURN);
    MPI_Errhandler_free(&handler);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (get_rank() == 0) MPI_Comm_idup(parent, &communicator, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  expect_members(communicator, list_all_world_ranks());
}

}  // namespace
}  // namespace libra::test
