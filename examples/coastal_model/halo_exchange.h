// The Cartesian communicator and the exchange of one layer of cells with each of six neighbours.
#pragma once

#include <mpi.h>

#include "tracers.h"

namespace coastal {

class CartesianCommunicator {
 public:
  CartesianCommunicator(const Triple& grid, const Triple& dims);
  CartesianCommunicator(const CartesianCommunicator&) = delete;
  CartesianCommunicator& operator=(const CartesianCommunicator&) = delete;
  ~CartesianCommunicator();

  MPI_Comm get_handle() const { return handle_; }
  const Block& get_block() const { return block_; }

 private:
  MPI_Comm handle_ = MPI_COMM_NULL;
  Block block_;
};

// One message per face carries all fields.
class HaloExchange {
 public:
  HaloExchange(MPI_Comm communicator, Tracers& tracers);
  HaloExchange(const HaloExchange&) = delete;
  HaloExchange& operator=(const HaloExchange&) = delete;
  ~HaloExchange();

  // The tracers must not change between these two calls.
  void start_transfers();
  void wait_for_transfers();

 private:
  MPI_Comm communicator_;
  Tracers& tracers_;
  std::array<std::array<int, 2>, 3> neighbours_;  // By axis and side.
  std::array<MPI_Datatype, 3> face_types_;
  std::vector<MPI_Request> requests_;
};

}  // namespace coastal
