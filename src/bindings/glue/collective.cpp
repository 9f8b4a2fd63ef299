#include "bindings/glue/collective.h"

namespace libra::bindings {
namespace {

std::optional<TypedBuffer> find_first_block(const BlockBuffer& blocks, int block_count) {
  for (int index = 0; index < block_count; ++index) {
    if (blocks.get_byte_count(index) > 0) return blocks.get_block(index);
    if (blocks.is_uniform()) break;
  }
  return std::nullopt;
}

std::optional<TypedBuffer> find_first_neighbor_block(const BlockBuffer& blocks, std::span<const int> neighbors) {
  for (int index = 0; index < std::ssize(neighbors); ++index) {
    if (neighbors[index] != MPI_PROC_NULL && blocks.get_byte_count(index) > 0) return blocks.get_block(index);
  }
  return std::nullopt;
}

void check_optional_buffers(const std::optional<TypedBuffer>& input, const std::optional<TypedBuffer>& output) {
  if (input && output) check_distinct_buffers(*input, *output);
}

}  // namespace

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
  if (input.base != output.base || input.get_byte_count() == 0 || output.get_byte_count() == 0) return;
  // Two datatypes may select disjoint bytes at one address, but not if they have the same lowest byte.
  if (input.type != output.type &&
      input.type->get_data_range(input.count).offset != output.type->get_data_range(output.count).offset)
    return;
  throw_error(ErrorClass::kBuffer, "sendbuf and recvbuf overlap at address {}; use MPI_IN_PLACE", input.base);
}

void check_own_block(const std::optional<TypedBuffer>& buffer, const BlockBuffer& blocks,
                     const Communicator& communicator) {
  if (!buffer || communicator.is_intercommunicator()) return;
  check_distinct_buffers(*buffer, blocks.get_block(communicator.get_rank()));
  check_optional_buffers(buffer, find_first_block(blocks, communicator.get_size()));
}

void check_distinct_blocks(const BlockBuffer& input, const BlockBuffer& output, const Communicator& communicator) {
  const int block_count = communicator.get_peer_count();
  check_optional_buffers(find_first_block(input, block_count), find_first_block(output, block_count));
}

void check_neighbor_blocks(const TypedBuffer& input, const BlockBuffer& output, const Communicator& communicator) {
  const Topology& topology = require_topology(communicator);
  if (topology.get_destinations().empty()) return;
  check_optional_buffers(input, find_first_neighbor_block(output, topology.get_sources()));
}

void check_neighbor_blocks(const BlockBuffer& input, const BlockBuffer& output, const Communicator& communicator) {
  const Topology& topology = require_topology(communicator);
  check_optional_buffers(find_first_neighbor_block(input, topology.get_destinations()),
                         find_first_neighbor_block(output, topology.get_sources()));
}

}  // namespace libra::bindings
