#include "mpi/file/fixture.h"

namespace libra::test {
namespace {

class PointerTest : public FileTest {
 protected:
  MPI_Offset get_position() const {
    MPI_Offset offset = -1;
    MPI_File_get_position(file_, &offset);
    return offset;
  }

  // Collective, so that no rank moves the pointer meanwhile.
  MPI_Offset get_shared_position() const {
    MPI_Offset offset = -1;
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_File_get_position_shared(file_, &offset);
    MPI_Barrier(MPI_COMM_WORLD);
    return offset;
  }
};

TEST_F(PointerTest, SeekCountsTheEtypesOfTheView) {
  write_contents(std::string(110, 'x'));
  open_file();
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_vector(2, 1, 3, MPI_INT, &type);
  MPI_File_set_view(file_, 8, MPI_INT, keep_type(type), "native", MPI_INFO_NULL);
  MPI_File_seek(file_, 3, MPI_SEEK_SET);
  MPI_File_seek(file_, -1, MPI_SEEK_CUR);
  EXPECT_EQ(get_position(), 2);
  MPI_File_seek(file_, 0, MPI_SEEK_END);
  EXPECT_EQ(get_position(), 13);
  MPI_Offset offset = 0;
  MPI_File_get_byte_offset(file_, 13, &offset);
  EXPECT_EQ(offset, 116);
  EXPECT_MPI_ERROR(MPI_File_seek(file_, -14, MPI_SEEK_CUR), MPI_ERR_ARG, "offset = -14");
  EXPECT_MPI_ERROR(MPI_File_seek(file_, 0, 7), MPI_ERR_ARG, "whence = 7");
  EXPECT_EQ(get_position(), 13);
}

TEST_F(PointerTest, ExplicitOffsetsMoveNoPointer) {
  open_file();
  MPI_File_write(file_, "ab", 2, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_File_write_at_all(file_, 10, "cd", 2, MPI_CHAR, MPI_STATUS_IGNORE);
  EXPECT_EQ(get_position(), 2);
  EXPECT_EQ(get_shared_position(), 0);
}

TEST_F(PointerTest, AppendModeStartsBothPointersAtTheEnd) {
  write_contents("head");
  open_file(MPI_MODE_WRONLY | MPI_MODE_APPEND);
  EXPECT_EQ(get_position(), 4);
  EXPECT_EQ(get_shared_position(), 4);
  MPI_File_write_ordered(file_, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_File_write_at(file_, 0, "H", 1, MPI_CHAR, MPI_STATUS_IGNORE);
  EXPECT_EQ(read_contents(), "Head" + std::string(size_, 'x'));
}

TEST_F(PointerTest, OrderedAccessFollowsTheRanks) {
  open_file();
  MPI_File_set_view(file_, 0, MPI_INT, MPI_INT, "native", MPI_INFO_NULL);
  const int total_count = size_ * (size_ - 1) / 2;
  const std::vector<int> values = create_sequence(rank_, rank_ * (rank_ - 1) / 2);
  MPI_File_write_ordered_begin(file_, values.data(), rank_, MPI_INT);
  MPI_File_write_ordered_end(file_, values.data(), MPI_STATUS_IGNORE);
  EXPECT_EQ(read_elements<int>(), create_sequence(total_count));
  EXPECT_EQ(get_shared_position(), total_count);
  MPI_File_seek_shared(file_, -total_count, MPI_SEEK_CUR);
  std::vector<int> result(rank_);
  MPI_File_read_ordered(file_, result.data(), rank_, MPI_INT, MPI_STATUS_IGNORE);
  EXPECT_EQ(result, values);
}

TEST_F(PointerTest, SharedReadsGetEachElementOnce) {
  open_file();
  MPI_File_write_at_all(file_, 0, create_sequence(10 * size_).data(), rank_ == 0 ? 10 * size_ : 0, MPI_INT,
                        MPI_STATUS_IGNORE);
  std::vector<int> values(10);
  for (int& value : values) {
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_File_iread_shared(file_, &value, 1, MPI_INT, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  std::vector<int> all_values(10 * size_);
  MPI_Allgather(values.data(), 10, MPI_INT, all_values.data(), 10, MPI_INT, MPI_COMM_WORLD);
  EXPECT_THAT(all_values, testing::UnorderedElementsAreArray(create_sequence(10 * size_)));
}

TEST_F(PointerTest, SetViewResetsBothPointers) {
  open_file();
  for (int round = 0; round < 20; ++round) {
    MPI_File_set_view(file_, MPI_Offset{round} * size_, MPI_CHAR, MPI_CHAR, "native", MPI_INFO_NULL);
    EXPECT_EQ(get_position(), 0);
    MPI_File_seek(file_, 5, MPI_SEEK_SET);
    MPI_File_write_shared(file_, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE);
  }
  EXPECT_EQ(read_contents(), std::string(20 * size_, 'x'));
}

TEST_F(PointerTest, SequentialModeUsesOnlyTheSharedPointer) {
  open_file(MPI_MODE_CREATE | MPI_MODE_WRONLY | MPI_MODE_SEQUENTIAL);
  EXPECT_MPI_ERROR(MPI_File_write(file_, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE), MPI_ERR_UNSUPPORTED_OPERATION);
  EXPECT_MPI_ERROR(MPI_File_set_view(file_, 0, MPI_INT, MPI_INT, "native", MPI_INFO_NULL), MPI_ERR_ARG, "disp = 0");
  MPI_File_write_shared(file_, "a", 1, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_File_set_view(file_, MPI_DISPLACEMENT_CURRENT, MPI_CHAR, MPI_CHAR, "native", MPI_INFO_NULL);
  MPI_File_write_ordered(file_, "b", 1, MPI_CHAR, MPI_STATUS_IGNORE);
  EXPECT_EQ(read_contents(), std::string(size_, 'a') + std::string(size_, 'b'));
}

}  // namespace
}  // namespace libra::test
