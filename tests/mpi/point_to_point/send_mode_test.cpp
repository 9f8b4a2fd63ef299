#include "mpi/support/ring_messages.h"

namespace libra::test {
namespace {

class SendModeTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override { MPI_Buffer_attach(MPI_BUFFER_AUTOMATIC, 0); }
  void TearDown() override {
    void* address = nullptr;
    int size = -1;
    MPI_Buffer_detach(&address, &size);
    EXPECT_EQ(address, MPI_BUFFER_AUTOMATIC);
  }

  // Posts the receive before any rank calls `send`, as ready mode requires.
  static void check_transfer(const std::function<void(RingMessage&)>& send) {
    RingMessage message(7, GetParam());
    MPI_Request request = message.start_receive();
    MPI_Barrier(MPI_COMM_WORLD);
    send(message);
    MPI_Status status;
    MPI_Wait(&request, &status);
    EXPECT_TRUE(message.has_expected_output());
    EXPECT_TRUE(message.matches_status(status));
  }
};

TEST_P(SendModeTest, BlockingSendsDeliver) {
  for (auto* send : {MPI_Send, MPI_Ssend, MPI_Bsend, MPI_Rsend}) {
    check_transfer([&](RingMessage& message) { message.send_with(send); });
  }
  check_transfer([](RingMessage& message) { message.send_with(MPI_Send_c); });
}

TEST_P(SendModeTest, NonblockingSendsDeliver) {
  for (auto* start_send : {MPI_Isend, MPI_Issend, MPI_Ibsend, MPI_Irsend}) {
    check_transfer([&](RingMessage& message) {
      MPI_Request request;
      message.send_with(start_send, &request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
      EXPECT_EQ(request, MPI_REQUEST_NULL);
    });
  }
}

TEST_P(SendModeTest, PersistentRequestsReadTheBufferAtEachStart) {
  for (auto* prepare_send : {MPI_Send_init, MPI_Ssend_init, MPI_Bsend_init, MPI_Rsend_init}) {
    RingMessage message(1, GetParam());
    MPI_Request requests[2];
    message.receive_with(MPI_Recv_init, &requests[0]);
    message.send_with(prepare_send, &requests[1]);
    for (int iteration = 0; iteration < 3; ++iteration) {
      std::ranges::fill(message.input, iteration);
      MPI_Start(&requests[0]);
      MPI_Barrier(MPI_COMM_WORLD);
      MPI_Startall(1, &requests[1]);
      MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
      EXPECT_EQ(message.output, message.input);
    }
    for (MPI_Request& request : requests) MPI_Request_free(&request);
  }
}

TEST_P(SendModeTest, SendrecvShiftsARing) {
  RingMessage message(2, GetParam());
  MPI_Status status;
  MPI_Sendrecv(message.input.data(), message.count, MPI_INT, get_next_rank(), 2, message.output.data(), message.count,
               MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
  EXPECT_TRUE(message.has_expected_output());
  EXPECT_TRUE(message.matches_status(status));
}

TEST_P(SendModeTest, IsendrecvShiftsARing) {
  RingMessage message(3, GetParam());
  MPI_Request request;
  MPI_Isendrecv(message.input.data(), message.count, MPI_INT, get_next_rank(), 3, message.output.data(), message.count,
                MPI_INT, get_previous_rank(), 3, MPI_COMM_WORLD, &request);
  MPI_Status status;
  MPI_Wait(&request, &status);
  EXPECT_TRUE(message.has_expected_output());
  EXPECT_TRUE(message.matches_status(status));
}

TEST_P(SendModeTest, ReplacingExchangesShiftForwardAndBack) {
  const int count = GetParam();
  std::vector<int> values = create_payload(get_rank(), 4, count);
  MPI_Sendrecv_replace(values.data(), count, MPI_INT, get_next_rank(), 4, get_previous_rank(), 4, MPI_COMM_WORLD,
                       MPI_STATUS_IGNORE);
  EXPECT_EQ(values, create_payload(get_previous_rank(), 4, count));
  MPI_Request request;
  MPI_Isendrecv_replace(values.data(), count, MPI_INT, get_previous_rank(), 4, get_next_rank(), 4, MPI_COMM_WORLD,
                        &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  EXPECT_EQ(values, create_payload(get_rank(), 4, count));
}

INSTANTIATE_TEST_SUITE_P(Counts, SendModeTest, testing::Values(0, 1, 9'000, kLargeCount));

TEST(SynchronousSendTest, StaysIncompleteUntilItIsMatched) {
  RingMessage message(5);
  MPI_Request request;
  message.send_with(MPI_Issend, &request);
  MPI_Barrier(MPI_COMM_WORLD);
  int is_complete = 1;
  MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
  EXPECT_EQ(is_complete, 0);
  MPI_Barrier(MPI_COMM_WORLD);
  message.receive();
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

TEST(NullPeerTest, ReceiveGivesTheStandardStatus) {
  int value = 1;
  MPI_Status status;
  MPI_Sendrecv(nullptr, 0, MPI_DATATYPE_NULL, MPI_PROC_NULL, 0, &value, 1, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD,
               &status);
  EXPECT_EQ(status.MPI_SOURCE, MPI_PROC_NULL);
  EXPECT_EQ(status.MPI_TAG, MPI_ANY_TAG);
  EXPECT_EQ(get_int_count(status), 0);
}

TEST(SelfCommunicatorTest, StatusHasTheRankInThatCommunicator) {
  int value = 1;
  MPI_Status status;
  MPI_Sendrecv_replace(&value, 1, MPI_INT, 0, 0, MPI_ANY_SOURCE, 0, MPI_COMM_SELF, &status);
  EXPECT_EQ(status.MPI_SOURCE, 0);
}

}  // namespace
}  // namespace libra::test
