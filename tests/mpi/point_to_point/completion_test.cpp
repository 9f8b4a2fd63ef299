#include <array>
#include <deque>

#include "mpi/support/ring_messages.h"

namespace libra::test {
namespace {

// Receives with the tags 0 and 2 at those indices, and a null request between them.
class CompletionTest : public testing::Test {
 protected:
  void wait_until_complete(int index) {
    for (int is_complete = 0; is_complete == 0;)
      MPI_Request_get_status(requests[index], &is_complete, MPI_STATUS_IGNORE);
  }
  // Leaves the request at index 0 incomplete.
  void complete_last() {
    last.send();
    wait_until_complete(2);
  }
  void TearDown() override {
    MPI_Barrier(MPI_COMM_WORLD);
    first.send();
    MPI_Waitall(3, requests.data(), statuses.data());
    EXPECT_TRUE(first.matches_status(statuses[0]));
    EXPECT_EQ(statuses[1].MPI_SOURCE, MPI_ANY_SOURCE);
    EXPECT_TRUE(first.has_expected_output() && last.has_expected_output());
    EXPECT_THAT(requests, testing::Each(MPI_REQUEST_NULL));
  }

  RingMessage first{0};
  RingMessage last{2};
  std::array<MPI_Request, 3> requests{first.start_receive(), MPI_REQUEST_NULL, last.start_receive()};
  std::array<MPI_Status, 3> statuses{};
  std::array<int, 3> indices{};
  int flag = -1;
  int count = -1;
};

TEST_F(CompletionTest, WaitanyReturnsTheCompleteRequest) {
  last.send();
  MPI_Waitany(3, requests.data(), indices.data(), statuses.data());
  EXPECT_EQ(indices[0], 2);
  EXPECT_TRUE(last.matches_status(statuses[0]));
  MPI_Testany(3, requests.data(), indices.data(), &flag, MPI_STATUS_IGNORE);
  EXPECT_EQ(flag, 0);
  EXPECT_EQ(indices[0], MPI_UNDEFINED);
}

TEST_F(CompletionTest, WaitsomePacksItsResults) {
  last.send();
  MPI_Waitsome(3, requests.data(), &count, indices.data(), statuses.data());
  EXPECT_EQ(count, 1);
  EXPECT_EQ(indices[0], 2);
  EXPECT_TRUE(last.matches_status(statuses[0]));
  MPI_Testsome(3, requests.data(), &count, indices.data(), MPI_STATUSES_IGNORE);
  EXPECT_EQ(count, 0);
}

TEST_F(CompletionTest, TestallReleasesNothingUntilAllAreComplete) {
  complete_last();
  MPI_Testall(3, requests.data(), &flag, statuses.data());
  EXPECT_EQ(flag, 0);
  EXPECT_NE(requests[2], MPI_REQUEST_NULL);
}

TEST_F(CompletionTest, GetStatusReleasesNothing) {
  complete_last();
  MPI_Request_get_status_any(3, requests.data(), indices.data(), &flag, MPI_STATUS_IGNORE);
  EXPECT_EQ(indices[0], 2);
  MPI_Request_get_status_some(3, requests.data(), &count, indices.data(), statuses.data());
  EXPECT_EQ(count, 1);
  MPI_Request_get_status_all(3, requests.data(), &flag, statuses.data());
  EXPECT_EQ(flag, 0);
  MPI_Test(&requests[2], &flag, statuses.data());
  EXPECT_TRUE(flag == 1 && last.matches_status(statuses[0]));
}

TEST(InactiveRequestTest, CountsAsNull) {
  RingMessage message(0);
  MPI_Request request;
  message.receive_with(MPI_Recv_init, &request);
  int result = 0;
  int index = 0;
  MPI_Status status;
  MPI_Waitany(1, &request, &index, &status);
  EXPECT_EQ(index, MPI_UNDEFINED);
  EXPECT_EQ(status.MPI_TAG, MPI_ANY_TAG);
  MPI_Waitsome(1, &request, &result, &index, &status);
  EXPECT_EQ(result, MPI_UNDEFINED);
  MPI_Test(&request, &result, &status);
  EXPECT_EQ(result, 1);
  EXPECT_EQ(MPI_Request_free(&request), MPI_SUCCESS);
}

TEST(LargeBatchTest, WaitallKeepsMessageOrder) {
  constexpr int kMessageCount = 3'000;
  RingMessage message(0, kMessageCount);
  std::vector<MPI_Request> requests;
  for (int& value : message.output)
    MPI_Irecv(&value, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &requests.emplace_back());
  for (int& value : message.input)
    MPI_Isend(&value, 1, MPI_INT, get_next_rank(), 0, MPI_COMM_WORLD, &requests.emplace_back());
  MPI_Waitall(2 * kMessageCount, requests.data(), MPI_STATUSES_IGNORE);
  EXPECT_TRUE(message.has_expected_output());
}

TEST(LargeBatchTest, WaitanyAndTestanyReturnEachRequestOnce) {
  constexpr int kCount = 40;
  std::deque<RingMessage> messages;
  std::vector<MPI_Request> requests(kCount);
  for (int tag = 0; tag < kCount; ++tag) requests[tag] = messages.emplace_back(tag).start_receive();
  for (int tag = kCount - 1; tag >= 0; --tag) messages[tag].send();
  std::vector<int> completion_counts(kCount);
  for (int round = 0; round < kCount; ++round) {
    int index = -1;
    MPI_Status status;
    if (round % 2 == 0) MPI_Waitany(kCount, requests.data(), &index, &status);
    for (int flag = 1 - round % 2; flag == 0;) MPI_Testany(kCount, requests.data(), &index, &flag, &status);
    ++completion_counts.at(index);
    EXPECT_EQ(requests[index], MPI_REQUEST_NULL);
    EXPECT_TRUE(messages[index].matches_status(status) && messages[index].has_expected_output());
  }
  EXPECT_THAT(completion_counts, testing::Each(1));
  int index = -1;
  MPI_Waitany(kCount, requests.data(), &index, MPI_STATUS_IGNORE);
  EXPECT_EQ(index, MPI_UNDEFINED);
}

TEST(CancelTest, UnmatchedOperationsAreCancelled) {
  RingMessage received(1);
  RingMessage sent(2);
  MPI_Request requests[2] = {received.start_receive()};
  sent.send_with(MPI_Issend, &requests[1]);
  for (MPI_Request& request : requests) {
    MPI_Cancel(&request);
    MPI_Status status;
    MPI_Wait(&request, &status);
    int is_cancelled = 0;
    MPI_Test_cancelled(&status, &is_cancelled);
    EXPECT_EQ(is_cancelled, 1);
  }
}

TEST(RequestFreeTest, ActiveSendStillDelivers) {
  RingMessage message(3, kLargeCount);
  MPI_Request request;
  message.send_with(MPI_Issend, &request);
  MPI_Request_free(&request);
  message.receive();
  EXPECT_TRUE(message.has_expected_output());
  MPI_Barrier(MPI_COMM_WORLD);
}

TEST(StatusTest, AccessorsAgree) {
  MPI_Status status{};
  MPI_Status_set_source(&status, 3);
  MPI_Status_set_tag(&status, 4);
  MPI_Status_set_error(&status, MPI_ERR_TAG);
  MPI_Status_set_elements_c(&status, MPI_SHORT, MPI_Count{1} << 33);
  std::array<int, 3> fields{};
  MPI_Status_get_source(&status, &fields[0]);
  MPI_Status_get_tag(&status, &fields[1]);
  MPI_Status_get_error(&status, &fields[2]);
  EXPECT_THAT(fields, testing::ElementsAre(3, 4, MPI_ERR_TAG));
  MPI_Count count = 0;
  MPI_Get_elements_c(&status, MPI_INT, &count);
  EXPECT_EQ(count, MPI_Count{1} << 32);
  EXPECT_EQ(get_int_count(status), MPI_UNDEFINED);
  MPI_Status_set_elements(&status, MPI_CHAR, 5);
  EXPECT_EQ(get_int_count(status), MPI_UNDEFINED);
}

}  // namespace
}  // namespace libra::test
