#include "collective/allreduce.h"

#include "collective/broadcast.h"
#include "collective/definition.h"
#include "collective/node_collectives.h"
#include "collective/node_exchange_setup.h"
#include "collective/reduce.h"
#include "collective/sliced_reduction.h"
#include "collective/stream_reductions.h"
#include "collective/tree_reduction.h"
#include "datatype/exact_sum.h"

namespace libra {
namespace {

Routine allreduce_long_vector(Call& call, Reducer& reducer, const std::byte* input, TypedBuffer output) {
  std::byte* result = call.get_packed_space(output);
  co_await allreduce_by_slices(call, reducer, input, result);
  call.unpack(result, output);
}

Routine select_algorithm(Call& call, Reducer& reducer, const std::byte* input, const TypedBuffer& output) {
  NodeExchange* exchange = find_node_exchange(call);
  if (exchange != nullptr && reducer.get_byte_count() <= NodeExchange::kMaxSlotBytes)
    return allreduce_in_slots(call, *exchange, reducer, input, output);
  if (should_reduce_by_slices(call, reducer)) return allreduce_long_vector(call, reducer, input, output);
  return allreduce_through_tree(call, reducer, call.get_hierarchy().get_allreduce_role(reducer.is_replicable()),
                                {input, reducer.get_byte_count()}, output);
}

Routine run_allreduce(Call& call, const Reduction& reduction, const void* input, void* output) {
  if (needs_node_exchange_setup(call)) co_await set_up_node_exchange(call);
  Reducer reducer(call, reduction);
  co_await select_algorithm(call, reducer, call.pack(reduction.describe_vector(input)),
                            reduction.describe_vector(output));
}

Routine allreduce_remote_group(Call& call, const Reduction& reduction, const void* input, void* output) {
  Reducer reducer(call, reduction);
  const TypedBuffer output_vector = reduction.describe_vector(output);
  std::byte* result = call.get_packed_space(output_vector);
  co_await exchange_reductions(call, reducer, call.pack(reduction.describe_vector(input)), result);
  co_await broadcast_locally(call, wrap_bytes(result, reducer.get_byte_count()), 0);
  call.unpack(result, output_vector);
}

struct Allreduce {
  Reduction reduction;
  const void* input;
  void* output;

  Routine create_routine(Call& call) const {
    const auto algorithm = call.get_communicator().is_intercommunicator() ? allreduce_remote_group : run_allreduce;
    return algorithm(call, reduction, input, output);
  }

  bool advance_in_stream(StreamCall& call) const {
    const std::int64_t byte_count = reduction.get_byte_count();
    return advance_reduction(call, reduction, input, reduction.describe_vector(output),
                             {.part = {0, byte_count}, .max_part_size = byte_count, .is_replicated = true});
  }
};

Ref<Collective> define_allreduce(Communicator& communicator, const CallSignature& signature, Reduction&& reduction,
                                 const void* input, void* output) {
  const Method method = reduction.get_byte_count() <= NodeExchange::kMaxSlotBytes
                            ? Method::kStreamOrExchange
                            : select_reduction_method(reduction, communicator);
  return define_collective<Allreduce>(communicator, signature, select_unless_empty(signature, method),
                                      std::move(reduction), input, output);
}

}  // namespace

// A barrier is an allreduce of empty vectors: no rank leaves before it has heard, through others, from every peer.
Ref<Collective> create_barrier(Communicator& communicator) {
  Reduction reduction{&get_predefined_operation(OperationId::kBitwiseOr), &get_predefined_type(TypeId::kByte)};
  return define_allreduce(communicator, {.kind = CollectiveKind::kBarrier}, std::move(reduction), nullptr, nullptr);
}

Ref<Collective> create_allreduce_of_kind(CollectiveKind kind, Communicator& communicator, const void* input,
                                         const TypedBuffer& output, const Operation& operation) {
  Reduction reduction = create_reduction(operation, output);
  const CallSignature signature = reduction.create_signature(kind);
  return define_allreduce(communicator, signature, std::move(reduction), input, output.base);
}

Ref<Collective> create_allreduce(Communicator& communicator, const void* input, const TypedBuffer& output,
                                 const Operation& operation) {
  return create_allreduce_of_kind(CollectiveKind::kAllreduce, communicator, input, output, operation);
}

double compute_exact_sum(Communicator& communicator, std::span<const double> values) {
  check_intracommunicator(communicator, CollectiveKind::kExactSum);
  ExactSum sum;
  sum.add(values);
  const TypedBuffer state{sum.get_state().data(), std::ssize(sum.get_state()), &get_predefined_type(TypeId::kInt64)};
  run_collective(create_allreduce_of_kind(CollectiveKind::kExactSum, communicator, state.base, state,
                                          get_predefined_operation(OperationId::kSum)));
  return sum.round_to_double();
}

}  // namespace libra
