#include "mpi/support/ring_messages.h"

namespace libra::test {
namespace {

class GeneralizedRequestTest : public testing::Test {
 protected:
  void SetUp() override {
    const auto query = [](void* state, MPI_Status* status) {
      status->MPI_TAG = 9;
      MPI_Status_set_elements(status, MPI_INT, 3);
      return record_call(state, "query");
    };
    const auto free = [](void* state) { return record_call(state, "free"); };
    const auto cancel = [](void* state, int is_complete) {
      return record_call(state, is_complete != 0 ? "late cancel" : "cancel");
    };
    MPI_Grequest_start(query, free, cancel, this, &request);
  }

  static int record_call(void* state, const char* name) {
    auto& test = *static_cast<GeneralizedRequestTest*>(state);
    test.calls.emplace_back(name);
    return test.callback_result;
  }

  MPI_Request request = MPI_REQUEST_NULL;
  std::vector<std::string> calls;
  int callback_result = MPI_SUCCESS;
};

TEST_F(GeneralizedRequestTest, WaitQueriesAndThenFrees) {
  int is_complete = 1;
  MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
  EXPECT_EQ(is_complete, 0);
  MPI_Cancel(&request);
  MPI_Grequest_complete(request);
  MPI_Status status;
  MPI_Wait(&request, &status);
  EXPECT_EQ(status.MPI_TAG, 9);
  EXPECT_EQ(get_int_count(status), 3);
  EXPECT_THAT(calls, testing::ElementsAre("cancel", "query", "free"));
}

TEST_F(GeneralizedRequestTest, FreeWaitsForCompletion) {
  MPI_Request copy = request;
  MPI_Request_free(&request);
  EXPECT_THAT(calls, testing::IsEmpty());
  MPI_Grequest_complete(copy);
  EXPECT_THAT(calls, testing::ElementsAre("free"));
  EXPECT_MPI_ERROR(MPI_Grequest_complete(copy), MPI_ERR_REQUEST);
}

TEST_F(GeneralizedRequestTest, WaitReturnsTheErrorOfACallback) {
  callback_result = MPI_ERR_IO;
  MPI_Grequest_complete(request);
  EXPECT_MPI_ERROR(MPI_Wait(&request, MPI_STATUS_IGNORE), MPI_ERR_IO);
  EXPECT_THAT(calls, testing::ElementsAre("query", "free"));
}

}  // namespace
}  // namespace libra::test
