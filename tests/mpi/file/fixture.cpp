#include "mpi/file/fixture.h"

#include <filesystem>
#include <fstream>
#include <sstream>

namespace libra::test {
namespace {

void forward_error(MPI_File* /*file*/, int* code, ...) { MPI_Comm_call_errhandler(MPI_COMM_SELF, *code); }

MPI_Info create_info(const HintMap& hints) {
  MPI_Info info = MPI_INFO_NULL;
  MPI_Info_create(&info);
  for (const auto& [key, value] : hints) MPI_Info_set(info, key.c_str(), value.c_str());
  return info;
}

}  // namespace

FileTest::FileTest() : directory_(std::filesystem::temp_directory_path() / "libra-file-test-XXXXXX") {
  if (rank_ == 0) {
    EXPECT_NE(::mkdtemp(directory_.data()), nullptr);
  }
  MPI_Bcast(directory_.data(), static_cast<int>(directory_.size()), MPI_CHAR, 0, MPI_COMM_WORLD);
  path_ = directory_ + "/data";
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  MPI_File_create_errhandler(forward_error, &handler);
  MPI_File_set_errhandler(MPI_FILE_NULL, handler);
  MPI_Errhandler_free(&handler);
}

FileTest::~FileTest() {
  if (file_ != MPI_FILE_NULL) MPI_File_close(&file_);
  for (MPI_Datatype& type : types_) MPI_Type_free(&type);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank_ == 0) std::filesystem::remove_all(directory_);
}

void FileTest::open_file(int access_mode, const HintMap& hints) {
  if (file_ != MPI_FILE_NULL) MPI_File_close(&file_);
  MPI_Info info = create_info(hints);
  MPI_File_open(MPI_COMM_WORLD, path_.c_str(), access_mode, info, &file_);
  MPI_Info_free(&info);
}

void FileTest::set_hints(const HintMap& hints) const {
  MPI_Info info = create_info(hints);
  MPI_File_set_info(file_, info);
  MPI_Info_free(&info);
}

MPI_Datatype FileTest::keep_type(MPI_Datatype type) {
  MPI_Type_commit(&type);
  return types_.emplace_back(type);
}

void FileTest::set_cyclic_view(MPI_Datatype element_type, const char* representation) {
  const int one = 1;
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_create_subarray(1, &size_, &one, &rank_, MPI_ORDER_C, element_type, &type);
  MPI_File_set_view(file_, 0, element_type, keep_type(type), representation, MPI_INFO_NULL);
}

std::string FileTest::read_contents() const {
  MPI_Barrier(MPI_COMM_WORLD);
  std::ostringstream stream;
  stream << std::ifstream(path_).rdbuf();
  MPI_Barrier(MPI_COMM_WORLD);
  return stream.str();
}

void FileTest::write_contents(const std::string& contents) const {
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank_ == 0) std::ofstream(path_) << contents;
  MPI_Barrier(MPI_COMM_WORLD);
}

int get_count(const MPI_Status& status, MPI_Datatype type) {
  int count = -1;
  MPI_Get_count(&status, type, &count);
  return count;
}

std::vector<int> create_sequence(int count, int first, int step) {
  std::vector<int> values(count);
  for (int index = 0; index < count; ++index) values[index] = first + index * step;
  return values;
}

}  // namespace libra::test
