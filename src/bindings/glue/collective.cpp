#include "bindings/glue/collective.h"

namespace libra::bindings {

Ref<PersistentOperation> prepare_collective(Ref<Collective> collective) {
  collective->make_persistent();
  return create_persistent_operation([collective = std::move(collective)] { return start_collective(collective); });
}

int count_sources(const Communicator& communicator) {
  return static_cast<int>(require_topology(communicator).get_sources().size());
}

int count_destinations(const Communicator& communicator) {
  return static_cast<int>(require_topology(communicator).get_destinations().size());
}

void check_distinct_buffers(const TypedBuffer& input, const TypedBuffer& output) {
  // Two datatypes may select disjoint bytes at one address.
  if (input.base != output.base || input.type != output.type || input.get_byte_count() == 0 || output.count == 0)
    return;
  throw_error(ErrorClass::kBuffer, "sendbuf and recvbuf are both {}; pass MPI_IN_PLACE as sendbuf", input.base);
}

}  // namespace libra::bindings
