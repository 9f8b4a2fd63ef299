// The addresses and the special values of a collective's operands.
#include <array>
#include <cmath>
#include <vector>

#include "mpi/support/mpi_test.h"

namespace libra::test {
namespace {

TEST(OperandTest, LocationOfASignedZeroIsThatOfItsOwner) {
  struct Pair {
    double value;
    int index;
  };
  for (const MPI_Op operation : {MPI_MINLOC, MPI_MAXLOC}) {
    const double extremum = operation == MPI_MINLOC ? -0.0 : 0.0;
    Pair pair{get_rank() == 1 ? extremum : -extremum, get_rank()};
    MPI_Allreduce(MPI_IN_PLACE, &pair, 1, MPI_DOUBLE_INT, operation, MPI_COMM_WORLD);
    EXPECT_EQ(std::signbit(pair.value), std::signbit(extremum));
    EXPECT_EQ(pair.index, 1);
  }
}

struct alignas(64) Element {
  std::array<int, 16> values;
};

// The result is 1 only if all operands were aligned.
void check_alignment(void* input, void* inout, int* count, MPI_Datatype* /*type*/) {
  const bool is_aligned =
      (reinterpret_cast<std::uintptr_t>(input) | reinterpret_cast<std::uintptr_t>(inout)) % alignof(Element) == 0;
  for (int index = 0; index < *count * 16; ++index) {
    static_cast<int*>(inout)[index] &= is_aligned ? static_cast<int*>(input)[index] : 0;
  }
}

TEST(OperandTest, UserOperationGetsAlignedOperands) {
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_contiguous(16, MPI_INT, &type);
  MPI_Type_commit(&type);
  MPI_Op operation = MPI_OP_NULL;
  MPI_Op_create(check_alignment, 1, &operation);
  for (const int count : {1, 3, 100, 5000}) {
    const std::vector<Element> input(count, {{1}});
    std::vector<Element> output(count);
    MPI_Allreduce(input.data(), output.data(), count, type, operation, MPI_COMM_WORLD);
    EXPECT_TRUE(std::ranges::all_of(output, [](const Element& element) { return element.values[0] == 1; }));
  }
  MPI_Op_free(&operation);
  MPI_Type_free(&type);
}

TEST(OperandTest, OneAddressForBothBuffersIsRefusedAtEveryRoot) {
  std::vector<int> values(get_size());
  int* const data = values.data();
  EXPECT_MPI_ERROR(MPI_Gather(data, 1, MPI_INT, data, 1, MPI_INT, get_rank(), MPI_COMM_WORLD), MPI_ERR_BUFFER);
  EXPECT_MPI_ERROR(MPI_Scatter(data, 1, MPI_INT, data, 1, MPI_INT, get_rank(), MPI_COMM_WORLD), MPI_ERR_BUFFER);
  std::vector<int> counts(get_size());
  counts.back() = 1;
  const std::vector<int> offsets(get_size());
  EXPECT_MPI_ERROR(MPI_Alltoallv(data, counts.data(), offsets.data(), MPI_INT, data, counts.data(), offsets.data(),
                                 MPI_INT, MPI_COMM_WORLD),
                   MPI_ERR_BUFFER);
}

TEST(OperandTest, OneAddressForBothBuffersIsRefusedWithDifferentDatatypes) {
  std::vector<int> values(get_size());
  MPI_Datatype duplicate = MPI_DATATYPE_NULL;
  MPI_Type_dup(MPI_INT, &duplicate);
  EXPECT_MPI_ERROR(MPI_Alltoall(values.data(), 1, MPI_INT, values.data(), 1, duplicate, MPI_COMM_WORLD),
                   MPI_ERR_BUFFER);
  MPI_Type_free(&duplicate);
}

// The first calls use messages, and the later ones the shared-memory stage.
TEST(OperandTest, AllreduceGivesIdenticalResultsWithDifferentUserOperations) {
  const auto add_with_rank = [](void* input, void* inout, int* count, MPI_Datatype*) {
    const int rank = get_rank();
    for (int index = 0; index < *count; ++index)
      static_cast<int*>(inout)[index] += static_cast<int*>(input)[index] + rank;
  };
  MPI_Op operation = MPI_OP_NULL;
  MPI_Op_create(add_with_rank, 1, &operation);
  MPI_Comm communicator = MPI_COMM_NULL;
  MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
  for (const int count : {1, 100, 40'000, 1, 1, 1, 60, 100, 1500, 40'000}) {
    std::vector<int> results(std::size_t{2} * count, 1);
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Iallreduce(MPI_IN_PLACE, &results[count], count, MPI_INT, operation, communicator, &request);
    MPI_Allreduce(MPI_IN_PLACE, results.data(), count, MPI_INT, operation, communicator);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    std::vector<int> root_results = results;
    MPI_Bcast(root_results.data(), 2 * count, MPI_INT, 0, MPI_COMM_WORLD);
    EXPECT_TRUE(results == root_results) << "count = " << count;
  }
  MPI_Comm_free(&communicator);
  MPI_Op_free(&operation);
}

TEST(OperandTest, OneAddressForBothBuffersIsRefusedInNeighborCollectives) {
  const int extent = get_size();
  const int is_periodic = 1;
  MPI_Comm ring = MPI_COMM_NULL;
  MPI_Cart_create(MPI_COMM_WORLD, 1, &extent, &is_periodic, 0, &ring);
  int values[2] = {};
  EXPECT_MPI_ERROR(MPI_Neighbor_alltoall(values, 1, MPI_INT, values, 1, MPI_INT, ring), MPI_ERR_BUFFER);
  EXPECT_MPI_ERROR(MPI_Neighbor_allgather(values, 1, MPI_INT, values, 1, MPI_INT, ring), MPI_ERR_BUFFER);
  MPI_Comm_free(&ring);
}

}  // namespace
}  // namespace libra::test
