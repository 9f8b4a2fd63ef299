#include "mpi/datatype/fixture.h"

namespace libra::test {
namespace {

using LimitTest = DatatypeTest;

TEST_F(LimitTest, VectorCountsAsOneLevel) {
  MPI_Datatype type = MPI_INT;
  for (int depth = 0; depth < 4096; ++depth) {
    MPI_Datatype* const vector = add_type();
    ASSERT_EQ(MPI_Type_vector(1, 1, 1, type, vector), MPI_SUCCESS);
    type = *vector;
  }
  EXPECT_MPI_ERROR(MPI_Type_vector(1, 1, 1, type, add_type()), MPI_ERR_TYPE, "nesting depth 4097");
}

TEST_F(LimitTest, CountTimesExtentMustNotOverflow) {
  MPI_Type_create_resized(MPI_INT, 0, MPI_Aint{1} << 62, add_type());
  const MPI_Datatype type = commit_last_type();
  Integers input(5);
  Integers output(5);
  int position = 0;
  EXPECT_MPI_ERROR(MPI_Pack(input.data(), 5, type, output.data(), 20, &position, MPI_COMM_WORLD), MPI_ERR_COUNT,
                   "overflow");
}

}  // namespace
}  // namespace libra::test
