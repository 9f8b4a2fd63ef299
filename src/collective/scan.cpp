// Prefix reductions by an up-sweep and a down-sweep of the reduction tree (Blelloch).
//
// Invariant: the prefix of a subtree is the reduction of all ranks before it. A left half inherits its parent's prefix,
// and that of a right half is (parent's prefix) op (left half), so the association depends on the rank alone.
// Cost: that of a short allreduce for each round.
#include <algorithm>

#include "collective/definition.h"
#include "collective/stream_reductions.h"
#include "collective/tree_reduction.h"

namespace libra {
namespace {

constexpr std::int64_t kRoundBytes = 256 * kKiB;

// Given the prefixes of a level's results, returns those of its slots. The prefix of a subtree with rank 0 is
// undefined.
SlotArray compute_slot_prefixes(Call& call, Reducer& reducer, const SlotArray& values,
                                const std::byte* result_prefixes) {
  const MergeProgram& program = values.get_program();
  const std::int64_t byte_count = values.get_vector_byte_count();
  const SlotArray prefixes(call, program, byte_count);
  for (std::size_t index = 0; index < program.result_slots.size(); ++index) {
    copy_bytes(result_prefixes + index * byte_count, prefixes.get_slot(program.result_slots[index]), byte_count);
  }
  for (std::size_t index = program.steps.size(); index-- > 0;) {
    const MergeProgram::Step& step = program.steps[index];
    std::byte* left_prefix = prefixes.get_slot(step.left_slot);
    std::byte* right_prefix = prefixes.get_slot(step.right_slot);
    copy_bytes(right_prefix, left_prefix, byte_count);
    copy_bytes(values.get_slot(step.left_slot), right_prefix, byte_count);
    if (!step.starts_at_rank_zero) reducer.combine(left_prefix, right_prefix, byte_count);
  }
  return prefixes;
}

// Replaces `vector`, this rank's input, by its exclusive prefix.
Routine compute_prefix(Call& call, Reducer& reducer, PartialResults& vector) {
  const Hierarchy& hierarchy = call.get_hierarchy();
  const Role role = hierarchy.get_exchange_role();
  PooledVector<SlotArray> levels;
  co_await reduce_through_tree(call, reducer, role, vector, &levels);
  if (role.parent_rank) {
    vector.data = call.allocate(vector.get_byte_count());
    call.receive(*role.parent_rank, vector.get_buffer());
    co_await call.wait_for_all();
  }
  for (std::size_t index = levels.size(); index-- > 0;) {
    const SlotArray prefixes = compute_slot_prefixes(call, reducer, levels[index], vector.data);
    vector = prefixes.get_subgroup(role.levels[index].own_subgroup);
    if (index >= role.led_level_count) continue;
    hierarchy.visit_sources(
        role, index, [&](int subgroup, int rank) { call.send(rank, prefixes.get_subgroup(subgroup).get_buffer()); });
  }
  co_await call.wait_for_all();
}

Routine run_scan(Call& call, const Reduction& reduction, const void* input, void* output) {
  Reducer reducer(call, reduction);
  const bool is_inclusive = call.get_kind() == CollectiveKind::kScan;
  const bool has_prefix = call.get_rank() > 0;
  const TypedBuffer output_vector = reduction.describe_vector(output);
  const std::byte* packed_input = call.pack(reduction.describe_vector(input));
  std::byte* result = call.get_packed_space(output_vector);
  const std::size_t allocation_count = call.get_allocation_count();
  const std::int64_t round_bytes =
      reducer.count_round_elements(kRoundBytes / call.get_plan().get_max_partial_result_count()) *
      reducer.get_element_size();
  std::int64_t offset = 0;
  do {
    const std::int64_t byte_count = std::min(round_bytes, reducer.get_byte_count() - offset);
    PartialResults vector{packed_input + offset, byte_count};
    co_await compute_prefix(call, reducer, vector);
    if (is_inclusive || has_prefix)
      call.unpack(is_inclusive ? packed_input + offset : vector.data, wrap_bytes(result + offset, byte_count));
    if (is_inclusive && has_prefix) reducer.combine(vector.data, result + offset, byte_count);
    call.release_allocations(allocation_count);
    offset += byte_count;
  } while (offset < reducer.get_byte_count());
  if (is_inclusive || has_prefix) call.unpack(result, output_vector);
}

struct Scan {
  Reduction reduction;
  const void* input;
  void* output;

  Routine create_routine(Call& call) const { return run_scan(call, reduction, input, output); }

  bool advance_in_stream(StreamCall& call) const {
    const bool is_inclusive = call.get_collective().get_signature().kind == CollectiveKind::kScan;
    return advance_scan(call, reduction, input, output, is_inclusive);
  }
};

Ref<Collective> create_scan_of_kind(CollectiveKind kind, Communicator& communicator, const void* input,
                                    const TypedBuffer& output, const Operation& operation) {
  check_intracommunicator(communicator, kind);
  Reduction reduction = create_reduction(operation, output);
  const CallSignature signature = reduction.create_signature(kind);
  const Method method = skip_if_empty(signature, select_scan_method(reduction, communicator));
  return define_collective<Scan>(communicator, signature, method, std::move(reduction), input, output.base);
}

}  // namespace

Ref<Collective> create_scan(Communicator& communicator, const void* input, const TypedBuffer& output,
                            const Operation& operation) {
  return create_scan_of_kind(CollectiveKind::kScan, communicator, input, output, operation);
}

Ref<Collective> create_exscan(Communicator& communicator, const void* input, const TypedBuffer& output,
                              const Operation& operation) {
  return create_scan_of_kind(CollectiveKind::kExscan, communicator, input, output, operation);
}

}  // namespace libra
