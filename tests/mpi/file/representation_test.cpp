#include <arpa/inet.h>

#include "mpi/file/fixture.h"

namespace libra::test {
namespace {

using testing::ElementsAre;

class RepresentationTest : public FileTest {
 protected:
  MPI_Aint get_extent(MPI_Datatype type) {
    MPI_Aint extent = -1;
    MPI_File_get_type_extent(file_, keep_type(type), &extent);
    return extent;
  }
};

TEST_F(RepresentationTest, External32NarrowsAndSwapsLongs) {
  open_file();
  set_cyclic_view(MPI_LONG, "external32");
  std::vector<long> values(50);
  for (int index = 0; index < 50; ++index) values[index] = index * size_ + rank_;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Status status;
  MPI_File_iwrite_all(file_, values.data(), 50, MPI_LONG, &request);
  MPI_Wait(&request, &status);
  EXPECT_EQ(get_count(status, MPI_LONG), 50);
  std::vector<int> contents = read_elements<int>();
  for (int& value : contents) value = static_cast<int>(ntohl(value));
  EXPECT_EQ(contents, create_sequence(50 * size_));
  std::vector<long> result(3, -1);
  MPI_File_read_at_all(file_, 48, result.data(), 3, MPI_LONG, &status);
  EXPECT_EQ(get_count(status, MPI_LONG), 2);
  EXPECT_THAT(result, ElementsAre(values[48], values[49], -1));
  const long large_value = rank_ == 0 ? 1L << 40 : 0;
  EXPECT_MPI_ERROR(MPI_File_write_all(file_, &large_value, 1, MPI_LONG, &status), MPI_ERR_VALUE_TOO_LARGE);
}

TEST_F(RepresentationTest, LongIndependentAccessIsConvertedInParts) {
  constexpr int kCount = 200'001;
  open_file();
  MPI_File_set_view(file_, MPI_Offset{4} * kCount * (size_ - 1 - rank_), MPI_INT, MPI_INT, "external32", MPI_INFO_NULL);
  const std::vector<int> values = create_sequence(kCount, kCount * (size_ - 1 - rank_));
  MPI_File_write(file_, values.data(), kCount, MPI_INT, MPI_STATUS_IGNORE);
  MPI_Offset position = 0;
  MPI_File_get_position(file_, &position);
  EXPECT_EQ(position, kCount);
  std::vector<int> contents = read_elements<int>();
  for (int& value : contents) value = static_cast<int>(ntohl(value));
  EXPECT_TRUE(contents == create_sequence(kCount * size_));
  if (rank_ != 0) return;
  std::vector<int> result(2 * kCount, -1);
  MPI_Status status;
  MPI_File_read_at(file_, 0, result.data(), 2 * kCount, MPI_INT, &status);
  EXPECT_EQ(get_count(status, MPI_INT), kCount);
  EXPECT_TRUE(std::equal(values.begin(), values.end(), result.begin()) && result[kCount] == -1);
}

TEST_F(RepresentationTest, OnlyPortableDisplacementsAreScaled) {
  open_file();
  MPI_File_set_view(file_, 0, MPI_BYTE, MPI_BYTE, "external32", MPI_INFO_NULL);
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_vector_c(3, 2, 5, MPI_LONG, &type);
  EXPECT_EQ(get_extent(type), 48);
  MPI_Type_create_hvector(3, 2, 100, MPI_LONG, &type);
  EXPECT_EQ(get_extent(type), 208);
  const int lengths[] = {2, 1};
  const int indices[] = {0, 9};
  const MPI_Aint offsets[] = {0, 50};
  MPI_Type_indexed(2, lengths, indices, MPI_LONG, &type);
  EXPECT_EQ(get_extent(type), 40);
  MPI_Type_create_hindexed_block(2, 3, offsets, MPI_LONG, &type);
  EXPECT_EQ(get_extent(type), 62);
  const MPI_Datatype types[] = {MPI_DOUBLE, MPI_LONG};
  MPI_Type_create_struct(2, lengths, offsets, types, &type);
  EXPECT_EQ(get_extent(type), 54);
  const int global_size = 10, distribution = MPI_DISTRIBUTE_CYCLIC, block_length = 2, process_count = 3;
  MPI_Type_create_darray(3, 1, 1, &global_size, &distribution, &block_length, &process_count, MPI_ORDER_C, MPI_LONG,
                         &type);
  EXPECT_EQ(get_extent(type), 40);
}

// In the file, an int is one byte that is higher by the extra state.
int read_narrow(void* values, MPI_Datatype /*type*/, int count, void* bytes, MPI_Offset position, void* state) {
  for (int index = 0; index < count; ++index) {
    static_cast<int*>(values)[position + index] = static_cast<char*>(bytes)[index] - *static_cast<char*>(state);
  }
  return MPI_SUCCESS;
}

int write_narrow(void* values, MPI_Datatype /*type*/, int count, void* bytes, MPI_Offset position, void* state) {
  for (int index = 0; index < count; ++index) {
    const int value = static_cast<int*>(values)[position + index];
    if (value < 0) return MPI_ERR_OTHER;
    static_cast<char*>(bytes)[index] = static_cast<char>(value + *static_cast<char*>(state));
  }
  return MPI_SUCCESS;
}

int get_narrow_extent(MPI_Datatype /*type*/, MPI_Aint* extent, void* /*state*/) {
  *extent = 1;
  return MPI_SUCCESS;
}

TEST_F(RepresentationTest, RegisteredCallbacksConvertTheData) {
  static char first_letter = 'a';
  MPI_Register_datarep("narrow", read_narrow, write_narrow, get_narrow_extent, &first_letter);
  EXPECT_MPI_ERROR(MPI_Register_datarep("narrow", nullptr, nullptr, get_narrow_extent, nullptr), MPI_ERR_DUP_DATAREP);
  open_file();
  set_cyclic_view(MPI_INT, "narrow");
  MPI_File_write_all(file_, create_sequence(2, rank_, size_).data(), 2, MPI_INT, MPI_STATUS_IGNORE);
  EXPECT_EQ(read_contents(), std::string("abcdefghijklmnopqrstuvwxyz", 2 * size_));
  std::vector<int> result(3, -1);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_File_iread_at(file_, 0, result.data(), 3, MPI_INT, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  EXPECT_THAT(result, ElementsAre(rank_, rank_ + size_, -1));
  EXPECT_MPI_ERROR(MPI_File_write(file_, result.data(), 3, MPI_INT, MPI_STATUS_IGNORE), MPI_ERR_CONVERSION);
}

}  // namespace
}  // namespace libra::test
