// Callbacks and freed objects at MPI_THREAD_MULTIPLE.
#include <atomic>
#include <cfenv>
#include <future>
#include <thread>

#include "mpi/support/ring_messages.h"

namespace libra::test {
namespace {

std::atomic<int> callback_count{0};

// Never returns if the caller holds the library lock.
void call_mpi_on_another_thread() {
  std::jthread([] { get_rank(); }).join();
  ++callback_count;
}

void throw_from_handler(MPI_Comm* /*communicator*/, int* /*code*/, ...) {
  call_mpi_on_another_thread();
  throw std::domain_error("from the handler");
}

class UnlockedCallbackTest : public testing::Test {
 protected:
  void SetUp() override {
    callback_count = 0;
    MPI_Comm_dup(MPI_COMM_WORLD, &communicator_);
  }
  void TearDown() override { MPI_Comm_free(&communicator_); }

  MPI_Comm communicator_ = MPI_COMM_NULL;
};

TEST_F(UnlockedCallbackTest, AttributeCallbacks) {
  const auto copy_value = [](MPI_Comm, int, void*, void*, void*, int* is_copied) {
    call_mpi_on_another_thread();
    *is_copied = 0;
    return int{MPI_SUCCESS};
  };
  const auto delete_value = [](MPI_Comm, int, void*, void*) {
    call_mpi_on_another_thread();
    return int{MPI_SUCCESS};
  };
  int key = MPI_KEYVAL_INVALID;
  MPI_Comm_create_keyval(copy_value, delete_value, &key, nullptr);
  MPI_Comm_set_attr(communicator_, key, nullptr);
  MPI_Comm duplicate = MPI_COMM_NULL;
  MPI_Comm_dup(communicator_, &duplicate);
  MPI_Comm_free(&duplicate);
  MPI_Comm_delete_attr(communicator_, key);
  MPI_Comm_free_keyval(&key);
  EXPECT_EQ(callback_count, 2);
}

TEST_F(UnlockedCallbackTest, ErrorHandlerThatThrows) {
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  MPI_Comm_create_errhandler(throw_from_handler, &handler);
  MPI_Comm_set_errhandler(communicator_, handler);
  MPI_Errhandler_free(&handler);
  EXPECT_THROW(MPI_Send(nullptr, -1, MPI_INT, 0, 0, communicator_), std::domain_error);
  call_mpi_on_another_thread();
  EXPECT_EQ(callback_count, 2);
}

TEST_F(UnlockedCallbackTest, GeneralizedRequestCallbacks) {
  const auto callback = [](void*, auto...) {
    call_mpi_on_another_thread();
    return int{MPI_SUCCESS};
  };
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Grequest_start(callback, callback, callback, nullptr, &request);
  MPI_Cancel(&request);
  MPI_Grequest_complete(request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  EXPECT_EQ(callback_count, 3);
}

TEST_F(UnlockedCallbackTest, UserOperationWhileAnotherThreadPolls) {
  const auto add = [](void* input, void* inout, int*, MPI_Datatype*) {
    std::jthread([] {
      int is_found = 0;
      MPI_Iprobe(0, 0, MPI_COMM_SELF, &is_found, MPI_STATUS_IGNORE);
    }).join();
    *static_cast<int*>(inout) += *static_cast<int*>(input);
  };
  MPI_Op operation = MPI_OP_NULL;
  MPI_Op_create(add, 1, &operation);
  for (int iteration = 0; iteration < 20; ++iteration) {
    int sums[2] = {1, 1};
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Iallreduce(MPI_IN_PLACE, &sums[0], 1, MPI_INT, operation, communicator_, &request);
    MPI_Allreduce(MPI_IN_PLACE, &sums[1], 1, MPI_INT, operation, communicator_);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    EXPECT_THAT(sums, testing::Each(get_size()));
  }
  MPI_Op_free(&operation);
}

thread_local bool is_reducing_thread = false;

// Bit 0 of the result tells whether the operation always ran with upward rounding, bit 1 whether on its thread.
void record_caller_state(void* input, void* inout, int* count, MPI_Datatype* /*type*/) {
  const int state = (std::fegetround() == FE_UPWARD ? 1 : 0) | (is_reducing_thread ? 2 : 0);
  for (int index = 0; index < *count; ++index)
    static_cast<int*>(inout)[index] &= static_cast<int*>(input)[index] & state;
}

TEST(UserOperationTest, RunsInTheCallersModeWhileAnotherThreadListens) {
  MPI_Op operation = MPI_OP_NULL;
  MPI_Op_create(record_caller_state, 1, &operation);
  const std::jthread listener([] { MPI_Recv(nullptr, 0, MPI_INT, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE); });
  is_reducing_thread = true;
  std::fesetround(FE_UPWARD);
  int blocking_state = 3;
  int nonblocking_state = 3;
  for (int iteration = 0; iteration < 100; ++iteration) {
    MPI_Allreduce(MPI_IN_PLACE, &blocking_state, 1, MPI_INT, operation, MPI_COMM_WORLD);
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Iallreduce(MPI_IN_PLACE, &nonblocking_state, 1, MPI_INT, operation, MPI_COMM_WORLD, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  std::fesetround(FE_TONEAREST);
  MPI_Send(nullptr, 0, MPI_INT, 0, 0, MPI_COMM_SELF);
  MPI_Op_free(&operation);
  EXPECT_EQ(blocking_state, 3);
  EXPECT_EQ(nonblocking_state & 1, 1);
}

TEST(FreedCommunicatorTest, BlockedExchangeKeepsItsCommunicator) {
  if (get_size() == 1) GTEST_SKIP() << "needs a peer";
  MPI_Comm communicator = MPI_COMM_NULL;
  MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
  std::future<int> source;
  if (get_rank() == 1) {
    source = std::async(std::launch::async, [communicator] {
      MPI_Status status;
      MPI_Sendrecv(nullptr, 0, MPI_INT, 0, 0, nullptr, 0, MPI_INT, MPI_ANY_SOURCE, 0, communicator, &status);
      return status.MPI_SOURCE;
    });
  }
  // The first barrier ends only when rank 1 is inside MPI_Sendrecv, and the second when it has freed the handle.
  if (get_rank() == 0) MPI_Recv(nullptr, 0, MPI_INT, 1, 0, communicator, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
  if (get_rank() != 0) MPI_Comm_free(&communicator);
  MPI_Comm reversed = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, 0, -get_rank(), &reversed);
  MPI_Barrier(MPI_COMM_WORLD);
  if (get_rank() == 0) {
    MPI_Send(nullptr, 0, MPI_INT, 1, 0, communicator);
    MPI_Comm_free(&communicator);
  }
  EXPECT_EQ(source.valid() ? source.get() : 0, 0);
  MPI_Comm_free(&reversed);
}

}  // namespace
}  // namespace libra::test
