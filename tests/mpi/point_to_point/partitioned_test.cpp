#include "mpi/support/ring_messages.h"

namespace libra::test {
namespace {

constexpr int kSendPartitionCount = 4;
constexpr int kReceivePartitionCount = 2;

struct PartitionedMessage : RingMessage {
  PartitionedMessage(int tag, int count) : RingMessage(tag, count) {
    MPI_Psend_init(input.data(), kSendPartitionCount, count / kSendPartitionCount, MPI_INT, get_next_rank(), tag,
                   communicator, MPI_INFO_NULL, &send_request);
    MPI_Precv_init(output.data(), kReceivePartitionCount, count / kReceivePartitionCount, MPI_INT, get_previous_rank(),
                   tag, communicator, MPI_INFO_NULL, &receive_request);
  }
  ~PartitionedMessage() {
    MPI_Request_free(&send_request);
    MPI_Request_free(&receive_request);
  }

  void start() {
    MPI_Start(&send_request);
    MPI_Start(&receive_request);
  }
  void wait() {
    MPI_Request requests[2] = {receive_request, send_request};
    MPI_Status statuses[2];
    MPI_Waitall(2, requests, statuses);
    EXPECT_TRUE(matches_status(statuses[0]));
  }

  MPI_Request send_request;
  MPI_Request receive_request;
};

TEST(PartitionedTest, SendsWhatThePartitionsHoldWhenTheyAreReady) {
  PartitionedMessage message(1, kLargeCount);
  for (int iteration = 0; iteration < 3; ++iteration) {
    message.start();
    MPI_Barrier(MPI_COMM_WORLD);
    int has_arrived = 1;
    MPI_Parrived(message.receive_request, 0, &has_arrived);
    EXPECT_EQ(has_arrived, 0);
    MPI_Barrier(MPI_COMM_WORLD);
    std::ranges::fill(message.input, iteration);
    const int indices[] = {3, 0};
    MPI_Pready_list(2, indices, message.send_request);
    MPI_Pready_range(1, 2, message.send_request);
    while (has_arrived == 0) MPI_Parrived(message.receive_request, 1, &has_arrived);
    message.wait();
    EXPECT_EQ(message.output, message.input);
  }
}

TEST(PartitionedTest, MatchesInInitializationOrderAndApartFromOtherMessages) {
  PartitionedMessage first(1, 4);
  PartitionedMessage second(1, 8);
  RingMessage ordinary(1, 3);
  ordinary.send();
  for (PartitionedMessage* message : {&second, &first}) {
    message->start();
    MPI_Pready_range(0, kSendPartitionCount - 1, message->send_request);
    message->wait();
    EXPECT_TRUE(message->has_expected_output());
  }
  ordinary.receive();
  EXPECT_TRUE(ordinary.has_expected_output());
}

TEST(PartitionedTest, RejectsInvalidPartitions) {
  PartitionedMessage message(2, 4);
  EXPECT_MPI_ERROR(MPI_Pready(0, message.send_request), MPI_ERR_REQUEST, "not an active partitioned send");
  message.start();
  EXPECT_MPI_ERROR(MPI_Pready(0, message.receive_request), MPI_ERR_REQUEST);
  EXPECT_MPI_ERROR(MPI_Pready(4, message.send_request), MPI_ERR_ARG, "partition = 4");
  MPI_Pready_range(0, 3, message.send_request);
  EXPECT_MPI_ERROR(MPI_Pready(1, message.send_request), MPI_ERR_ARG, "already ready");
  message.wait();
}

}  // namespace
}  // namespace libra::test
