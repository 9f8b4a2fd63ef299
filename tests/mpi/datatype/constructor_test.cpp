// Each constructor, in its int and large-count forms: the elements that it selects and the contents that it records.

#include "mpi/datatype/fixture.h"

namespace libra::test {
namespace {

struct Contents {
  int combiner = 0;
  Integers integers;
  Addresses addresses;
  Counts large_counts;
  Types types{MPI_INT};

  auto list_members() const { return std::tie(combiner, integers, addresses, large_counts, types); }
};

Contents get_contents(MPI_Datatype type) {
  MPI_Count lengths[4] = {};
  int combiner = 0;
  MPI_Type_get_envelope_c(type, &lengths[0], &lengths[1], &lengths[2], &lengths[3], &combiner);
  Contents contents{combiner, Integers(lengths[0]), Addresses(lengths[1]), Counts(lengths[2]), Types(lengths[3])};
  MPI_Type_get_contents_c(type, lengths[0], lengths[1], lengths[2], lengths[3], contents.integers.data(),
                          contents.addresses.data(), contents.large_counts.data(), contents.types.data());
  return contents;
}

class ConstructorTest : public DatatypeTest {
 protected:
  // Checks the indices of an int array that two instances of the last type select.
  void expect_last_type(const Integers& expected_indices, const Contents& expected_contents) {
    MPI_Datatype type = commit_last_type();
    Integers indices(expected_indices.size());
    int position = 0;
    MPI_Pack(create_sequence(100).data(), 2, type, indices.data(), indices.size() * sizeof(int), &position,
             MPI_COMM_SELF);
    EXPECT_EQ(indices, expected_indices);
    EXPECT_EQ(get_contents(type).list_members(), expected_contents.list_members());
  }
};

TEST_F(ConstructorTest, Contiguous) {
  MPI_Type_contiguous(2, MPI_INT, add_type());
  expect_last_type({0, 1, 2, 3}, {MPI_COMBINER_CONTIGUOUS, {2}});
  MPI_Type_contiguous_c(2, MPI_INT, add_type());
  expect_last_type({0, 1, 2, 3}, {MPI_COMBINER_CONTIGUOUS, {}, {}, {2}});
}

TEST_F(ConstructorTest, Vector) {
  const Integers indices{0, 3, 4, 7};
  MPI_Type_vector(2, 1, 3, MPI_INT, add_type());
  expect_last_type(indices, {MPI_COMBINER_VECTOR, {2, 1, 3}});
  MPI_Type_vector_c(2, 1, 3, MPI_INT, add_type());
  expect_last_type(indices, {MPI_COMBINER_VECTOR, {}, {}, {2, 1, 3}});
  MPI_Type_create_hvector(2, 1, 12, MPI_INT, add_type());
  expect_last_type(indices, {MPI_COMBINER_HVECTOR, {2, 1}, {12}});
  MPI_Type_create_hvector_c(2, 1, 12, MPI_INT, add_type());
  expect_last_type(indices, {MPI_COMBINER_HVECTOR, {}, {}, {2, 1, 12}});
}

TEST_F(ConstructorTest, Indexed) {
  const Integers indices{5, 0, 1, 11, 6, 7};
  MPI_Type_indexed(2, Integers{1, 2}.data(), Integers{5, 0}.data(), MPI_INT, add_type());
  expect_last_type(indices, {MPI_COMBINER_INDEXED, {2, 1, 2, 5, 0}});
  MPI_Type_indexed_c(2, Counts{1, 2}.data(), Counts{5, 0}.data(), MPI_INT, add_type());
  expect_last_type(indices, {MPI_COMBINER_INDEXED, {}, {}, {2, 1, 2, 5, 0}});
  MPI_Type_create_hindexed(2, Integers{1, 2}.data(), Addresses{20, 0}.data(), MPI_INT, add_type());
  expect_last_type(indices, {MPI_COMBINER_HINDEXED, {2, 1, 2}, {20, 0}});
  MPI_Type_create_hindexed_c(2, Counts{1, 2}.data(), Counts{20, 0}.data(), MPI_INT, add_type());
  expect_last_type(indices, {MPI_COMBINER_HINDEXED, {}, {}, {2, 1, 2, 20, 0}});
}

TEST_F(ConstructorTest, IndexedBlock) {
  const Integers indices{5, 3, 8, 6};
  MPI_Type_create_indexed_block(2, 1, Integers{5, 3}.data(), MPI_INT, add_type());
  expect_last_type(indices, {MPI_COMBINER_INDEXED_BLOCK, {2, 1, 5, 3}});
  MPI_Type_create_indexed_block_c(2, 1, Counts{5, 3}.data(), MPI_INT, add_type());
  expect_last_type(indices, {MPI_COMBINER_INDEXED_BLOCK, {}, {}, {2, 1, 5, 3}});
  MPI_Type_create_hindexed_block(2, 1, Addresses{20, 12}.data(), MPI_INT, add_type());
  expect_last_type(indices, {MPI_COMBINER_HINDEXED_BLOCK, {2, 1}, {20, 12}});
  MPI_Type_create_hindexed_block_c(2, 1, Counts{20, 12}.data(), MPI_INT, add_type());
  expect_last_type(indices, {MPI_COMBINER_HINDEXED_BLOCK, {}, {}, {2, 1, 20, 12}});
}

TEST_F(ConstructorTest, StructIsPaddedToItsAlignment) {
  const Integers indices{0, 1, 2, 4, 5, 6};
  const Types members{MPI_DOUBLE, MPI_INT};
  MPI_Type_create_struct(2, Integers{1, 1}.data(), Addresses{0, 8}.data(), members.data(), add_type());
  expect_last_type(indices, {MPI_COMBINER_STRUCT, {2, 1, 1}, {0, 8}, {}, members});
  MPI_Type_create_struct_c(2, Counts{1, 1}.data(), Counts{0, 8}.data(), members.data(), add_type());
  expect_last_type(indices, {MPI_COMBINER_STRUCT, {}, {}, {2, 1, 1, 0, 8}, members});
}

TEST_F(ConstructorTest, Subarray) {
  MPI_Type_create_subarray(2, Integers{3, 4}.data(), Integers{2, 1}.data(), Integers{1, 2}.data(), MPI_ORDER_C, MPI_INT,
                           add_type());
  expect_last_type({6, 10, 18, 22}, {MPI_COMBINER_SUBARRAY, {2, 3, 4, 2, 1, 1, 2, MPI_ORDER_C}});
  MPI_Type_create_subarray_c(2, Counts{3, 4}.data(), Counts{2, 1}.data(), Counts{1, 2}.data(), MPI_ORDER_FORTRAN,
                             MPI_INT, add_type());
  expect_last_type({7, 8, 19, 20}, {MPI_COMBINER_SUBARRAY, {2, MPI_ORDER_FORTRAN}, {}, {3, 4, 2, 1, 1, 2}});
}

TEST_F(ConstructorTest, DistributedArray) {
  const Integers indices{2, 3, 8, 11, 12, 17};
  const int cyclic = MPI_DISTRIBUTE_CYCLIC;
  const int block_length = 2;
  const int rank_count = 3;
  MPI_Type_create_darray(3, 1, 1, Integers{9}.data(), &cyclic, &block_length, &rank_count, MPI_ORDER_C, MPI_INT,
                         add_type());
  expect_last_type(indices, {MPI_COMBINER_DARRAY, {3, 1, 1, 9, cyclic, 2, 3, MPI_ORDER_C}});
  MPI_Type_create_darray_c(3, 1, 1, Counts{9}.data(), &cyclic, &block_length, &rank_count, MPI_ORDER_C, MPI_INT,
                           add_type());
  expect_last_type(indices, {MPI_COMBINER_DARRAY, {3, 1, 1, cyclic, 2, 3, MPI_ORDER_C}, {}, {9}});
}

TEST_F(ConstructorTest, ResizedAndDuplicate) {
  MPI_Type_create_resized(MPI_INT, -4, 12, add_type());
  expect_last_type({0, 3}, {MPI_COMBINER_RESIZED, {}, {-4, 12}});
  MPI_Type_create_resized_c(MPI_INT, -4, 12, add_type());
  expect_last_type({0, 3}, {MPI_COMBINER_RESIZED, {}, {}, {-4, 12}});
  MPI_Type_dup(MPI_INT, add_type());
  expect_last_type({0, 1}, {MPI_COMBINER_DUP});
}

TEST_F(ConstructorTest, ContentsReturnAFreedInnerType) {
  MPI_Datatype inner;
  MPI_Type_vector(2, 1, 3, MPI_INT, &inner);
  MPI_Type_contiguous(1, inner, add_type());
  MPI_Type_free(&inner);
  MPI_Datatype outer = commit_last_type();
  int count = 0;
  MPI_Type_get_contents(outer, 1, 0, 1, &count, nullptr, add_type());
  expect_last_type({0, 3, 4, 7}, {MPI_COMBINER_VECTOR, {2, 1, 3}});
}

TEST_F(ConstructorTest, FortranKindsAreSelectedByPrecisionAndRange) {
  Types types(4);
  MPI_Type_create_f90_integer(10, &types[0]);
  MPI_Type_create_f90_real(MPI_UNDEFINED, 37, &types[1]);
  MPI_Type_create_f90_complex(7, 30, &types[2]);
  MPI_Type_create_f90_complex(7, 30, &types[3]);
  EXPECT_EQ(types[2], types[3]);
  Integers sizes(3);
  for (int index = 0; index < 3; ++index) MPI_Type_size(types[index], &sizes[index]);
  EXPECT_EQ(sizes, (Integers{8, 4, 16}));
  EXPECT_EQ(get_contents(types[2]).list_members(),
            (Contents{MPI_COMBINER_F90_COMPLEX, {7, 30}, {}, {}, {}}.list_members()));
  EXPECT_MPI_ERROR(MPI_Type_free(&types[0]), MPI_ERR_TYPE);
}

}  // namespace
}  // namespace libra::test
