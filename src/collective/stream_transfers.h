// The collectives that move data through a NodeStream. Each function is an algorithm of a StreamCall.
#pragma once

#include "collective/block_buffer.h"
#include "collective/stream_call.h"

namespace libra {

// The root publishes one segment per round.
bool advance_broadcast(StreamCall& call, const TypedBuffer& buffer, int root);

// Gather, or without a root allgather: each member publishes its block, one segment per round. `input` is null for
// MPI_IN_PLACE.
bool advance_gather(StreamCall& call, const TypedBuffer* input, const BlockBuffer& output, std::optional<int> root);

// The longest block of which one for each member fits a record.
std::int64_t compute_max_short_block_size(int member_count);
// Whether the block for another member is longer.
bool has_long_block(const BlockBuffer& blocks, const Communicator& communicator);

// Scatter in one round, of the short blocks. `output` is null for MPI_IN_PLACE.
bool advance_short_scatter(StreamCall& call, const BlockBuffer& input, const TypedBuffer* output, int root);

// Alltoall in one round, of the blocks that are short and not empty. `input` may be `output`.
bool advance_short_alltoall(StreamCall& call, const BlockBuffer& input, const BlockBuffer& output);

// Alltoall of the plain form. In each round the members swap a block in pairs. `input` may be `output`.
inline constexpr std::int64_t kMaxSwappedBlockSize = 64 * kKiB;
bool should_swap_in_pairs(const StreamCall& call, std::int64_t block_size);
bool advance_paired_alltoall(StreamCall& call, const BlockBuffer& input, const BlockBuffer& output);

}  // namespace libra
