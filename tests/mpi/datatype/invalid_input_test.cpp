#include <cstdint>

#include "mpi/datatype/fixture.h"

namespace libra::test {
namespace {

class InvalidInputTest : public DatatypeTest {
 protected:
  int create_subarray(int size, int subsize, int start, int order = MPI_ORDER_C) {
    return MPI_Type_create_subarray(1, &size, &subsize, &start, order, MPI_INT, add_type());
  }

  // An array of 10 elements on two ranks.
  int create_darray(int rank, int distribution, int argument, int process_count = 2) {
    const int size = 10;
    return MPI_Type_create_darray(2, rank, 1, &size, &distribution, &argument, &process_count, MPI_ORDER_C, MPI_INT,
                                  add_type());
  }

  int pack_two_integers(void* output, int output_size, int position, MPI_Datatype type = MPI_INT) {
    return MPI_Pack(input, 2, type, output, output_size, &position, MPI_COMM_WORLD);
  }

  int input[4] = {};
  int output[4] = {};
};

TEST_F(InvalidInputTest, ConstructorArguments) {
  EXPECT_MPI_ERROR(MPI_Type_contiguous(-1, MPI_INT, add_type()), MPI_ERR_COUNT, "count = -1");
  EXPECT_MPI_ERROR(MPI_Type_contiguous(1, MPI_DATATYPE_NULL, add_type()), MPI_ERR_TYPE, "oldtype");
  EXPECT_MPI_ERROR(MPI_Type_contiguous(1, MPI_INT, nullptr), MPI_ERR_ARG, "newtype");
  EXPECT_MPI_ERROR(MPI_Type_vector(1, -2, 1, MPI_INT, add_type()), MPI_ERR_ARG, "blocklength = -2");
  EXPECT_MPI_ERROR(MPI_Type_indexed(2, Integers{1, -3}.data(), input, MPI_INT, add_type()), MPI_ERR_ARG,
                   "array_of_blocklengths[1] = -3");
  EXPECT_MPI_ERROR(MPI_Type_indexed(2, input, nullptr, MPI_INT, add_type()), MPI_ERR_ARG, "array_of_displacements");
  EXPECT_MPI_ERROR(MPI_Type_create_struct(1, input, Addresses{0}.data(), Types{MPI_DATATYPE_NULL}.data(), add_type()),
                   MPI_ERR_TYPE, "array_of_types");
}

TEST_F(InvalidInputTest, SizesBeyond64Bits) {
  EXPECT_MPI_ERROR(MPI_Type_contiguous_c(INT64_MAX, MPI_INT, add_type()), MPI_ERR_COUNT, "overflows");
  EXPECT_MPI_ERROR(MPI_Type_vector_c(2, 1, INT64_MIN, MPI_INT, add_type()), MPI_ERR_COUNT, "overflows");
  EXPECT_MPI_ERROR(MPI_Type_create_resized(MPI_INT, INT64_MAX, 1, add_type()), MPI_ERR_COUNT, "overflows");
  MPI_Count size = 0;
  EXPECT_MPI_ERROR(MPI_Pack_size_c(INT64_MAX, MPI_INT, MPI_COMM_WORLD, &size), MPI_ERR_COUNT, "overflows");
}

TEST_F(InvalidInputTest, NestingBeyondTheLimit) {
  MPI_Datatype type = MPI_INT;
  for (int depth = 0; depth < 4096; ++depth) {
    MPI_Type_dup(type, add_type());
    type = commit_last_type();
  }
  EXPECT_MPI_ERROR(MPI_Type_dup(type, add_type()), MPI_ERR_TYPE, "nesting depth 4097");
}

TEST_F(InvalidInputTest, ArrayArguments) {
  EXPECT_MPI_ERROR(create_subarray(0, 0, 0), MPI_ERR_ARG, "array_of_sizes[0] = 0");
  EXPECT_MPI_ERROR(create_subarray(4, 5, 0), MPI_ERR_ARG, "array_of_subsizes[0] = 5");
  EXPECT_MPI_ERROR(create_subarray(4, 2, 3), MPI_ERR_ARG, "array_of_starts[0] = 3");
  EXPECT_MPI_ERROR(create_subarray(4, 2, 0, 99), MPI_ERR_ARG, "order = 99");
  EXPECT_MPI_ERROR(MPI_Type_create_subarray(0, input, input, input, MPI_ORDER_C, MPI_INT, add_type()), MPI_ERR_DIMS,
                   "ndims = 0");
  EXPECT_MPI_ERROR(create_darray(2, MPI_DISTRIBUTE_BLOCK, 5), MPI_ERR_RANK, "rank = 2");
  EXPECT_MPI_ERROR(create_darray(0, MPI_DISTRIBUTE_BLOCK, 4), MPI_ERR_ARG, "array_of_dargs[0] = 4");
  EXPECT_MPI_ERROR(create_darray(0, 99, 1), MPI_ERR_ARG, "array_of_distribs[0] = 99");
  EXPECT_MPI_ERROR(create_darray(0, MPI_DISTRIBUTE_CYCLIC, 1, 3), MPI_ERR_ARG, "array_of_psizes");
}

TEST_F(InvalidInputTest, FortranKinds) {
  EXPECT_MPI_ERROR(MPI_Type_create_f90_real(99, 1, add_type()), MPI_ERR_ARG, "p = 99");
  EXPECT_MPI_ERROR(MPI_Type_create_f90_integer(99, add_type()), MPI_ERR_ARG, "r = 99");
  EXPECT_MPI_ERROR(MPI_Type_match_size(MPI_TYPECLASS_REAL, 3, add_type()), MPI_ERR_ARG, "size = 3");
  EXPECT_MPI_ERROR(MPI_Type_match_size(0, 4, add_type()), MPI_ERR_ARG, "typeclass = 0");
}

TEST_F(InvalidInputTest, Contents) {
  MPI_Datatype inner;
  EXPECT_MPI_ERROR(MPI_Type_get_contents(MPI_INT, 4, 0, 1, output, nullptr, &inner), MPI_ERR_TYPE, "MPI_INT");
  MPI_Type_vector(1, 1, 1, MPI_INT, add_type());
  EXPECT_MPI_ERROR(MPI_Type_get_contents(commit_last_type(), 2, 0, 1, output, nullptr, &inner), MPI_ERR_ARG,
                   "max_integers = 2");
  MPI_Type_contiguous_c(1, MPI_INT, add_type());
  EXPECT_MPI_ERROR(MPI_Type_get_envelope(commit_last_type(), &output[0], &output[1], &output[2], &output[3]),
                   MPI_ERR_TYPE, "large-count");
}

TEST_F(InvalidInputTest, PackedBuffers) {
  EXPECT_MPI_ERROR(pack_two_integers(output, 16, 9), MPI_ERR_TRUNCATE, "position = 9");
  EXPECT_MPI_ERROR(pack_two_integers(output, 16, 17), MPI_ERR_ARG, "position = 17");
  EXPECT_MPI_ERROR(pack_two_integers(nullptr, 16, 0), MPI_ERR_BUFFER, "outbuf");
  MPI_Datatype* uncommitted = add_type();
  MPI_Type_contiguous(1, MPI_INT, uncommitted);
  EXPECT_MPI_ERROR(pack_two_integers(output, 16, 0, *uncommitted), MPI_ERR_TYPE, "not committed");
  int position = 0;
  EXPECT_MPI_ERROR(MPI_Unpack(input, 7, &position, output, 2, MPI_INT, MPI_COMM_WORLD), MPI_ERR_TRUNCATE, "inbuf");
  EXPECT_EQ(position, 0);
}

TEST_F(InvalidInputTest, ExternalRepresentation) {
  MPI_Aint position = 0;
  const long value = 1L << 31;
  EXPECT_MPI_ERROR(MPI_Pack_external("native", input, 1, MPI_INT, output, 16, &position), MPI_ERR_ARG, "native");
  EXPECT_MPI_ERROR(MPI_Pack_external("external32", &value, 1, MPI_LONG, output, 16, &position), MPI_ERR_VALUE_TOO_LARGE,
                   "MPI_LONG");
  EXPECT_MPI_ERROR(MPI_Unpack_external("external32", input, 3, &position, output, 1, MPI_INT), MPI_ERR_TRUNCATE);
}

TEST_F(InvalidInputTest, Operations) {
  MPI_Op operation;
  EXPECT_MPI_ERROR(MPI_Op_create(nullptr, 1, &operation), MPI_ERR_ARG, "user_fn");
  EXPECT_MPI_ERROR(MPI_Reduce_local(input, output, 1, MPI_INT, MPI_OP_NULL), MPI_ERR_OP);
  EXPECT_MPI_ERROR(MPI_Reduce_local(input, output, 1, MPI_FLOAT, MPI_BAND), MPI_ERR_OP,
                   "MPI_BAND is not defined for datatype MPI_FLOAT");
  EXPECT_MPI_ERROR(MPI_Reduce_local(input, output, 1, MPI_INT, MPI_MAXLOC), MPI_ERR_OP, "MPI_MAXLOC");
  EXPECT_MPI_ERROR(MPI_Reduce_local(output, output, 1, MPI_INT, MPI_SUM), MPI_ERR_BUFFER, "same address");
  EXPECT_MPI_ERROR(MPI_Reduce_local(MPI_IN_PLACE, output, 1, MPI_INT, MPI_SUM), MPI_ERR_BUFFER, "MPI_IN_PLACE");
}

}  // namespace
}  // namespace libra::test
