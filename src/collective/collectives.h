// The collective operations. A create_ function checks its arguments and describes a call without any effect;
// run_collective, start_collective or make_persistent (collective/collective.h) then executes it:
//
//   run_collective(create_allreduce(communicator, input, output, operation));
//   Ref<Request> request = start_collective(create_broadcast(communicator, buffer, root));
//
// The caller has checked the counts and datatypes of the buffers that are significant on this rank; the others are
// ignored. A Collective holds references to its communicator, datatypes and operation.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "collective/block_buffer.h"
#include "collective/collective.h"
#include "datatype/operation.h"

namespace libra {

// The value of MPI_ROOT. On an intercommunicator the root passes it, and the rest of its group passes kProcNull.
inline constexpr int kRoot = -4;

Ref<Collective> create_barrier(Communicator& communicator);
Ref<Collective> create_broadcast(Communicator& communicator, const TypedBuffer& buffer, int root);

// `input` has the count and type of `output`, and input == output.base means MPI_IN_PLACE.
// For reduce, output.base is significant at the root only.
Ref<Collective> create_reduce(Communicator& communicator, const void* input, const TypedBuffer& output,
                              const Operation& operation, int root);
Ref<Collective> create_allreduce(Communicator& communicator, const void* input, const TypedBuffer& output,
                                 const Operation& operation);
Ref<Collective> create_scan(Communicator& communicator, const void* input, const TypedBuffer& output,
                            const Operation& operation);
Ref<Collective> create_exscan(Communicator& communicator, const void* input, const TypedBuffer& output,
                              const Operation& operation);
// `input` has output.count elements for each rank.
Ref<Collective> create_reduce_scatter_block(Communicator& communicator, const void* input, const TypedBuffer& output,
                                            const Operation& operation);
// `input` has counts[i] elements for rank i, and output.count is this rank's entry.
Ref<Collective> create_reduce_scatter(Communicator& communicator, const void* input, const TypedBuffer& output,
                                      std::span<const std::int64_t> counts, const Operation& operation);

// A BlockBuffer has one block per peer, and its form selects the plain, v or w call. std::nullopt means MPI_IN_PLACE.
Ref<Collective> create_gather(Communicator& communicator, const std::optional<TypedBuffer>& input, BlockBuffer output,
                              int root);
Ref<Collective> create_scatter(Communicator& communicator, BlockBuffer input, const std::optional<TypedBuffer>& output,
                               int root);
Ref<Collective> create_allgather(Communicator& communicator, const std::optional<TypedBuffer>& input,
                                 BlockBuffer output);
Ref<Collective> create_alltoall(Communicator& communicator, std::optional<BlockBuffer> input, BlockBuffer output);

// Throws kTopology if the communicator has none.
const Topology& require_topology(const Communicator& communicator);
// `input` has one block per destination of the communicator's topology, and `output` one per source.
Ref<Collective> create_neighbor_allgather(Communicator& communicator, const TypedBuffer& input, BlockBuffer output);
Ref<Collective> create_neighbor_alltoall(Communicator& communicator, BlockBuffer input, BlockBuffer output);

// Returns the sum of all members' values, rounded once. Blocks.
double compute_exact_sum(Communicator& communicator, std::span<const double> values);

// Collective over `world`; blocks. Throws kNotSame on every rank if the members of any communicator, freed ones
// included, have started different collective calls since MPI_Init. It uses no sequence number.
void check_collectives_agree(Communicator& world);

// The number of collective calls that this rank has started and that are incomplete.
int count_active_collectives();
// Whether one of them has a user-defined operation, which any poll may call.
bool has_pending_user_operation();

}  // namespace libra
