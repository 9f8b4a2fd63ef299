// Constructions in which each member states its own color and key. Cost: an allgather of 8 bytes per member and a
// broadcast; the lists of all members are transient. A null result stands for MPI_COMM_NULL.
#pragma once

#include "communicator/communicator.h"

namespace libra {

// The values of the MPI_COMM_TYPE_ constants and MPI_UNDEFINED.
enum class SplitType : int {
  kNone = kUndefined,
  kShared = 221,
  kHardwareUnguided = 222,
  kHardwareGuided = 223,
  kResourceGuided = 224,
};

// `parent` may be an intercommunicator. `color` is nonnegative or kUndefined.
Ref<Communicator> split_communicator(Communicator& parent, int color, int key);

// The only hardware resource is the node.
Ref<Communicator> split_by_type(Communicator& parent, SplitType type, int key, const Hints& hints);

// If both groups pass the same `is_high`, the one whose rank 0 has the lower world rank comes first.
Ref<Communicator> merge_intercommunicator(Communicator& parent, bool is_high);

}  // namespace libra
