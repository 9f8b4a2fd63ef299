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
  throw_error(ErrorClass::kBuffer, "sendbuf and recvbuf overlap at address {}; use MPI_IN_PLACE", input.base);
}

void check_own_block(const std::optional<TypedBuffer>& buffer, const BlockBuffer& blocks,
                     const Communicator& communicator) {
  if (buffer && !communicator.is_intercommunicator())
    check_distinct_buffers(*buffer, blocks.get_block(communicator.get_rank()));
}

}  // namespace libra::bindings
