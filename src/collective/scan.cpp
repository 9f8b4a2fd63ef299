// Prefix reductions by an up-sweep and a down-sweep of the reduction tree (Blelloch).
//
// Invariant: the prefix of a subtree is the reduction of all ranks before it. A left half inherits its parent's prefix,
// and that of a right half is (parent's prefix) op (left half), so the association depends on the rank alone.
// A short vector costs as much as a short allreduce. A long one passes in rounds through the binary tree itself,
// which has 2 log(ranks) hops, but in which the average rank receives only two vectors.
#include <algorithm>

#include "collective/definition.h"
#include "collective/stream_scan.h"
#include "collective/tree_reduction.h"

namespace libra {
namespace {

// Hops cost more between nodes.
constexpr std::int64_t kMinLongBytes = 4 * kKiB;
constexpr std::int64_t kMinLongBytesBetweenNodes = 64 * kKiB;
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

// The same in the binary tree (Brent and Kung). The last rank of a subtree holds its value. That rank also obtains the
// prefix of the subtree and so that of the next rank, which it passes to the subtrees that start there.
Routine compute_prefix_in_binary_tree(Call& call, Reducer& reducer, PartialResults& vector) {
  const int rank = call.get_rank();
  const int end = rank + 1;
  const int subtree_size = end & -end;
  const std::int64_t byte_count = vector.vector_byte_count;
  const auto allocate_vector = [&] { return wrap_bytes(call.allocate(byte_count), byte_count); };
  // No rank needs the value of a subtree that ends with the last rank.
  const auto needs_value = [&](int subtree_end) { return subtree_end < call.get_size(); };
  const TypedBuffer value = allocate_vector();
  const TypedBuffer operand = allocate_vector();
  const TypedBuffer prefix = allocate_vector();
  if (needs_value(end)) copy_bytes(vector.data, value.get_contiguous_data(), byte_count);
  for (int distance = 1; needs_value(end) && distance < subtree_size; distance *= 2) {
    call.receive(rank - distance, operand);
    co_await call.wait_for_all();
    reducer.combine(operand.get_contiguous_data(), value.get_contiguous_data(), byte_count);
  }
  if (needs_value(end + subtree_size)) call.send(rank + subtree_size, value);
  // A subtree of one rank has that rank's prefix.
  if (subtree_size == 1 ? rank > 0 : needs_value(end) && end > subtree_size)
    call.receive(rank - subtree_size, subtree_size == 1 ? prefix : operand);
  co_await call.wait_for_all();
  if (needs_value(end)) {
    if (end > subtree_size)
      reducer.combine((subtree_size == 1 ? prefix : operand).get_contiguous_data(), value.get_contiguous_data(),
                      byte_count);
    for (int size = subtree_size / 2; size > 1; size /= 2) {
      if (needs_value(end + size)) call.send(rank + size, value);
    }
    call.send(end, value);
  }
  if (subtree_size > 1) call.receive(rank - 1, prefix);
  co_await call.wait_for_all();
  vector.data = prefix.get_contiguous_data();
}

Routine run_scan(Call& call, const Reduction& reduction, const void* input, void* output) {
  Reducer reducer(call, reduction);
  const bool is_inclusive = call.get_kind() == CollectiveKind::kScan;
  const bool has_prefix = call.get_rank() > 0;
  const TypedBuffer output_vector = reduction.describe_vector(output);
  const std::byte* packed_input = call.pack(reduction.describe_vector(input));
  std::byte* result = call.get_packed_space(output_vector);
  const std::size_t allocation_count = call.get_allocation_count();
  const bool is_long =
      reducer.get_byte_count() >= (call.get_plan().is_single_node() ? kMinLongBytes : kMinLongBytesBetweenNodes);
  const auto algorithm = is_long ? compute_prefix_in_binary_tree : compute_prefix;
  const std::int64_t round_bytes =
      reducer.round_to_elements(kRoundBytes / (is_long ? 1 : call.get_plan().get_max_partial_result_count()));
  for (std::int64_t offset = 0; offset < reducer.get_byte_count(); offset += round_bytes) {
    const std::int64_t byte_count = std::min(round_bytes, reducer.get_byte_count() - offset);
    PartialResults vector{packed_input + offset, byte_count};
    co_await algorithm(call, reducer, vector);
    if (is_inclusive || has_prefix)
      call.unpack(is_inclusive ? packed_input + offset : vector.data, wrap_bytes(result + offset, byte_count));
    if (is_inclusive && has_prefix) reducer.combine(vector.data, result + offset, byte_count);
    call.release_allocations(allocation_count);
  }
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

  static bool needs_peer(const Communicator& communicator, int rank) { return rank < communicator.get_rank(); }
};

Ref<Collective> create_scan_of_kind(CollectiveKind kind, Communicator& communicator, const void* input,
                                    const TypedBuffer& output, const Operation& operation) {
  check_intracommunicator(communicator, kind);
  Reduction reduction = create_reduction(operation, output);
  const CallSignature signature = reduction.create_signature(kind);
  const Method method = select_unless_empty(signature, select_scan_method(reduction, communicator));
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
