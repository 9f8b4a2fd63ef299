// The glue of the collectives that move data.
#pragma once

#include <optional>

#include "bindings/request_handles.h"
#include "collective/collectives.h"

namespace libra::bindings {

// The operation of a persistent collective request.
Ref<PersistentOperation> prepare_collective(Ref<Collective> collective);

inline int count_members(const Communicator& communicator) { return communicator.get_size(); }
inline int count_peers(const Communicator& communicator) { return communicator.get_peer_count(); }
int count_sources(const Communicator& communicator);
int count_destinations(const Communicator& communicator);

// Throws kBuffer if nonempty send and receive buffers have the same address.
void check_distinct_buffers(const TypedBuffer& input, const TypedBuffer& output);
// The same for `buffer` and both the first nonempty block and this rank's block of an intracommunicator's `blocks`.
void check_own_block(const std::optional<TypedBuffer>& buffer, const BlockBuffer& blocks,
                     const Communicator& communicator);

// The same for the first nonempty blocks.
void check_distinct_blocks(const BlockBuffer& input, const BlockBuffer& output, const Communicator& communicator);
// The same for the first nonempty blocks of existing neighbours.
void check_neighbor_blocks(const TypedBuffer& input, const BlockBuffer& output, const Communicator& communicator);
void check_neighbor_blocks(const BlockBuffer& input, const BlockBuffer& output, const Communicator& communicator);

inline Ref<Collective> describe_broadcast(const TypedBuffer& buffer, int root, Communicator& communicator) {
  Ref<Collective> broadcast = create_broadcast(communicator, buffer, root);
  broadcast->require_root_claim();
  return broadcast;
}

// `Blocks` is BlockBuffer, or TypedBuffer for the first of equal blocks.
template <typename Blocks>
Ref<Collective> describe_gather(const std::optional<TypedBuffer>& input, Blocks output, int root,
                                Communicator& communicator) {
  BlockBuffer blocks(std::move(output));
  if (root == communicator.get_rank()) check_own_block(input, blocks, communicator);
  return create_gather(communicator, input, std::move(blocks), root);
}

template <typename Blocks>
Ref<Collective> describe_scatter(Blocks input, const std::optional<TypedBuffer>& output, int root,
                                 Communicator& communicator) {
  BlockBuffer blocks(std::move(input));
  if (root == communicator.get_rank()) check_own_block(output, blocks, communicator);
  return create_scatter(communicator, std::move(blocks), output, root);
}

template <typename Blocks>
Ref<Collective> describe_allgather(const std::optional<TypedBuffer>& input, Blocks output, Communicator& communicator) {
  BlockBuffer blocks(std::move(output));
  check_own_block(input, blocks, communicator);
  return create_allgather(communicator, input, std::move(blocks));
}

template <typename Blocks>
Ref<Collective> describe_alltoall(std::optional<Blocks> input, Blocks output, Communicator& communicator) {
  std::optional<BlockBuffer> input_blocks(std::move(input));
  BlockBuffer output_blocks(std::move(output));
  if (input_blocks) check_distinct_blocks(*input_blocks, output_blocks, communicator);
  return create_alltoall(communicator, std::move(input_blocks), std::move(output_blocks));
}

template <typename Blocks>
Ref<Collective> describe_neighbor_allgather(const TypedBuffer& input, Blocks output, Communicator& communicator) {
  BlockBuffer blocks(std::move(output));
  check_neighbor_blocks(input, blocks, communicator);
  return create_neighbor_allgather(communicator, input, std::move(blocks));
}

template <typename Blocks>
Ref<Collective> describe_neighbor_alltoall(Blocks input, Blocks output, Communicator& communicator) {
  BlockBuffer input_blocks(std::move(input));
  BlockBuffer output_blocks(std::move(output));
  check_neighbor_blocks(input_blocks, output_blocks, communicator);
  return create_neighbor_alltoall(communicator, std::move(input_blocks), std::move(output_blocks));
}

}  // namespace libra::bindings
