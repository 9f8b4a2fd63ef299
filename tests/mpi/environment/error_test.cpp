#include "mpi/support/mpi_test.h"

namespace libra::test {
namespace {

std::vector<MPI_Comm> handled_communicators;

void record_error(MPI_Comm* communicator, int* /*code*/, ...) { handled_communicators.push_back(*communicator); }

class ErrorHandlerTest : public testing::Test {
 protected:
  void SetUp() override {
    handled_communicators.clear();
    MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
    MPI_Comm_create_errhandler(record_error, &handler);
    MPI_Comm_set_errhandler(communicator, handler);
    MPI_Errhandler copy = handler;
    MPI_Errhandler_free(&copy);
  }
  void TearDown() override {
    MPI_Comm_free(&communicator);
    EXPECT_MPI_ERROR(MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler), MPI_ERR_ERRHANDLER);
  }

  MPI_Comm communicator = MPI_COMM_NULL;
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
};

TEST_F(ErrorHandlerTest, OutlivesTheProgramsReference) {
  MPI_Errhandler current;
  MPI_Comm_get_errhandler(communicator, &current);
  EXPECT_EQ(current, handler);
  MPI_Errhandler_free(&current);
  current = handler;
  EXPECT_MPI_ERROR(MPI_Errhandler_free(&current), MPI_ERR_ERRHANDLER);
  EXPECT_EQ(MPI_Comm_call_errhandler(communicator, MPI_ERR_OTHER), MPI_SUCCESS);
  EXPECT_THAT(handled_communicators, testing::ElementsAre(communicator));
}

TEST_F(ErrorHandlerTest, IsInheritedByNewCommunicators) {
  MPI_Comm child;
  MPI_Comm_split(communicator, 0, 0, &child);
  EXPECT_EQ(get_error_class(MPI_Send(nullptr, 0, MPI_INT, 0, -1, child)), MPI_ERR_TAG);
  EXPECT_THAT(handled_communicators, testing::ElementsAre(child));
  MPI_Comm_free(&child);
}

TEST_F(ErrorHandlerTest, GetsTheErrorsOfItsCommunicatorsRequests) {
  const int value = 0;
  MPI_Request request;
  MPI_Isendrecv(&value, 1, MPI_INT, get_rank(), 0, nullptr, 0, MPI_INT, get_rank(), 0, communicator, &request);
  EXPECT_EQ(get_error_class(MPI_Wait(&request, MPI_STATUS_IGNORE)), MPI_ERR_TRUNCATE);
  EXPECT_THAT(handled_communicators, testing::ElementsAre(communicator));
}

TEST(ErrorCodeTest, EveryClassHasAText) {
  for (int error_class = MPI_SUCCESS; error_class <= MPI_ERR_ABI; ++error_class) {
    EXPECT_EQ(get_error_class(error_class), error_class);
    EXPECT_NE(get_error_string(error_class), "");
  }
  EXPECT_EQ(get_error_string(MPIX_ERR_DEADLOCK), "deadlock");
  int error_class = 0;
  EXPECT_MPI_ERROR(MPI_Error_class(-5, &error_class), MPI_ERR_ARG, "errorcode = -5");
}

TEST(ErrorCodeTest, CodesKeepTheirClassAfterManyErrors) {
  int first_code = MPI_SUCCESS;
  EXPECT_MPI_ERROR(first_code = MPI_Send(nullptr, 0, MPI_INT, 0, -7, MPI_COMM_WORLD), MPI_ERR_TAG);
  for (int count = -1; count > -1000; --count) {
    EXPECT_MPI_ERROR(MPI_Send(nullptr, count, MPI_INT, 0, 0, MPI_COMM_WORLD), MPI_ERR_COUNT,
                     std::to_string(count) + " is");
  }
  EXPECT_EQ(get_error_string(first_code), "MPI_Send: tag = -7 is negative");
}

TEST(ErrorCodeTest, ProgramAddsAndRemovesClassesAndCodes) {
  int error_class = 0;
  int code = 0;
  MPI_Add_error_class(&error_class);
  MPI_Add_error_code(error_class, &code);
  MPI_Add_error_string(code, "the tide table is missing");
  EXPECT_GT(error_class, MPIX_ERR_DEADLOCK);
  EXPECT_EQ(get_error_class(code), error_class);
  EXPECT_EQ(get_error_string(code), "the tide table is missing");
  int* last_used_code = nullptr;
  int is_set = 0;
  MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_LASTUSEDCODE, &last_used_code, &is_set);
  EXPECT_GE(*last_used_code, error_class);
  EXPECT_MPI_ERROR(MPI_Add_error_string(MPI_ERR_TAG, "text"), MPI_ERR_ARG);
  EXPECT_MPI_ERROR(MPI_Remove_error_class(error_class), MPI_ERR_OTHER, "still has");
  MPI_Remove_error_string(code);
  MPI_Remove_error_code(code);
  MPI_Remove_error_class(error_class);
  EXPECT_MPI_ERROR(MPI_Error_class(code, &error_class), MPI_ERR_ARG);
}

TEST(UnsupportedFunctionTest, RaisesItsName) {
  MPI_Comm joined;
  MPI_Session session;
  int level = 0;
  constexpr int kExpected = MPI_ERR_UNSUPPORTED_OPERATION;
  EXPECT_MPI_ERROR(MPI_Comm_join(0, &joined), kExpected, "MPI_Comm_join");
  EXPECT_EQ(get_error_class(MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_RETURN, &session)), kExpected);
  EXPECT_EQ(get_error_class(MPI_T_init_thread(MPI_THREAD_SINGLE, &level)), kExpected);
}

}  // namespace
}  // namespace libra::test
