#pragma once

#include <map>
#include <string>
#include <vector>

#include "mpi/support/mpi_test.h"

namespace libra::test {

using HintMap = std::map<std::string, std::string>;

// Gives all ranks one new directory. Errors of file calls fail the test, as those of other calls do.
class FileTest : public testing::Test {
 protected:
  FileTest();
  ~FileTest() override;

  // Opens `path_` as `file_`, which the fixture closes.
  void open_file(int access_mode = MPI_MODE_CREATE | MPI_MODE_RDWR, const HintMap& hints = {});
  void set_hints(const HintMap& hints) const;
  // Commits `type`, which the fixture frees.
  MPI_Datatype keep_type(MPI_Datatype type);
  // Makes rank r see the elements r, r + size, r + 2 * size and so on.
  void set_cyclic_view(MPI_Datatype element_type, const char* representation = "native");

  // These bypass the library. Both are collective.
  std::string read_contents() const;
  void write_contents(const std::string& contents) const;
  template <typename Element>
  std::vector<Element> read_elements() const {
    const std::string contents = read_contents();
    std::vector<Element> elements(contents.size() / sizeof(Element));
    contents.copy(reinterpret_cast<char*>(elements.data()), elements.size() * sizeof(Element));
    return elements;
  }

  const int rank_ = get_rank();
  const int size_ = get_size();
  std::string directory_;
  std::string path_;
  MPI_File file_ = MPI_FILE_NULL;

 private:
  std::vector<MPI_Datatype> types_;
};

int get_count(const MPI_Status& status, MPI_Datatype type);
// Returns first, first + step and so on.
std::vector<int> create_sequence(int count, int first = 0, int step = 1);

}  // namespace libra::test
