// A call with an invalid argument is rejected before it takes part in anything, so later calls still match.
#include "mpi/collective/fixture.h"

namespace libra::test {
namespace {

class CollectiveArgumentTest : public testing::Test {
 protected:
  const int size_ = get_size();
  std::vector<int> input_ = std::vector<int>(size_);
  std::vector<int> output_ = std::vector<int>(size_);
  std::vector<int> counts_ = std::vector<int>(size_, 1);
};

TEST_F(CollectiveArgumentTest, RejectsInvalidRoot) {
  for (const int root : {size_, -1, MPI_ROOT, MPI_PROC_NULL}) {
    EXPECT_MPI_ERROR(MPI_Bcast(input_.data(), 1, MPI_INT, root, MPI_COMM_WORLD), MPI_ERR_ROOT, std::to_string(root));
  }
}

TEST_F(CollectiveArgumentTest, RejectsOperationThatIsUndefinedForTheDatatype) {
  EXPECT_MPI_ERROR(MPI_Allreduce(input_.data(), output_.data(), 1, MPI_FLOAT, MPI_BAND, MPI_COMM_WORLD), MPI_ERR_OP,
                   "MPI_BAND");
  EXPECT_MPI_ERROR(MPI_Scan(input_.data(), output_.data(), 1, MPI_INT, MPI_REPLACE, MPI_COMM_WORLD), MPI_ERR_OP);
}

TEST_F(CollectiveArgumentTest, RejectsAliasedBuffers) {
  int* data = input_.data();
  const int rank = get_rank();
  EXPECT_MPI_ERROR(MPI_Gather(data + rank, 1, MPI_INT, data, 1, MPI_INT, rank, MPI_COMM_WORLD), MPI_ERR_BUFFER);
  EXPECT_MPI_ERROR(MPI_Scatter(data, 1, MPI_INT, data + rank, 1, MPI_INT, rank, MPI_COMM_WORLD), MPI_ERR_BUFFER);
  EXPECT_MPI_ERROR(MPI_Allgather(data + rank, 1, MPI_INT, data, 1, MPI_INT, MPI_COMM_WORLD), MPI_ERR_BUFFER);
  EXPECT_MPI_ERROR(MPI_Allreduce(data, data, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD), MPI_ERR_BUFFER, "MPI_IN_PLACE");
  EXPECT_MPI_ERROR(MPI_Alltoall(data, 1, MPI_INT, data, 1, MPI_INT, MPI_COMM_WORLD), MPI_ERR_BUFFER, "MPI_IN_PLACE");
  EXPECT_MPI_ERROR(MPI_Reduce_scatter(data, data, counts_.data(), MPI_INT, MPI_SUM, MPI_COMM_WORLD), MPI_ERR_BUFFER);
}

TEST_F(CollectiveArgumentTest, RejectsNullBuffers) {
  EXPECT_MPI_ERROR(MPI_Exscan(MPI_IN_PLACE, nullptr, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD), MPI_ERR_BUFFER, "recvbuf");
  EXPECT_MPI_ERROR(MPI_Reduce_scatter(nullptr, output_.data(), counts_.data(), MPI_INT, MPI_SUM, MPI_COMM_WORLD),
                   MPI_ERR_BUFFER, "sendbuf");
}

TEST_F(CollectiveArgumentTest, RejectsInvalidCounts) {
  counts_.back() = -2;
  EXPECT_MPI_ERROR(MPI_Reduce_scatter(input_.data(), output_.data(), counts_.data(), MPI_INT, MPI_SUM, MPI_COMM_WORLD),
                   MPI_ERR_COUNT, "-2");
  EXPECT_MPI_ERROR(
      MPI_Reduce_scatter_block_c(input_.data(), output_.data(), MPI_Count{1} << 60, MPI_INT, MPI_SUM, MPI_COMM_WORLD),
      MPI_ERR_COUNT);
}

TEST_F(CollectiveArgumentTest, RejectsCommunicatorOfTheWrongKind) {
  EXPECT_MPI_ERROR(MPI_Neighbor_alltoall(input_.data(), 1, MPI_INT, output_.data(), 1, MPI_INT, MPI_COMM_WORLD),
                   MPI_ERR_TOPOLOGY);
  MPI_Comm intercommunicator = create_communicator(Shape::kIntercommunicator);
  EXPECT_MPI_ERROR(MPI_Scan(input_.data(), output_.data(), 1, MPI_INT, MPI_SUM, intercommunicator), MPI_ERR_COMM,
                   "intercommunicator");
  MPI_Comm_free(&intercommunicator);
}

}  // namespace
}  // namespace libra::test
