#include <filesystem>

#include "mpi/file/fixture.h"

namespace libra::test {
namespace {

class ManagementTest : public FileTest {
 protected:
  MPI_Offset get_file_size() const {
    MPI_Offset size = -1;
    MPI_File_get_size(file_, &size);
    return size;
  }

  std::string get_hint(const char* key) const {
    MPI_Info info = MPI_INFO_NULL;
    MPI_File_get_info(file_, &info);
    char value[MPI_MAX_INFO_VAL] = "absent";
    int length = sizeof value;
    int is_found = 0;
    MPI_Info_get_string(info, key, &length, value, &is_found);
    MPI_Info_free(&info);
    return value;
  }
};

TEST_F(ManagementTest, SizeChangesKeepTheData) {
  write_contents("abcdef");
  open_file();
  MPI_File_preallocate(file_, 2);
  EXPECT_EQ(get_file_size(), 6);
  MPI_File_set_size(file_, 3);
  MPI_File_preallocate(file_, 5);
  MPI_File_sync(file_);
  EXPECT_EQ(read_contents(), std::string("abc\0\0", 5));
}

TEST_F(ManagementTest, QueriesReturnTheArguments) {
  open_file(MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_UNIQUE_OPEN);
  int access_mode = 0;
  MPI_File_get_amode(file_, &access_mode);
  EXPECT_EQ(access_mode, MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_UNIQUE_OPEN);
  MPI_Group group = MPI_GROUP_NULL;
  int group_rank = -1;
  MPI_File_get_group(file_, &group);
  MPI_Group_rank(group, &group_rank);
  MPI_Group_free(&group);
  EXPECT_EQ(group_rank, rank_);
  EXPECT_EQ(MPI_File_f2c(MPI_File_c2f(file_)), file_);
}

TEST_F(ManagementTest, ViewOutlivesItsTypeHandle) {
  open_file();
  MPI_Datatype filetype = MPI_DATATYPE_NULL;
  MPI_Type_vector(3, 1, 2, MPI_INT, &filetype);
  MPI_Type_commit(&filetype);
  MPI_File_set_view(file_, 12, MPI_INT, filetype, "external32", MPI_INFO_NULL);
  MPI_Type_free(&filetype);
  MPI_Offset displacement = 0;
  MPI_Datatype etype = MPI_DATATYPE_NULL;
  char representation[MPI_MAX_DATAREP_STRING];
  MPI_File_get_view(file_, &displacement, &etype, &filetype, representation);
  int type_size = 0;
  MPI_Type_size(keep_type(filetype), &type_size);
  EXPECT_EQ(std::tuple(displacement, etype, type_size), std::tuple(12, MPI_INT, 12));
  EXPECT_STREQ(representation, "external32");
}

TEST_F(ManagementTest, InfoHasTheHintsInUse) {
  open_file(MPI_MODE_CREATE | MPI_MODE_RDWR,
            {{"cb_buffer_size", "5000"}, {"cb_nodes", "1000"}, {"file_perm", "0600"}, {"unknown", "1"}});
  EXPECT_EQ(get_hint("cb_buffer_size"), "5000");
  EXPECT_EQ(get_hint("cb_nodes"), std::to_string(size_));
  EXPECT_EQ(get_hint("unknown"), "absent");
  EXPECT_EQ(get_hint("filename"), path_);
  set_hints({{"striping_unit", "4096"}, {"cb_buffer_size", "-3"}, {"collective_buffering", "false"}});
  EXPECT_EQ(get_hint("cb_buffer_size"), "8192");
  EXPECT_EQ(get_hint("romio_cb_write"), "disable");
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(path_).permissions(), perms::owner_read | perms::owner_write);
}

TEST_F(ManagementTest, DeleteOnCloseLeavesNoFile) {
  const std::string path = std::exchange(path_, "ufs:" + path_);
  open_file(MPI_MODE_CREATE | MPI_MODE_EXCL | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE);
  EXPECT_TRUE(std::filesystem::exists(path));
  MPI_File_write_shared(file_, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_File_close(&file_);
  EXPECT_EQ(file_, MPI_FILE_NULL);
  EXPECT_TRUE(std::filesystem::is_empty(directory_));
}

TEST_F(ManagementTest, FileOutlivesItsCommunicator) {
  MPI_Comm half = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank_ % 2, -rank_, &half);
  const int half_size = get_size(half);
  path_ += std::to_string(rank_ % 2);
  MPI_File_open(half, path_.c_str(), MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file_);
  MPI_Comm_free(&half);
  MPI_File_write_ordered(file_, &rank_, 1, MPI_INT, MPI_STATUS_IGNORE);
  EXPECT_EQ(read_elements<int>(), create_sequence(half_size, rank_ % 2 + 2 * (half_size - 1), -2));
}

}  // namespace
}  // namespace libra::test
