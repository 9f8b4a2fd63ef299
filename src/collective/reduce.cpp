#include "collective/reduce.h"

#include "collective/definition.h"
#include "collective/sliced_reduction.h"
#include "collective/stream_reductions.h"
#include "collective/tree_reduction.h"

namespace libra {
namespace {

Routine run_reduce(Call& call, const Reduction& reduction, const void* input, void* output, int root) {
  Reducer reducer(call, reduction);
  const TypedBuffer output_vector = reduction.describe_vector(output);
  std::byte* result = call.get_rank() == root ? call.get_packed_space(output_vector) : nullptr;
  co_await reduce_locally(call, reducer, call.pack(reduction.describe_vector(input)), result, root);
  if (call.get_rank() == root) call.unpack(result, output_vector);
}

// Rank 0 sends the result to `peer_rank`.
Routine reduce_for_peer(Call& call, Reducer& reducer, const std::byte* input, int peer_rank) {
  std::byte* result = call.get_rank() == 0 ? call.allocate(reducer.get_byte_count()) : nullptr;
  co_await reduce_locally(call, reducer, input, result, 0);
  if (call.get_rank() == 0) call.send_to_peer(peer_rank, wrap_bytes(result, reducer.get_byte_count()));
}

Routine reduce_remote_group(Call& call, const Reduction& reduction, const void* input, void* output, int root) {
  if (root == kRoot) {
    call.receive_from_peer(0, reduction.describe_vector(output));
    co_return;
  }
  Reducer reducer(call, reduction);
  co_await reduce_for_peer(call, reducer, call.pack(reduction.describe_vector(input)), root);
}

struct Reduce {
  Reduction reduction;
  const void* input;
  void* output;
  int root;

  Routine create_routine(Call& call) const {
    const auto algorithm = call.get_communicator().is_intercommunicator() ? reduce_remote_group : run_reduce;
    return algorithm(call, reduction, input, output, root);
  }

  bool advance_in_stream(StreamCall& call) const {
    const std::int64_t byte_count = reduction.get_byte_count();
    return advance_reduction(call, reduction, input, reduction.describe_vector(output),
                             {.part = {0, call.get_rank() == root ? byte_count : 0}, .max_part_size = byte_count});
  }
};

}  // namespace

Routine reduce_locally(Call& call, Reducer& reducer, const std::byte* input, std::byte* output, int root) {
  if (should_reduce_by_slices(call, reducer)) {
    const std::array<std::int64_t, 2> offsets = {0, reducer.get_byte_count()};
    const ResultParts parts{root, offsets};
    co_await reduce_scatter_by_slices(call, reducer, input, parts, output);
    co_return;
  }
  const Role role = call.get_hierarchy().get_tree_role(root);
  PartialResults results{input, reducer.get_byte_count()};
  co_await reduce_through_tree(call, reducer, role, results);
  if (!role.parent_rank) call.unpack(results.data, wrap_bytes(output, reducer.get_byte_count()));
}

Routine exchange_reductions(Call& call, Reducer& reducer, const std::byte* input, std::byte* output) {
  co_await reduce_for_peer(call, reducer, input, 0);
  if (call.get_rank() == 0) call.receive_from_peer(0, wrap_bytes(output, reducer.get_byte_count()));
  co_await call.wait_for_all();
}

Ref<Collective> create_reduce(Communicator& communicator, const void* input, const TypedBuffer& output,
                              const Operation& operation, int root) {
  const int resolved_root = resolve_root(communicator, root);
  if (root == kProcNull) return define_idle_collective(communicator, CollectiveKind::kReduce);
  Reduction reduction = create_reduction(operation, output);
  CallSignature signature = reduction.create_signature(CollectiveKind::kReduce);
  signature.root = resolved_root;
  const Method method = select_unless_empty(signature, select_reduction_method(reduction, communicator));
  return define_collective<Reduce>(communicator, signature, method, std::move(reduction), input, output.base, root);
}

}  // namespace libra
