#include <iostream>

#include "mpi/support/mpi_test.h"

namespace {

// Prints failures with their rank, and keeps the messages of consecutive tests apart.
class RankListener : public testing::EmptyTestEventListener {
 public:
  explicit RankListener(int rank) : rank_(rank) {}

  void OnTestPartResult(const testing::TestPartResult& result) override {
    if (result.failed()) std::cerr << (testing::Message() << "rank " << rank_ << ": " << result).GetString();
  }
  void OnTestEnd(const testing::TestInfo& /*test*/) override { MPI_Barrier(MPI_COMM_WORLD); }

 private:
  int rank_;
};

}  // namespace

int main(int argument_count, char** arguments) {
  int provided_level = 0;
  MPI_Init_thread(&argument_count, &arguments, THREAD_LEVEL, &provided_level);
  libra::test::install_test_error_handler();
  testing::InitGoogleMock(&argument_count, arguments);
  testing::TestEventListeners& listeners = testing::UnitTest::GetInstance()->listeners();
  const int rank = libra::test::get_rank();
  if (rank != 0) delete listeners.Release(listeners.default_result_printer());
  listeners.Append(new RankListener(rank));
  const int exit_status = RUN_ALL_TESTS();
  return MPI_Finalize() == MPI_SUCCESS ? exit_status : 1;
}
