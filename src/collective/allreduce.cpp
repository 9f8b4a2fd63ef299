#include "collective/allreduce.h"

#include "collective/broadcast.h"
#include "collective/definition.h"
#include "collective/reduce.h"
#include "collective/sliced_reduction.h"
#include "collective/tree_reduction.h"
#include "collective/tree_transfer.h"
#include "datatype/exact_sum.h"

namespace libra {
namespace {

Routine run_allreduce(Call& call, const Reduction& reduction, const void* input, void* output) {
  Reducer reducer(call, reduction);
  const TypedBuffer output_vector = reduction.describe_vector(output);
  PartialResults results{call.pack(reduction.describe_vector(input)), reducer.get_byte_count()};
  if (should_reduce_by_slices(call, reducer)) {
    std::byte* result = call.get_packed_space(output_vector);
    co_await allreduce_by_slices(call, reducer, results.data, result);
    call.unpack(result, output_vector);
    co_return;
  }
  const Role role = call.get_hierarchy().get_exchange_role();
  co_await reduce_through_tree(call, reducer, role, results);
  if (!role.parent_rank) call.unpack(results.data, output_vector);
  co_await broadcast_through_tree(call, role, output_vector);
}

Routine allreduce_remote_group(Call& call, const Reduction& reduction, const void* input, void* output) {
  Reducer reducer(call, reduction);
  const TypedBuffer output_vector = reduction.describe_vector(output);
  std::byte* result = call.get_packed_space(output_vector);
  co_await exchange_reductions(call, reducer, call.pack(reduction.describe_vector(input)), result);
  co_await broadcast_locally(call, wrap_bytes(result, reducer.get_byte_count()), 0);
  call.unpack(result, output_vector);
}

}  // namespace

Ref<Collective> create_allreduce_of_kind(CollectiveKind kind, Communicator& communicator, const void* input,
                                         const TypedBuffer& output, const Operation& operation) {
  const Reduction reduction = create_reduction(operation, output);
  const auto algorithm = communicator.is_intercommunicator() ? allreduce_remote_group : run_allreduce;
  return define_collective(communicator, reduction.create_signature(kind),
                           [=, output = output.base](Call& call) { return algorithm(call, reduction, input, output); });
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
