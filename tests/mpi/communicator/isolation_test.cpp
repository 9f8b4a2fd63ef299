// P1: messages in different communicators never match, and library traffic never matches the program's.
#include "mpi/communicator/fixture.h"
#include "mpi/support/ring_messages.h"

namespace libra::test {
namespace {

class IsolationTest : public CommunicatorTest {
 protected:
  // Returns communicators that are congruent to the world, one from each constructor.
  std::vector<MPI_Comm> create_congruent_communicators() {
    MPI_Group group = create_group(list_all_world_ranks());
    std::vector<MPI_Comm> communicators{duplicate_communicator(), split_communicator(MPI_COMM_WORLD, 0, 0)};
    const auto append = [&](auto function, auto... arguments) {
      MPI_Comm& communicator = add_communicator();
      function(arguments..., &communicator);
      communicators.push_back(communicator);
    };
    const int size = get_size();
    const int one = 1;
    const int next_rank = get_next_rank();
    append(MPI_Comm_dup, communicators.front());
    append(MPI_Comm_create, MPI_COMM_WORLD, group);
    append(MPI_Comm_create_group, MPI_COMM_WORLD, group, 0);
    append(MPI_Comm_create_group, MPI_COMM_WORLD, group, 0);
    append(MPI_Comm_create_from_group, group, "isolation", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL);
    append(MPI_Cart_create, MPI_COMM_WORLD, 1, &size, &one, 0);
    append(MPI_Cart_sub, communicators.back(), &one);
    const int rank = get_rank();
    append(MPI_Dist_graph_create, MPI_COMM_WORLD, 1, &rank, &one, &next_rank, &one, MPI_INFO_NULL, 0);
    return communicators;
  }
};

TEST_F(IsolationTest, WildcardReceivesMatchOnlyTheirCommunicator) {
  const std::vector<MPI_Comm> communicators = create_congruent_communicators();
  const int count = static_cast<int>(communicators.size());
  std::vector<int> values(count, -1);
  std::vector<MPI_Request> requests(count);
  for (int index = 0; index < count; ++index) {
    MPI_Irecv(&values[index], 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, communicators[index], &requests[index]);
  }
  for (int index = count - 1; index >= 0; --index)
    MPI_Send(&index, 1, MPI_INT, get_next_rank(), 0, communicators[index]);
  MPI_Waitall(count, requests.data(), MPI_STATUSES_IGNORE);
  for (int index = 0; index < count; ++index) EXPECT_EQ(values[index], index);
}

TEST_F(IsolationTest, ConstructionsNeverMatchAWildcardReceiveOnTheParent) {
  int value = -1;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Irecv(&value, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &request);
  create_congruent_communicators();
  const int rank = get_rank();
  MPI_Send(&rank, 1, MPI_INT, get_next_rank(), 0, MPI_COMM_WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  EXPECT_EQ(value, get_previous_rank());
}

TEST_F(IsolationTest, ConstructionsLeaveUnexpectedMessagesAlone) {
  RingMessage message(0, 2);
  message.send();
  create_congruent_communicators();
  message.receive();
  EXPECT_TRUE(message.has_expected_output());
}

TEST_F(IsolationTest, AReceiveOnAFreedCommunicatorNeverMatchesALaterOne) {
  MPI_Comm first = MPI_COMM_NULL;
  MPI_Comm_dup(MPI_COMM_WORLD, &first);
  RingMessage stale_message(0, 1, first);
  MPI_Request stale_request = stale_message.start_receive();
  MPI_Comm_free(&first);
  RingMessage message(0, 1, duplicate_communicator());
  message.send();
  message.receive();
  EXPECT_TRUE(message.has_expected_output());
  MPI_Cancel(&stale_request);
  MPI_Wait(&stale_request, MPI_STATUS_IGNORE);
  EXPECT_FALSE(stale_message.has_expected_output());
}

}  // namespace
}  // namespace libra::test
