#pragma once

#include <deque>
#include <numeric>
#include <vector>

#include "mpi/support/mpi_test.h"

namespace libra::test {

using Integers = std::vector<int>;
using Addresses = std::vector<MPI_Aint>;
using Counts = std::vector<MPI_Count>;
using Types = std::vector<MPI_Datatype>;

inline Integers create_sequence(std::size_t count, int first = 0) {
  Integers values(count);
  std::iota(values.begin(), values.end(), first);
  return values;
}

class DatatypeTest : public testing::Test {
 protected:
  // The output argument of a constructor. The type is freed after the test.
  MPI_Datatype* add_type() { return &types_.emplace_back(MPI_DATATYPE_NULL); }

  MPI_Datatype commit_last_type() {
    MPI_Type_commit(&types_.back());
    return types_.back();
  }

  void TearDown() override {
    for (MPI_Datatype& type : types_) {
      if (type != MPI_DATATYPE_NULL) MPI_Type_free(&type);
    }
  }

 private:
  std::deque<MPI_Datatype> types_;
};

}  // namespace libra::test
