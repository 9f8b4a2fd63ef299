#include <array>
#include <climits>

#include "mpi/support/ring_messages.h"

namespace libra::test {
namespace {

TEST(InvalidInputTest, SendNamesTheParameterAndItsValue) {
  int value = 0;
  EXPECT_MPI_ERROR(MPI_Send(&value, -2, MPI_INT, 0, 0, MPI_COMM_WORLD), MPI_ERR_COUNT, "MPI_Send: count = -2");
  EXPECT_MPI_ERROR(MPI_Send(&value, 1, MPI_INT, 99, 0, MPI_COMM_WORLD), MPI_ERR_RANK, "dest = 99");
  EXPECT_MPI_ERROR(MPI_Send(&value, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD), MPI_ERR_RANK);
  EXPECT_MPI_ERROR(MPI_Send(&value, 1, MPI_INT, 0, MPI_ANY_TAG, MPI_COMM_WORLD), MPI_ERR_TAG, "tag = -2");
  EXPECT_MPI_ERROR(MPI_Send(&value, 1, MPI_DATATYPE_NULL, 0, 0, MPI_COMM_WORLD), MPI_ERR_TYPE, "datatype is a null");
  EXPECT_MPI_ERROR(MPI_Send(&value, 1, MPI_INT, 0, 0, MPI_COMM_NULL), MPI_ERR_COMM, "comm is a null");
  EXPECT_MPI_ERROR(MPI_Send(nullptr, 1, MPI_INT, 0, 0, MPI_COMM_WORLD), MPI_ERR_BUFFER, "buf is a null pointer");
  EXPECT_MPI_ERROR(MPI_Send(MPI_IN_PLACE, 1, MPI_INT, 0, 0, MPI_COMM_WORLD), MPI_ERR_BUFFER, "MPI_IN_PLACE");
  EXPECT_MPI_ERROR(MPI_Send_c(&value, LLONG_MAX, MPI_INT, 0, 0, MPI_COMM_WORLD), MPI_ERR_COUNT, "overflow");
  EXPECT_MPI_ERROR(MPI_Irecv(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, nullptr), MPI_ERR_ARG, "request is a null");
}

TEST(InvalidInputTest, ArbitraryHandlesAreErrors) {
  for (const std::uintptr_t value : {0UL, 1UL, 0x2ffUL, 0xdeadbeefUL, 0x7ffc12345678UL, ~0UL}) {
    auto request = reinterpret_cast<MPI_Request>(value);
    EXPECT_MPI_ERROR(MPI_Wait(&request, MPI_STATUS_IGNORE), MPI_ERR_REQUEST);
    EXPECT_MPI_ERROR(MPI_Send(nullptr, 0, MPI_INT, 0, 0, reinterpret_cast<MPI_Comm>(value)), MPI_ERR_COMM);
    EXPECT_MPI_ERROR(MPI_Send(nullptr, 0, reinterpret_cast<MPI_Datatype>(value), 0, 0, MPI_COMM_SELF), MPI_ERR_TYPE);
  }
}

TEST(InvalidInputTest, StaleRequestIsAnErrorAfterItsSlotIsReused) {
  std::array<MPI_Request, 2> requests{};
  MPI_Irecv(nullptr, 0, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD, requests.data());
  MPI_Request stale_request = requests[0];
  MPI_Wait(requests.data(), MPI_STATUS_IGNORE);
  MPI_Irecv(nullptr, 0, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD, requests.data());
  EXPECT_MPI_ERROR(MPI_Wait(&stale_request, MPI_STATUS_IGNORE), MPI_ERR_REQUEST, "may have been freed");
  requests[1] = requests[0];
  EXPECT_MPI_ERROR(MPI_Waitall(2, requests.data(), MPI_STATUSES_IGNORE), MPI_ERR_REQUEST);
}

TEST(InvalidInputTest, StartNeedsAnInactivePersistentRequest) {
  MPI_Request request;
  MPI_Send_init(nullptr, 0, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD, &request);
  EXPECT_MPI_ERROR(MPI_Cancel(&request), MPI_ERR_REQUEST, "not active");
  MPI_Start(&request);
  EXPECT_MPI_ERROR(MPI_Start(&request), MPI_ERR_REQUEST, "already active");
  MPI_Request_free(&request);
  MPI_Isend(nullptr, 0, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD, &request);
  EXPECT_MPI_ERROR(MPI_Start(&request), MPI_ERR_REQUEST, "not persistent");
  MPI_Request_free(&request);
  EXPECT_MPI_ERROR(MPI_Request_free(&request), MPI_ERR_REQUEST, "null handle");
}

TEST(TruncationTest, ReceiveWritesNothingBeyondItsCount) {
  for (const int count : {2, kLargeCount}) {
    RingMessage message(1, count);
    message.send();
    --message.count;
    EXPECT_MPI_ERROR(message.receive_with(MPI_Recv, MPI_STATUS_IGNORE), MPI_ERR_TRUNCATE);
    EXPECT_EQ(message.output.back(), -1);
  }
}

TEST(TruncationTest, WaitallReportsItInTheStatus) {
  RingMessage intact(1, 2);
  RingMessage truncated(2, 2);
  intact.send();
  truncated.send();
  truncated.count = 1;
  std::array requests{intact.start_receive(), truncated.start_receive()};
  std::array<MPI_Status, 2> statuses{{{.MPI_ERROR = -1}}};
  int code = MPI_SUCCESS;
  EXPECT_MPI_ERROR(code = MPI_Waitall(2, requests.data(), statuses.data()), MPI_ERR_IN_STATUS);
  EXPECT_EQ(code, MPI_ERR_IN_STATUS);
  EXPECT_EQ(statuses[0].MPI_ERROR, MPI_SUCCESS);
  EXPECT_EQ(get_error_class(statuses[1].MPI_ERROR), MPI_ERR_TRUNCATE);
  EXPECT_THAT(get_error_string(code), testing::EndsWith(get_error_string(statuses[1].MPI_ERROR)));
  EXPECT_THAT(requests, testing::Each(MPI_REQUEST_NULL));
}

}  // namespace
}  // namespace libra::test
