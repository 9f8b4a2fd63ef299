#include <complex>

#include "mpi/datatype/fixture.h"

namespace libra::test {
namespace {

using QueryTest = DatatypeTest;

// The size, lower bound, extent, true lower bound and true extent.
Counts get_dimensions(MPI_Datatype type) {
  Counts dimensions(5);
  MPI_Type_size_c(type, &dimensions[0]);
  MPI_Type_get_extent_c(type, &dimensions[1], &dimensions[2]);
  MPI_Type_get_true_extent_c(type, &dimensions[3], &dimensions[4]);
  return dimensions;
}

std::string get_name(MPI_Datatype type) {
  char name[MPI_MAX_OBJECT_NAME];
  int length = 0;
  MPI_Type_get_name(type, name, &length);
  return {name, static_cast<std::size_t>(length)};
}

TEST_F(QueryTest, PredefinedTypesMatchTheCompiler) {
  const std::pair<MPI_Datatype, MPI_Count> cases[] = {{MPI_AINT, sizeof(MPI_Aint)},
                                                      {MPI_LONG, sizeof(long)},
                                                      {MPI_WCHAR, sizeof(wchar_t)},
                                                      {MPI_LONG_DOUBLE, sizeof(long double)},
                                                      {MPI_CXX_BOOL, sizeof(bool)},
                                                      {MPI_2DOUBLE_PRECISION, 16},
                                                      {MPI_CXX_FLOAT_COMPLEX, sizeof(std::complex<float>)}};
  for (const auto& [type, size] : cases)
    EXPECT_EQ(get_dimensions(type), (Counts{size, 0, size, 0, size})) << get_name(type);
  EXPECT_EQ(get_dimensions(MPI_SHORT_INT), (Counts{6, 0, 8, 0, 8}));
  EXPECT_EQ(get_dimensions(MPI_LONG_DOUBLE_INT), (Counts{20, 0, 32, 0, 20}));
}

TEST_F(QueryTest, BoundsOfAResizedTypePropagate) {
  MPI_Type_create_resized(MPI_INT, -3, 9, add_type());
  MPI_Datatype resized = commit_last_type();
  MPI_Type_vector(2, 1, -2, resized, add_type());
  EXPECT_EQ(get_dimensions(commit_last_type()), (Counts{8, -21, 27, -18, 22}));
}

TEST_F(QueryTest, SizeAboveIntIsUndefinedInTheIntForms) {
  constexpr MPI_Count kSize = MPI_Count{1} << 43;
  MPI_Type_contiguous_c(kSize / 8, MPI_DOUBLE, add_type());
  MPI_Datatype type = commit_last_type();
  EXPECT_EQ(get_dimensions(type), (Counts{kSize, 0, kSize, 0, kSize}));
  Integers sizes(2);
  MPI_Type_size(type, &sizes[0]);
  MPI_Pack_size(1, type, MPI_COMM_SELF, &sizes[1]);
  EXPECT_EQ(sizes, Integers(2, MPI_UNDEFINED));
}

TEST_F(QueryTest, SynonymHasThePrimaryName) {
  EXPECT_EQ(get_name(MPI_C_FLOAT_COMPLEX), "MPI_C_COMPLEX");
  EXPECT_EQ(get_name(MPI_LONG_LONG), "MPI_LONG_LONG_INT");
}

TEST_F(QueryTest, NullHandleHasAName) { EXPECT_EQ(get_name(MPI_DATATYPE_NULL), "MPI_DATATYPE_NULL"); }

TEST_F(QueryTest, NameIsTruncatedAndLosesTrailingSpaces) {
  EXPECT_EQ(get_name(MPI_DOUBLE_INT), "MPI_DOUBLE_INT");
  MPI_Type_dup(MPI_INT, add_type());
  MPI_Datatype type = commit_last_type();
  EXPECT_EQ(get_name(type), "");
  MPI_Type_set_name(type, " east face  ");
  EXPECT_EQ(get_name(type), " east face");
  MPI_Type_set_name(type, std::string(1000, 'x').c_str());
  EXPECT_EQ(get_name(type), std::string(MPI_MAX_OBJECT_NAME - 1, 'x'));
}

TEST_F(QueryTest, FindsTypesBySizeAndByMembers) {
  Types types(3);
  MPI_Type_match_size(MPI_TYPECLASS_COMPLEX, 16, &types[0]);
  MPI_Type_get_value_index(MPI_FLOAT, MPI_INT, &types[1]);
  MPI_Type_get_value_index(MPI_INT, MPI_BYTE, &types[2]);
  EXPECT_EQ(types, (Types{MPI_COMPLEX16, MPI_FLOAT_INT, MPI_DATATYPE_NULL}));
}

}  // namespace
}  // namespace libra::test
