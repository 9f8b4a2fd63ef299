#include "mpi/support/ring_messages.h"

namespace libra::test {
namespace {

TEST(ProbeTest, DescribesAMessageWithoutReceivingIt) {
  RingMessage message(1, 5);
  int is_found = 1;
  MPI_Iprobe(MPI_ANY_SOURCE, 2, MPI_COMM_WORLD, &is_found, MPI_STATUS_IGNORE);
  EXPECT_EQ(is_found, 0);
  message.send();
  MPI_Status status;
  MPI_Probe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
  EXPECT_TRUE(message.matches_status(status));
  MPI_Iprobe(get_previous_rank(), 1, MPI_COMM_WORLD, &is_found, MPI_STATUS_IGNORE);
  EXPECT_EQ(is_found, 1);
  message.receive();
  EXPECT_TRUE(message.has_expected_output());
}

TEST(ProbeTest, MatchedMessageIsHiddenFromOtherReceives) {
  RingMessage first(1, kLargeCount);
  RingMessage second(1, 2);
  first.send();
  second.send();
  MPI_Message handle;
  MPI_Status status;
  MPI_Mprobe(get_previous_rank(), 1, MPI_COMM_WORLD, &handle, &status);
  EXPECT_TRUE(first.matches_status(status));
  second.receive();
  MPI_Message stale_handle = handle;
  MPI_Mrecv(first.output.data(), first.count, MPI_INT, &handle, &status);
  EXPECT_TRUE(first.has_expected_output() && second.has_expected_output());
  EXPECT_EQ(handle, MPI_MESSAGE_NULL);
  EXPECT_MPI_ERROR(MPI_Mrecv(nullptr, 0, MPI_INT, &stale_handle, &status), MPI_ERR_REQUEST, "message = 0x");
}

TEST(ProbeTest, NonblockingMatchedProbeAndReceive) {
  RingMessage message(2, 3);
  message.send();
  MPI_Message handle;
  for (int is_found = 0; is_found == 0;)
    MPI_Improbe(MPI_ANY_SOURCE, 2, MPI_COMM_WORLD, &is_found, &handle, MPI_STATUS_IGNORE);
  MPI_Request request;
  MPI_Imrecv(message.output.data(), message.count, MPI_INT, &handle, &request);
  MPI_Status status;
  MPI_Wait(&request, &status);
  EXPECT_TRUE(message.has_expected_output() && message.matches_status(status));
}

TEST(ProbeTest, NullPeerGivesTheNoProcessMessage) {
  MPI_Message handle;
  MPI_Mprobe(MPI_PROC_NULL, 0, MPI_COMM_WORLD, &handle, MPI_STATUS_IGNORE);
  EXPECT_EQ(handle, MPI_MESSAGE_NO_PROC);
  MPI_Status status;
  MPI_Mrecv(nullptr, 0, MPI_INT, &handle, &status);
  EXPECT_EQ(status.MPI_SOURCE, MPI_PROC_NULL);
}

}  // namespace
}  // namespace libra::test
