// Calls that another thread makes on an object while one of its callbacks runs.
#include <functional>
#include <thread>
#include <utility>
#include <vector>

#include "mpi/support/ring_messages.h"

namespace libra::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

std::function<void()> concurrent_action;

// Called by a callback. The action runs once.
void run_concurrent_action() {
  if (concurrent_action) std::jthread(std::exchange(concurrent_action, nullptr)).join();
}

class ConcurrentAttributeTest : public testing::Test {
 protected:
  void SetUp() override {
    const auto copy_value = [](MPI_Datatype, int, void*, void*, void*, int* is_copied) {
      run_concurrent_action();
      *is_copied = 0;
      return int{MPI_SUCCESS};
    };
    const auto delete_value = [](MPI_Datatype, int, void* value, void* state) {
      auto& test = *static_cast<ConcurrentAttributeTest*>(state);
      run_concurrent_action();
      if (std::exchange(test.should_fail_, false)) return int{MPI_ERR_OTHER};
      test.deleted_values_.push_back(static_cast<int*>(value));
      return int{MPI_SUCCESS};
    };
    MPI_Type_create_keyval(copy_value, delete_value, &key_, this);
    MPI_Type_dup(MPI_INT, &type_);
    set_value(first_);
  }
  void TearDown() override {
    MPI_Type_free(&type_);
    MPI_Type_free_keyval(&key_);
  }

  int set_value(int& value) { return MPI_Type_set_attr(type_, key_, &value); }
  int* get_value() const {
    int* value = nullptr;
    int is_found = 0;
    MPI_Type_get_attr(type_, key_, static_cast<void*>(&value), &is_found);
    return value;
  }

  int key_ = MPI_KEYVAL_INVALID;
  MPI_Datatype type_ = MPI_DATATYPE_NULL;
  int first_ = 0;
  int second_ = 0;
  int third_ = 0;
  bool should_fail_ = false;
  std::vector<int*> deleted_values_;
};

TEST_F(ConcurrentAttributeTest, TwoReplacementsDeleteEachValueOnce) {
  concurrent_action = [this] { set_value(third_); };
  set_value(second_);
  EXPECT_THAT(deleted_values_, UnorderedElementsAre(&first_, &second_));
  EXPECT_EQ(get_value(), &third_);
}

TEST_F(ConcurrentAttributeTest, TwoDeletionsDeleteTheValueOnce) {
  concurrent_action = [this] { MPI_Type_delete_attr(type_, key_); };
  MPI_Type_delete_attr(type_, key_);
  EXPECT_THAT(deleted_values_, ElementsAre(&first_));
}

TEST_F(ConcurrentAttributeTest, AnotherThreadNeverReadsTheValueThatIsBeingDeleted) {
  concurrent_action = [this] { EXPECT_EQ(get_value(), &second_); };
  set_value(second_);
}

TEST_F(ConcurrentAttributeTest, ValueIsDeletedOnlyAfterItsCopyCallback) {
  concurrent_action = [this] {
    set_value(second_);
    EXPECT_THAT(deleted_values_, IsEmpty());
  };
  MPI_Datatype duplicate = MPI_DATATYPE_NULL;
  MPI_Type_dup(type_, &duplicate);
  MPI_Type_free(&duplicate);
  EXPECT_THAT(deleted_values_, ElementsAre(&first_));
  EXPECT_EQ(get_value(), &second_);
}

TEST_F(ConcurrentAttributeTest, FailedReplacementKeepsThePreviousValue) {
  should_fail_ = true;
  EXPECT_MPI_ERROR(set_value(second_), MPI_ERR_OTHER);
  EXPECT_EQ(get_value(), &first_);
}

TEST(ConcurrentCancellationTest, RequestCompletesOnlyAfterItsCancelCallback) {
  const auto cancel_request = [](void* request, int) {
    MPI_Grequest_complete(*static_cast<MPI_Request*>(request));
    run_concurrent_action();
    return int{MPI_SUCCESS};
  };
  const auto return_success = [](void*, auto...) { return int{MPI_SUCCESS}; };
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Grequest_start(return_success, return_success, cancel_request, static_cast<void*>(&request), &request);
  int is_complete = 0;
  concurrent_action = [&] { MPI_Request_get_status(request, &is_complete, MPI_STATUS_IGNORE); };
  MPI_Cancel(&request);
  EXPECT_EQ(is_complete, 0);
  MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
  EXPECT_EQ(is_complete, 1);
}

TEST(ConcurrentCancellationTest, OnlyTheCancelCallbackSeesItsOwnCompletion) {
  const auto cancel_request = [](void* state, int) {
    MPI_Request request = *static_cast<MPI_Request*>(state);
    MPI_Grequest_complete(request);
    int is_complete = 0;
    MPI_Request_get_status(request, &is_complete, MPI_STATUS_IGNORE);
    EXPECT_EQ(is_complete, 1);
    std::jthread([&] { MPI_Request_get_status(request, &is_complete, MPI_STATUS_IGNORE); }).join();
    EXPECT_EQ(is_complete, 0);
    return int{MPI_SUCCESS};
  };
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Grequest_start(nullptr, nullptr, cancel_request, static_cast<void*>(&request), &request);
  MPI_Cancel(&request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

TEST(ConcurrentCancellationTest, CancelCallbackCanFreeItsRequestWithATest) {
  struct State {
    MPI_Request request = MPI_REQUEST_NULL;
    int is_complete = 0;
    int free_count = 0;
  } state;
  const auto cancel_request = [](void* pointer, int) {
    State& state = *static_cast<State*>(pointer);
    MPI_Grequest_complete(state.request);
    return MPI_Test(&state.request, &state.is_complete, MPI_STATUS_IGNORE);
  };
  const auto free_state = [](void* pointer) {
    ++static_cast<State*>(pointer)->free_count;
    return int{MPI_SUCCESS};
  };
  MPI_Grequest_start(nullptr, free_state, cancel_request, &state, &state.request);
  MPI_Cancel(&state.request);
  EXPECT_EQ(state.is_complete, 1);
  EXPECT_EQ(state.free_count, 1);
}

// AddressSanitizer detects the use of a freed operation or datatype.
TEST(ConcurrentReductionTest, LocalReductionKeepsItsOperationAndDatatype) {
  const auto add = [](void* input, void* inout, int*, MPI_Datatype* type) {
    run_concurrent_action();
    int size = 0;
    MPI_Type_size(*type, &size);
    *static_cast<int*>(inout) += *static_cast<int*>(input) + size;
  };
  MPI_Op operation = MPI_OP_NULL;
  MPI_Op_create(add, 1, &operation);
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_dup(MPI_INT, &type);
  concurrent_action = [&] {
    MPI_Op_free(&operation);
    MPI_Type_free(&type);
  };
  const int input = 1;
  int result = 2;
  MPI_Reduce_local(&input, &result, 1, type, operation);
  EXPECT_EQ(result, 3 + int{sizeof(int)});
}

}  // namespace
}  // namespace libra::test
