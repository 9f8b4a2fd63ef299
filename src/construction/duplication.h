// MPI_Comm_dup and MPI_Comm_idup: one broadcast of the new context. The duplicate shares the parent's groups, topology
// and collective plan, so it takes O(1) memory and local time at any size.
#pragma once

#include "communicator/communicator.h"
#include "p2p/request.h"

namespace libra {

struct Duplication {
  // It cannot communicate until `request` is complete.
  Ref<Communicator> communicator;
  Ref<Request> request;
};

// The duplicate has neither the name nor the hints of `parent`.
Duplication start_duplication(Communicator& parent);
Ref<Communicator> duplicate_communicator(Communicator& parent);

}  // namespace libra
