#pragma once

#include <mpi.h>

#include "base/error.h"
#include "communicator/communicator.h"

namespace libra::bindings {

// Returns MPI_CART, MPI_GRAPH, MPI_DIST_GRAPH or MPI_UNDEFINED.
inline int get_topology_kind(const Communicator& communicator) {
  static_assert(static_cast<int>(TopologyKind::kCartesian) == MPI_CART &&
                static_cast<int>(TopologyKind::kDistributedGraph) == MPI_DIST_GRAPH);
  const Topology* topology = communicator.get_topology();
  return topology != nullptr ? static_cast<int>(topology->get_kind()) : MPI_UNDEFINED;
}

template <typename DerivedTopology>
const DerivedTopology& require_topology(const Communicator& communicator) {
  if (get_topology_kind(communicator) != static_cast<int>(DerivedTopology::kKind)) {
    throw_error(ErrorClass::kTopology, "{} has no {} topology",
                describe_context(communicator.get_engine(), communicator.get_context()), DerivedTopology::kName);
  }
  return static_cast<const DerivedTopology&>(*communicator.get_topology());
}

}  // namespace libra::bindings
