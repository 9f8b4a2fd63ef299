#include "mpi/datatype/fixture.h"

namespace libra::test {
namespace {

using OperationTest = DatatypeTest;

// A noncommutative operation on contiguous ints, which takes their number from the datatype.
template <typename Count>
void append_digits(void* input, void* inout, Count* count, MPI_Datatype* type) {
  int size = 0;
  MPI_Type_size(*type, &size);
  for (std::size_t index = 0; index < *count * size / sizeof(int); ++index) {
    int& digits = static_cast<int*>(inout)[index];
    digits = std::stoi(std::to_string(static_cast<int*>(input)[index]) + std::to_string(digits));
  }
}

TEST_F(OperationTest, ReducesLocallyWithAPredefinedOperation) {
  Integers pairs{5, 0, 5, 0};
  MPI_Reduce_local(Integers{4, 1, 6, 1}.data(), pairs.data(), 2, MPI_2INT, MPI_MAXLOC);
  EXPECT_EQ(pairs, (Integers{5, 0, 6, 1}));
  MPI_Reduce_local_c(Integers{1, 2, 3, 4}.data(), pairs.data(), 4, MPI_INT, MPI_SUM);
  EXPECT_EQ(pairs, (Integers{6, 2, 9, 5}));
}

TEST_F(OperationTest, UserOperationGetsItsOperandsInOrder) {
  MPI_Op operations[2];
  MPI_Op_create(append_digits<int>, 0, &operations[0]);
  MPI_Op_create_c(append_digits<MPI_Count>, 0, &operations[1]);
  for (MPI_Op& operation : operations) {
    Integers values{3, 4};
    MPI_Reduce_local(Integers{1, 2}.data(), values.data(), 2, MPI_INT, operation);
    EXPECT_EQ(values, (Integers{13, 24}));
    int is_commutative = 1;
    MPI_Op_commutative(operation, &is_commutative);
    EXPECT_EQ(is_commutative, 0);
    MPI_Op_free(&operation);
  }
}

TEST_F(OperationTest, UserOperationCanQueryATypeThatTheProgramHasFreed) {
  MPI_Datatype type;
  MPI_Type_contiguous(2, MPI_INT, &type);
  MPI_Type_commit(&type);
  MPI_Op operation;
  MPI_Op_create(append_digits<int>, 0, &operation);
  Integers values(2, get_rank() + 1);
  MPI_Request request;
  MPI_Allreduce_init(MPI_IN_PLACE, values.data(), 1, type, operation, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
  MPI_Datatype stale_type = type;
  MPI_Type_free(&type);
  MPI_Op_free(&operation);
  MPI_Start(&request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  EXPECT_EQ(values, Integers(2, std::stoi(std::string("123456789", get_size()))));
  EXPECT_MPI_ERROR(MPI_Type_commit(&stale_type), MPI_ERR_TYPE);
  MPI_Request_free(&request);
}

}  // namespace
}  // namespace libra::test
