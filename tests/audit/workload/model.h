// The state of one rank. It belongs to a block, a rank of the reordered Cartesian communicator, and depends only on
// the seed, the block count, the field size and the step.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <string>
#include <vector>

#include "hashing.h"

namespace audit {

struct Communicator {
  std::string name;
  MPI_Comm handle = MPI_COMM_NULL;
  int rank = 0;
  // The block of each member.
  std::vector<int> blocks;

  int get_size() const { return static_cast<int>(blocks.size()); }
};

struct Model {
  Model(std::uint64_t seed, std::size_t field_byte_count);

  // Returns the same number on every rank for the same coordinates.
  template <typename... Coordinates>
  std::uint64_t draw_number(Coordinates... coordinates) const {
    return hash_values(seed, step, coordinates...);
  }

  // Folds this step's inputs into the state and into every page of the field.
  void finish_step();

  std::uint64_t seed;
  std::int64_t step = 0;
  std::uint64_t state = 0;
  // A sum, so that the arrival order of wildcard receives has no effect.
  std::uint64_t input_sum = 0;
  std::vector<std::uint64_t> field;
  Communicator grid;
  Communicator first_duplicate;
  Communicator second_duplicate;
  // The blocks with the same parity as this one.
  Communicator parity_group;
  // The ranks of this node.
  MPI_Comm node = MPI_COMM_NULL;
};

}  // namespace audit
