// Long vectors are reduced by slices, whose owners send each rank its part. Short ones, and those of a remote group,
// are reduced to rank 0 and scattered through the tree.
#include "collective/definition.h"
#include "collective/reduce.h"
#include "collective/sliced_reduction.h"
#include "collective/stream_reductions.h"
#include "collective/tree_transfer.h"
#include "collective/word_hash.h"
#include "datatype/checked_size.h"

namespace libra {
namespace {

struct ReduceScatter {
  Reduction reduction;  // of the whole vector
  const void* input = nullptr;
  TypedBuffer output;
  PooledVector<std::int64_t> offsets;  // Rank i gets the bytes [offsets[i], offsets[i + 1]).
  std::int64_t max_part_size = 0;

  Routine create_routine(Call& call) const;

  bool advance_in_stream(StreamCall& call) const {
    return advance_reduction(
        call, reduction, input, output,
        {.part = {offsets[call.get_rank()], output.get_byte_count()}, .max_part_size = max_part_size});
  }

  bool needs_peer(const Communicator& communicator, int /*rank*/) const {
    return offsets[communicator.get_rank() + 1] > offsets[communicator.get_rank()];
  }
};

// `result` is significant on rank 0.
Routine scatter_result(Call& call, const ReduceScatter& arguments, const std::byte* result) {
  const RankOrder& order = call.get_order();
  const Role role = call.get_hierarchy().get_tree_role(0);
  PackedBlocks blocks(role.subtree, [&](int position) {
    const int rank = order.get_rank(position);
    return arguments.offsets[rank + 1] - arguments.offsets[rank];
  });
  blocks.allocate_data(call);
  for (int rank = 0; call.get_rank() == 0 && rank < call.get_size(); ++rank) {
    call.unpack(result + arguments.offsets[rank], blocks.get_block(order.get_position(rank)));
  }
  co_await scatter_through_tree(call, role, blocks);
  call.unpack(blocks.get_address(call.get_hierarchy().get_position()), arguments.output);
}

Routine run_reduce_scatter(Call& call, const ReduceScatter& arguments) {
  Reducer reducer(call, arguments.reduction);
  const bool is_intercommunicator = call.get_communicator().is_intercommunicator();
  const std::byte* input = call.pack(arguments.reduction.describe_vector(arguments.input));
  if (!is_intercommunicator && should_reduce_by_slices(call, reducer)) {
    std::byte* part = call.get_packed_space(arguments.output);
    const ResultParts parts{0, arguments.offsets};
    co_await reduce_scatter_by_slices(call, reducer, input, parts, part);
    call.unpack(part, arguments.output);
    co_return;
  }
  std::byte* result = call.get_rank() == 0 ? call.allocate(reducer.get_byte_count()) : nullptr;
  if (is_intercommunicator) {
    co_await exchange_reductions(call, reducer, input, result);
  } else {
    co_await reduce_locally(call, reducer, input, result, 0);
  }
  co_await scatter_result(call, arguments, result);
}

Routine ReduceScatter::create_routine(Call& call) const { return run_reduce_scatter(call, *this); }

template <typename GetCount>
Ref<Collective> create_reduce_scatter_of_kind(CollectiveKind kind, Communicator& communicator, const void* input,
                                              const TypedBuffer& output, const Operation& operation,
                                              GetCount get_count) {
  ReduceScatter arguments{create_reduction(operation, {nullptr, 0, output.type}), input, output};
  arguments.offsets.resize(communicator.get_size() + 1);
  std::uint64_t counts_hash = 0;
  for (int rank = 0; rank < communicator.get_size(); ++rank) {
    arguments.reduction.count = add_sizes(arguments.reduction.count, get_count(rank));
    arguments.offsets[rank + 1] = multiply_sizes(arguments.reduction.count, output.type->get_size());
    arguments.max_part_size = std::max(arguments.max_part_size, arguments.offsets[rank + 1] - arguments.offsets[rank]);
    counts_hash = mix_word(counts_hash + get_count(rank));
  }
  CallSignature signature = arguments.reduction.create_signature(kind);
  // The groups of an intercommunicator agree only on the total.
  if (!communicator.is_intercommunicator()) signature.counts_hash = counts_hash;
  const Method method = select_unless_empty(signature, select_reduction_method(arguments.reduction, communicator));
  return define_collective<ReduceScatter>(communicator, signature, method, std::move(arguments));
}

}  // namespace

Ref<Collective> create_reduce_scatter_block(Communicator& communicator, const void* input, const TypedBuffer& output,
                                            const Operation& operation) {
  return create_reduce_scatter_of_kind(CollectiveKind::kReduceScatterBlock, communicator, input, output, operation,
                                       [&](int /*rank*/) { return output.count; });
}

Ref<Collective> create_reduce_scatter(Communicator& communicator, const void* input, const TypedBuffer& output,
                                      std::span<const std::int64_t> counts, const Operation& operation) {
  return create_reduce_scatter_of_kind(CollectiveKind::kReduceScatter, communicator, input, output, operation,
                                       [&](int rank) { return counts[rank]; });
}

}  // namespace libra
