#include "mpi/file/fixture.h"

namespace libra::test {
namespace {

class FileErrorTest : public FileTest {
 protected:
  int try_open(const std::string& path, int access_mode) {
    return MPI_File_open(MPI_COMM_WORLD, path.c_str(), access_mode, MPI_INFO_NULL, &file_);
  }

  // Every write to this device fails with ENOSPC.
  void open_full_device() {
    path_ = "/dev/full";
    open_file(MPI_MODE_WRONLY, {{"cb_nodes", "1"}});
  }

  const std::vector<int> values_ = create_sequence(100'000);
};

TEST_F(FileErrorTest, OpenReportsTheStandardClasses) {
  EXPECT_MPI_ERROR(try_open(path_, MPI_MODE_RDONLY), MPI_ERR_NO_SUCH_FILE, "cannot open '" + path_);
  EXPECT_MPI_ERROR(MPI_File_delete(path_.c_str(), MPI_INFO_NULL), MPI_ERR_NO_SUCH_FILE, "cannot delete");
  EXPECT_MPI_ERROR(try_open(directory_, MPI_MODE_RDONLY), MPI_ERR_BAD_FILE, "Is a directory");
  EXPECT_MPI_ERROR(try_open(std::string(5000, 'x'), MPI_MODE_RDONLY), MPI_ERR_BAD_FILE, "too long");
  for (const int mode :
       std::initializer_list<int>{0, MPI_MODE_RDONLY | MPI_MODE_RDWR, MPI_MODE_RDONLY | MPI_MODE_CREATE,
                                  MPI_MODE_RDWR | MPI_MODE_SEQUENTIAL, MPI_MODE_RDWR | MPI_MODE_NOCHECK}) {
    EXPECT_MPI_ERROR(try_open(path_, mode), MPI_ERR_AMODE, "amode = " + std::to_string(mode));
  }
  write_contents("x");
  EXPECT_MPI_ERROR(try_open(path_, MPI_MODE_CREATE | MPI_MODE_EXCL | MPI_MODE_RDWR), MPI_ERR_FILE_EXISTS);
  EXPECT_EQ(file_, MPI_FILE_NULL);
}

TEST_F(FileErrorTest, DifferentArgumentsFailOnEveryRank) {
  if (size_ == 1) GTEST_SKIP() << "needs two ranks";
  write_contents("x");
  EXPECT_MPI_ERROR(try_open(path_, rank_ == 1 ? MPI_MODE_RDONLY : MPI_MODE_RDWR), MPI_ERR_NOT_SAME, "amode");
  EXPECT_MPI_ERROR(try_open(rank_ == 1 ? path_ + "2" : path_, MPI_MODE_RDWR | MPI_MODE_CREATE), MPI_ERR_NO_SUCH_FILE,
                   "do not share this path");
  open_file();
  EXPECT_MPI_ERROR(MPI_File_set_size(file_, rank_), MPI_ERR_NOT_SAME, "size differs");
  EXPECT_MPI_ERROR(MPI_File_set_atomicity(file_, rank_), MPI_ERR_NOT_SAME, "flag differs");
  EXPECT_MPI_ERROR(rank_ == 0 ? MPI_File_sync(file_) : MPI_File_set_size(file_, 0), MPI_ERR_NOT_SAME, "different call");
  char byte = 'y';
  EXPECT_MPI_ERROR(rank_ == 0 ? MPI_File_read_all(file_, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE)
                              : MPI_File_write_all(file_, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE),
                   MPI_ERR_NOT_SAME, "some ranks read");
  EXPECT_MPI_ERROR(MPI_File_write_at_all(file_, rank_ == 1 ? -1 : 0, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE),
                   MPI_ERR_ARG, "offset = -1");
  EXPECT_EQ(read_contents(), "x");
}

TEST_F(FileErrorTest, AccessModeIsEnforced) {
  char byte = 0;
  open_file(MPI_MODE_CREATE | MPI_MODE_WRONLY);
  EXPECT_MPI_ERROR(MPI_File_read(file_, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE), MPI_ERR_ACCESS, "MPI_MODE_WRONLY");
  open_file(MPI_MODE_RDONLY);
  EXPECT_MPI_ERROR(MPI_File_write_all(file_, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE), MPI_ERR_READ_ONLY);
  EXPECT_MPI_ERROR(MPI_File_set_size(file_, 1), MPI_ERR_READ_ONLY);
}

TEST_F(FileErrorTest, InvalidArgumentsAreNamed) {
  open_file();
  const auto set_view = [&](MPI_Offset displacement, MPI_Datatype filetype, const char* representation) {
    return MPI_File_set_view(file_, displacement, MPI_INT, filetype, representation, MPI_INFO_NULL);
  };
  EXPECT_MPI_ERROR(set_view(-2, MPI_INT, "native"), MPI_ERR_ARG, "disp = -2");
  EXPECT_MPI_ERROR(set_view(0, MPI_SHORT, "native"), MPI_ERR_TYPE, "not a multiple");
  EXPECT_MPI_ERROR(set_view(0, MPI_INT, "other"), MPI_ERR_UNSUPPORTED_DATAREP, "'other'");
  MPI_Datatype reversed = MPI_DATATYPE_NULL;
  MPI_Type_create_indexed_block(2, 1, create_sequence(2, 1, -1).data(), MPI_INT, &reversed);
  EXPECT_MPI_ERROR(set_view(0, keep_type(reversed), "native"), MPI_ERR_IO, "decreasing");
  set_view(0, MPI_INT, "native");
  EXPECT_MPI_ERROR(MPI_File_write(file_, "abc", 3, MPI_CHAR, MPI_STATUS_IGNORE), MPI_ERR_TYPE, "3 bytes");
  EXPECT_MPI_ERROR(MPI_File_write_at(file_, INT64_MAX / 4, &rank_, 1, MPI_INT, MPI_STATUS_IGNORE), MPI_ERR_ARG,
                   "largest");
  EXPECT_MPI_ERROR(MPI_File_write(file_, &rank_, -1, MPI_INT, MPI_STATUS_IGNORE), MPI_ERR_COUNT, "count = -1");
  EXPECT_MPI_ERROR(MPI_File_read_all_end(file_, nullptr, MPI_STATUS_IGNORE), MPI_ERR_IO, "no matching split");
  EXPECT_MPI_ERROR(MPI_File_sync(MPI_FILE_NULL), MPI_ERR_FILE, "fh");
  EXPECT_EQ(read_contents(), "");
}

TEST_F(FileErrorTest, WriteErrorOfAnAggregatorReachesEveryRank) {
  open_full_device();
  set_cyclic_view(MPI_INT);
  MPI_Status status;
  EXPECT_MPI_ERROR(MPI_File_write_all(file_, values_.data(), 100'000, MPI_INT, &status), MPI_ERR_NO_SPACE,
                   "rank 0 cannot write");
  EXPECT_EQ(get_count(status, MPI_INT), 0);
  for (const auto start : {MPI_File_iwrite, MPI_File_iwrite_all}) {
    MPI_Request request = MPI_REQUEST_NULL;
    start(file_, values_.data(), 100'000, MPI_INT, &request);
    EXPECT_MPI_ERROR(MPI_Wait(&request, MPI_STATUS_IGNORE), MPI_ERR_NO_SPACE, "'/dev/full'");
  }
}

TEST_F(FileErrorTest, CloseReportsTheErrorOfAFreedRequest) {
  open_full_device();
  if (rank_ == size_ - 1) {
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_File_iwrite(file_, values_.data(), 100'000, MPI_INT, &request);
    MPI_Request_free(&request);
  }
  EXPECT_MPI_ERROR(MPI_File_close(&file_), MPI_ERR_NO_SPACE, "cannot write");
  EXPECT_EQ(file_, MPI_FILE_NULL);
}

MPI_File handled_file = MPI_FILE_NULL;

void record_handled_file(MPI_File* file, int* /*code*/, ...) { handled_file = *file; }

TEST_F(FileErrorTest, HandlerOfTheFileGetsTheErrorsOfItsRequests) {
  open_full_device();
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  MPI_File_create_errhandler(record_handled_file, &handler);
  EXPECT_MPI_ERROR(MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler), MPI_ERR_ERRHANDLER, "for a file");
  MPI_File_set_errhandler(file_, handler);
  MPI_Errhandler_free(&handler);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_File_iwrite(file_, values_.data(), 100'000, MPI_INT, &request);
  EXPECT_EQ(get_error_class(MPI_Wait(&request, MPI_STATUS_IGNORE)), MPI_ERR_NO_SPACE);
  EXPECT_EQ(std::exchange(handled_file, MPI_FILE_NULL), file_);
  MPI_File_call_errhandler(file_, MPI_ERR_OTHER);
  EXPECT_EQ(handled_file, file_);
}

TEST(FileHandlerTest, ErrorsReturnByDefault) {
  MPI_File file = MPI_FILE_NULL;
  EXPECT_EQ(get_error_class(MPI_File_open(MPI_COMM_WORLD, "/nonexistent/file", MPI_MODE_RDONLY, MPI_INFO_NULL, &file)),
            MPI_ERR_NO_SUCH_FILE);
}

}  // namespace
}  // namespace libra::test
