#include <cstdint>
#include <limits>

#include "mpi/datatype/fixture.h"

namespace libra::test {
namespace {

using ValueIndexTest = DatatypeTest;

template <typename Value, typename Index>
struct Pair {
  Value value;
  Index index;

  bool operator==(const Pair&) const = default;
};

MPI_Datatype get_pair_type(MPI_Datatype value_type, MPI_Datatype index_type) {
  MPI_Datatype type = MPI_BYTE;
  MPI_Type_get_value_index(value_type, index_type, &type);
  return type;
}

// The values and indices are the extremes of their types, so a wrong width or signedness changes the result.
template <typename Value, typename Index>
void check_reductions(MPI_Datatype value_type, MPI_Datatype index_type) {
  using Pairs = std::vector<Pair<Value, Index>>;
  using Values = std::numeric_limits<Value>;
  using Indices = std::numeric_limits<Index>;
  const MPI_Datatype type = get_pair_type(value_type, index_type);
  const bool is_last = get_rank() == get_size() - 1;
  const Pairs last_input{{Values::max(), Indices::max()}, {1, Indices::lowest()}};
  const Pairs other_input{{Values::lowest(), 3}, {1, Indices::max()}};
  Pairs result = is_last ? last_input : other_input;
  MPI_Allreduce(MPI_IN_PLACE, result.data(), 2, type, MPI_MAXLOC, MPI_COMM_WORLD);
  EXPECT_EQ(result, last_input);
  MPI_Reduce_local(other_input.data(), result.data(), 2, type, MPI_MINLOC);
  EXPECT_EQ(result, (Pairs{other_input[0], last_input[1]}));
}

TEST_F(ValueIndexTest, UnnamedPairsReduceAsCStructs) {
  check_reductions<double, std::int64_t>(MPI_DOUBLE, MPI_INT64_T);
  check_reductions<float, std::uint64_t>(MPI_FLOAT, MPI_UINT64_T);
  check_reductions<long double, std::int8_t>(MPI_LONG_DOUBLE, MPI_INT8_T);
  check_reductions<std::uint8_t, MPI_Count>(MPI_UINT8_T, MPI_COUNT);
  check_reductions<std::uint64_t, std::uint16_t>(MPI_UINT64_T, MPI_UINT16_T);
  check_reductions<std::int16_t, std::int32_t>(MPI_INTEGER2, MPI_INTEGER);
}

TEST_F(ValueIndexTest, UnnamedPairIsPermanentAndHasContents) {
  MPI_Datatype type = get_pair_type(MPI_FLOAT, MPI_LONG);
  EXPECT_EQ(get_pair_type(MPI_FLOAT, MPI_LONG), type);
  Integers envelope(4);
  MPI_Type_get_envelope(type, &envelope[0], &envelope[1], &envelope[2], &envelope[3]);
  EXPECT_EQ(envelope, (Integers{0, 0, 2, MPI_COMBINER_VALUE_INDEX}));
  Types members(2);
  MPI_Type_get_contents(type, 0, 0, 2, nullptr, nullptr, members.data());
  EXPECT_EQ(members, (Types{MPI_FLOAT, MPI_LONG}));
  EXPECT_MPI_ERROR(MPI_Type_free(&type), MPI_ERR_TYPE, "predefined");
}

TEST_F(ValueIndexTest, OtherOperationsNameThePair) {
  Pair<double, long> pairs[2]{};
  EXPECT_MPI_ERROR(MPI_Reduce_local(&pairs[0], &pairs[1], 1, get_pair_type(MPI_DOUBLE, MPI_LONG), MPI_SUM), MPI_ERR_OP,
                   "(MPI_DOUBLE, MPI_LONG)");
}

TEST_F(ValueIndexTest, UnorderedValuesAndNonintegerIndicesHaveNoPair) {
  MPI_Type_contiguous(2, MPI_INT, add_type());
  for (const MPI_Datatype type : {MPI_C_COMPLEX, MPI_C_BOOL, MPI_2INT, commit_last_type()}) {
    EXPECT_EQ(get_pair_type(type, MPI_INT), MPI_DATATYPE_NULL);
    EXPECT_EQ(get_pair_type(MPI_INT, type), MPI_DATATYPE_NULL);
  }
  EXPECT_EQ(get_pair_type(MPI_INT, MPI_DOUBLE), MPI_DATATYPE_NULL);
}

}  // namespace
}  // namespace libra::test
