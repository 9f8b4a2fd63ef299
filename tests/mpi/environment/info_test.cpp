#include "mpi/support/mpi_test.h"

namespace libra::test {
namespace {

std::string get_value(MPI_Info info, const char* key) {
  char value[MPI_MAX_INFO_VAL];
  int capacity = sizeof value;
  int is_set = 0;
  MPI_Info_get_string(info, key, &capacity, value, &is_set);
  return is_set != 0 ? value : "(unset)";
}

class InfoTest : public testing::Test {
 protected:
  void SetUp() override {
    MPI_Info_create(&info);
    MPI_Info_set(info, "depth", "200 levels");
  }
  void TearDown() override { MPI_Info_free(&info); }

  MPI_Info info = MPI_INFO_NULL;
  char text[MPI_MAX_INFO_KEY] = "";
  int is_set = 0;
};

TEST_F(InfoTest, DuplicateIsIndependent) {
  MPI_Info copy;
  MPI_Info_dup(info, &copy);
  MPI_Info_delete(info, "depth");
  EXPECT_EQ(get_value(info, "depth"), "(unset)");
  EXPECT_EQ(get_value(copy, "depth"), "200 levels");
  int key_count = 0;
  MPI_Info_get_nkeys(copy, &key_count);
  EXPECT_EQ(key_count, 1);
  MPI_Info_get_nthkey(copy, 0, text);
  EXPECT_STREQ(text, "depth");
  MPI_Info stale_copy = copy;
  MPI_Info_free(&copy);
  EXPECT_MPI_ERROR(MPI_Info_free(&stale_copy), MPI_ERR_INFO);
}

TEST_F(InfoTest, KeysStayInInsertionOrder) {
  MPI_Info_set(info, "area", "bay");
  MPI_Info_set(info, "depth", "50 levels");
  MPI_Info_get_nthkey(info, 1, text);
  EXPECT_STREQ(text, "area");
  EXPECT_EQ(get_value(info, "depth"), "50 levels");
}

TEST_F(InfoTest, GettersTruncateAndReportTheLength) {
  int length = 4;
  MPI_Info_get_string(info, "depth", &length, text, &is_set);
  EXPECT_STREQ(text, "200");
  EXPECT_EQ(length, 11);
  MPI_Info_get(info, "depth", 5, text, &is_set);
  EXPECT_STREQ(text, "200 l");
  MPI_Info_get_valuelen(info, "depth", &length, &is_set);
  EXPECT_EQ(length, 10);
}

TEST_F(InfoTest, RejectsInvalidInput) {
  const std::string long_text(MPI_MAX_INFO_VAL, 'x');
  EXPECT_MPI_ERROR(MPI_Info_set(info, long_text.c_str(), "value"), MPI_ERR_INFO_KEY);
  EXPECT_MPI_ERROR(MPI_Info_set(info, "key", long_text.c_str()), MPI_ERR_INFO_VALUE);
  EXPECT_MPI_ERROR(MPI_Info_set(info, nullptr, "value"), MPI_ERR_ARG, "key is a null pointer");
  EXPECT_MPI_ERROR(MPI_Info_set(MPI_INFO_ENV, "key", "value"), MPI_ERR_INFO);
  EXPECT_MPI_ERROR(MPI_Info_delete(info, "width"), MPI_ERR_INFO_NOKEY, "'width'");
  EXPECT_MPI_ERROR(MPI_Info_get_nthkey(info, 1, text), MPI_ERR_ARG, "n = 1");
}

TEST(PredefinedInfoTest, DescribesTheJobAndTheAbi) {
  EXPECT_EQ(get_value(MPI_INFO_ENV, "maxprocs"), std::to_string(get_size()));
  EXPECT_THAT(get_value(MPI_INFO_ENV, "command"), testing::EndsWith("environment_test"));
  MPI_Info info;
  MPI_Abi_get_info(&info);
  EXPECT_EQ(get_value(info, "mpi_count_size"), "8");
  MPI_Info_free(&info);
  MPI_Abi_get_fortran_info(&info);
  EXPECT_EQ(get_value(info, "mpi_integer_size"), "4");
  EXPECT_MPI_ERROR(MPI_Abi_set_fortran_info(info), MPI_ERR_ABI, "already set");
  MPI_Info_free(&info);
}

}  // namespace
}  // namespace libra::test
