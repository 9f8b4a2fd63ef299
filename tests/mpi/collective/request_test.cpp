// Barriers, and the semantics of collective requests.
#include <algorithm>
#include <numeric>

#include "mpi/collective/fixture.h"

namespace libra::test {
namespace {

class BarrierTest : public CollectiveTest {};

INSTANTIATE_TEST_SUITE_P(Cases, BarrierTest, testing::ValuesIn(CollectiveTest::list_parameters(true)),
                         CollectiveTest::format_parameter);

// The last rank of a group enters only after each peer has tested its barrier and sent it a message.
TEST_P(BarrierTest, CompletesOnlyAfterTheLastRankHasEntered) {
  for (const int root : list_roots()) {
    const int message_count = is_root(root) ? peer_count_ - (is_intercommunicator_ ? 0 : 1) : 0;
    for (int index = 0; index < message_count; ++index)
      MPI_Recv(nullptr, 0, MPI_BYTE, MPI_ANY_SOURCE, 0, communicator_, MPI_STATUS_IGNORE);
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Ibarrier(communicator_, &request);
    if (is_leaf(root) && !is_root(root)) {
      int is_complete = 0;
      for (int attempt = 0; attempt < 100 && !is_complete; ++attempt)
        MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
      EXPECT_FALSE(is_complete);
      MPI_Send(nullptr, 0, MPI_BYTE, root, 0, communicator_);
    }
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    run_call(MPI_Barrier, MPI_Ibarrier, MPI_Barrier_init);
  }
}

class RequestTest : public CollectiveTest {};

INSTANTIATE_TEST_SUITE_P(Cases, RequestTest, testing::Values(std::tuple(Shape::kShuffled, Mode::kNonblocking, 2)),
                         CollectiveTest::format_parameter);

TEST_P(RequestTest, OverlappingCallsCompleteInAnyOrder) {
  constexpr int kCallCount = 40;
  std::vector<Buffer> buffers;
  buffers.reserve(kCallCount);
  std::vector<MPI_Request> requests(kCallCount);
  for (int call = 0; call < kCallCount; ++call) {
    buffers.emplace_back(create_values(rank_, call, call * 200), stride_);
    MPI_Ibcast(buffers[call].get_base(), call * 200, type_, call % size_, communicator_, &requests[call]);
  }
  for (int call = kCallCount - 1; call >= 0; --call) {
    MPI_Wait(&requests[call], MPI_STATUS_IGNORE);
    EXPECT_TRUE(buffers[call].matches(create_values(call % size_, call, call * 200)));
  }
}

TEST_P(RequestTest, PersistentCallsRestartInAnyOrder) {
  std::array<int, 2> inputs{};
  std::array<int, 2> sums{};
  std::array<MPI_Request, 2> requests{};
  for (int call = 0; call < 2; ++call)
    MPI_Allreduce_init(&inputs.at(call), &sums.at(call), 1, MPI_INT, MPI_SUM, communicator_, MPI_INFO_NULL,
                       &requests.at(call));
  if (rank_ % 2 == 1) std::ranges::reverse(requests);
  for (int step = 0; step < 20; ++step) {
    inputs = {step, -step};
    MPI_Startall(2, requests.data());
    MPI_Barrier(communicator_);
    MPI_Waitall(2, requests.data(), MPI_STATUSES_IGNORE);
    EXPECT_EQ(sums, (std::array{step * size_, -step * size_}));
  }
  for (MPI_Request& request : requests) MPI_Request_free(&request);
}

TEST_P(RequestTest, CallOutlivesItsCommunicatorAndDatatype) {
  constexpr int kCount = 30'000;
  Buffer buffer(create_values(rank_, 0, kCount), stride_);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Ibcast(buffer.get_base(), kCount, type_, 0, communicator_, &request);
  MPI_Type_free(&type_);
  type_ = MPI_UINT64_T;
  MPI_Comm_free(&communicator_);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  EXPECT_TRUE(buffer.matches(create_values(0, 0, kCount)));
}

}  // namespace
}  // namespace libra::test
