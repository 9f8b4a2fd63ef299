// Fields on a rank's tile, with their halo exchange and a global sum.
#pragma once

#include <mpi.h>

#include "field.h"

namespace benchmarks {

struct ModelShape {
  DomainShape domain;
  int field_count;
  int level_count;
  int direction_count;
  // Whether MPI gets subarray datatypes, or buffers that the program packs. Each field has its own messages.
  bool uses_datatypes;
};

class Model {
 public:
  Model(const ModelShape& shape, MPI_Comm communicator, std::uint64_t seed);
  Model(const Model&) = delete;
  ~Model();

  // Exchanges all halos and applies the stencil once.
  void advance_step();
  // Sums the first field over all ranks, and returns whether the sum has the expected value.
  bool verify_global_sum() const { return compute_global_sum() == expected_sum_; }
  std::int64_t count_mismatches() const;

 private:
  // One direction of one field's exchange with one neighbor. It has a datatype or a buffer.
  struct Transfer {
    Field* field;
    int neighbor;
    int tag;
    Region region;
    MPI_Datatype datatype;
    std::vector<std::uint64_t> buffer;
  };

  Transfer create_transfer(Field& field, int direction, int tag, const Region& region) const;
  void exchange_halos();
  std::uint64_t compute_global_sum() const;

  MPI_Comm communicator_;
  bool uses_datatypes_;
  std::vector<Field> fields_;
  std::vector<Transfer> receives_;
  std::vector<Transfer> sends_;
  std::vector<MPI_Request> requests_;
  std::vector<MPI_Status> statuses_;
  std::uint64_t expected_sum_ = 0;
};

}  // namespace benchmarks
