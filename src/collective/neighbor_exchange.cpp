// Neighbourhood collectives: one message per edge of the topology, all in flight at once.
#include "collective/call_digest.h"
#include "collective/definition.h"

namespace libra {
namespace {

// The plain forms skip empty blocks. In the others a block could then be taken for that of a parallel edge.
template <typename GetInput>
Routine exchange_with_neighbors(Call& call, GetInput get_input, const BlockBuffer& output) {
  const Topology& topology = *call.get_communicator().get_topology();
  const std::span<const int> sources = topology.get_sources();
  const std::span<const int> destinations = topology.get_destinations();
  const bool skips_empty_blocks = output.is_uniform();
  // In a periodic dimension of size 1 or 2 both neighbours are one rank, whose first message is for the upper block.
  const int index_mask = topology.get_kind() == TopologyKind::kCartesian ? 1 : 0;
  for (int index = 0; index < std::ssize(sources); ++index) {
    const int block = index ^ index_mask;
    if (sources[block] == kProcNull || (skips_empty_blocks && output.get_byte_count(block) == 0)) continue;
    call.receive(sources[block], output.get_block(block));
    if (skips_empty_blocks) record_block(call.get_kind(), call.get_id(), sources[block], call.get_rank(), -1);
  }
  for (int index = 0; index < std::ssize(destinations); ++index) {
    const TypedBuffer block = get_input(index);
    if (destinations[index] == kProcNull || (skips_empty_blocks && block.get_byte_count() == 0)) continue;
    call.send(destinations[index], block);
    if (skips_empty_blocks) record_block(call.get_kind(), call.get_id(), call.get_rank(), destinations[index], 1);
  }
  co_return;
}

}  // namespace

const Topology& require_topology(const Communicator& communicator) {
  if (communicator.get_topology() == nullptr) throw_error(ErrorClass::kTopology, "comm has no topology");
  if (communicator.get_topology()->has_unpaired_edge()) {
    throw_error(ErrorClass::kNotSame,
                "an edge of the graph of comm is in the destinations of one rank or in the sources of the other, but "
                "not in both");
  }
  return *communicator.get_topology();
}

Ref<Collective> create_neighbor_allgather(Communicator& communicator, const TypedBuffer& input, BlockBuffer output) {
  require_topology(communicator);
  const CallSignature signature{.kind = output.select_kind(CollectiveKind::kNeighborAllgather)};
  return define_collective(communicator, signature,
                           [input = RetainedBuffer(input), output = std::move(output)](Call& call) {
                             return exchange_with_neighbors(
                                 call, [&](int /*index*/) { return TypedBuffer(input); }, output);
                           });
}

Ref<Collective> create_neighbor_alltoall(Communicator& communicator, BlockBuffer input, BlockBuffer output) {
  require_topology(communicator);
  const CallSignature signature{.kind = output.select_kind(CollectiveKind::kNeighborAlltoall)};
  return define_collective(communicator, signature, [input = std::move(input), output = std::move(output)](Call& call) {
    return exchange_with_neighbors(
        call, [&](int index) { return input.get_block(index); }, output);
  });
}

}  // namespace libra
