// MPI_Intercomm_create: the two leaders exchange their groups and a context, and each broadcasts the result to its
// group. An error that only a leader can see reaches its whole group. Cost: O(remote group size) bytes per rank.
#pragma once

#include <functional>

#include "communicator/communicator.h"

namespace libra {

struct RemoteLeader {
  Communicator* peer_communicator = nullptr;
  int rank = 0;
  int tag = 0;
};

// Only the leader calls `get_remote_leader`, which may throw, because its arguments are significant there alone.
Ref<Communicator> create_intercommunicator(Communicator& local_communicator, int local_leader,
                                           const std::function<RemoteLeader()>& get_remote_leader);

}  // namespace libra
