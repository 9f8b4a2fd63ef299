#include <chrono>
#include <thread>

#include "mpi/support/mpi_test.h"

namespace libra::test {
namespace {

TEST(EnvironmentTest, ReportsVersionsAndNames) {
  int major = 0;
  int minor = -1;
  MPI_Get_version(&major, &minor);
  EXPECT_EQ(std::pair(major, minor), std::pair(5, 0));
  MPI_Abi_get_version(&major, &minor);
  EXPECT_EQ(std::pair(major, minor), std::pair(1, 0));
  char text[MPI_MAX_LIBRARY_VERSION_STRING];
  int length = 0;
  MPI_Get_library_version(text, &length);
  EXPECT_THAT(text, testing::StartsWith("Libra "));
  MPI_Get_processor_name(text, &length);
  EXPECT_EQ(std::string(text).size(), length);
}

TEST(EnvironmentTest, SecondInitializationIsAnError) {
  EXPECT_MPI_ERROR(MPI_Init(nullptr, nullptr), MPI_ERR_OTHER, "only once");
}

TEST(EnvironmentTest, NoRankHasFailed) {
  int count = -1;
  MPIX_Get_failed_ranks(0, nullptr, &count);
  EXPECT_EQ(count, 0);
  EXPECT_MPI_ERROR(MPIX_Get_failed_ranks(-1, nullptr, &count), MPI_ERR_ARG, "max_count = -1");
}

TEST(EnvironmentTest, TimeIsInSeconds) {
  const double start_s = MPI_Wtime();
  std::this_thread::sleep_for(std::chrono::milliseconds(10));
  EXPECT_GE(MPI_Wtime() - start_s, 0.0099);
  EXPECT_GT(MPI_Wtick(), 0);
}

TEST(EnvironmentTest, AllocatedMemoryIsAlignedAndFreedOnce) {
  MPI_Info info;
  MPI_Info_create(&info);
  MPI_Info_set(info, "mpi_minimum_memory_alignment", "4096");
  void* address = nullptr;
  MPI_Alloc_mem(100, info, &address);
  EXPECT_EQ(reinterpret_cast<std::uintptr_t>(address) % 4096, 0);
  MPI_Free_mem(address);
  EXPECT_MPI_ERROR(MPI_Free_mem(address), MPI_ERR_BASE);
  EXPECT_MPI_ERROR(MPI_Alloc_mem(-1, info, &address), MPI_ERR_ARG, "size = -1");
  MPI_Info_free(&info);
}

TEST(EnvironmentTest, HandlesSurviveConversionToIntegers) {
  EXPECT_EQ(MPI_Comm_toint(MPI_COMM_WORLD), 0x101);
  EXPECT_EQ(MPI_Type_fromint(MPI_Type_toint(MPI_DOUBLE)), MPI_DOUBLE);
  EXPECT_EQ(MPI_Win_fromint(MPI_Win_toint(MPI_WIN_NULL)), MPI_WIN_NULL);
  MPI_Info info;
  MPI_Info_create(&info);
  const int value = MPI_Info_toint(info);
  EXPECT_EQ(MPI_Info_fromint(value), info);
  EXPECT_MPI_ERROR(MPI_Barrier(MPI_Comm_fromint(value)), MPI_ERR_COMM);
  MPI_Info_free(&info);
  EXPECT_MPI_ERROR(MPI_Info_set(MPI_Info_fromint(value), "key", "value"), MPI_ERR_INFO);
}

TEST(EnvironmentTest, FortranBooleansAreFixed) {
  int true_value = -1;
  int false_value = -1;
  int is_set = 0;
  MPI_Abi_get_fortran_booleans(sizeof(int), &true_value, &false_value, &is_set);
  EXPECT_EQ(std::tuple(true_value, false_value, is_set), std::tuple(1, 0, 1));
  EXPECT_MPI_ERROR(MPI_Abi_set_fortran_booleans(sizeof(int), &true_value, &false_value), MPI_ERR_ABI);
  EXPECT_MPI_ERROR(MPI_Abi_get_fortran_booleans(3, &true_value, &false_value, &is_set), MPI_ERR_ARG);
}

}  // namespace
}  // namespace libra::test
