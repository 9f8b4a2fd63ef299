#pragma once

#include <span>
#include <vector>

#include "mpi/support/mpi_test.h"

namespace libra::test {

// Errors on `window` then fail the test, as those of other calls do.
void install_window_error_handler(MPI_Win window);

// Runs a test for each flavor of window. A shared window spans the ranks of one node, and any other the world.
class WindowTest : public testing::TestWithParam<int> {
 protected:
  WindowTest();
  ~WindowTest() override;

  // Collective. Creates `window_` with `count` zeroed elements on this rank.
  void create_window(int count);
  // The target_disp of an element.
  MPI_Aint locate(int rank, MPI_Aint index) const;
  // Collective. Returns this rank's elements after all ranks' epochs have ended.
  std::vector<long> read_elements() const;
  // These commit or create an object that the fixture frees.
  MPI_Datatype keep_type(MPI_Datatype type);
  MPI_Group keep_group(const std::vector<int>& ranks);

  MPI_Comm communicator_;
  const int rank_ = get_rank(communicator_);
  const int size_ = get_size(communicator_);
  const int next_ = (rank_ + 1) % size_;
  const int previous_ = (rank_ + size_ - 1) % size_;
  MPI_Win window_ = MPI_WIN_NULL;
  std::span<long> elements_;

 private:
  std::vector<long> storage_;
  std::vector<MPI_Aint> addresses_;  // of a dynamic window, by rank
  std::vector<MPI_Datatype> types_;
  std::vector<MPI_Group> groups_;
};

}  // namespace libra::test
