#include "collective/node_collectives.h"

#include <algorithm>

#include "collective/tree_reduction.h"
#include "collective/tree_transfer.h"

namespace libra {
namespace {

// Shorter slices would share cache lines between members and save little work.
constexpr std::int64_t kMinSliceBytes = 512;
constexpr std::int64_t kBroadcastSegmentBytes = 128 * kKiB;

PartialResults merge_contributions(Call& call, NodeExchange& exchange, Reducer& reducer) {
  const std::int64_t byte_count = reducer.get_byte_count();
  if (byte_count == 0) return {};
  // Between nodes the choice must match that of the other leaders; on a single node both programs cost the same.
  const bool is_order_independent = !call.get_plan().is_single_node() && reducer.is_order_independent();
  const SlotArray slots(call, exchange.get_merge_program(call, is_order_independent), byte_count);
  for (int member = 0; member < exchange.get_member_count(); ++member) {
    copy_bytes(exchange.get_contribution(member), slots.get_slot(member), byte_count);
  }
  return slots.merge(call, reducer);
}

// A step without a vector.
Routine synchronize_members(Call& call, NodeExchange& exchange) {
  exchange.arrive(call, nullptr, 0);
  co_await call.wait_until(exchange);
  exchange.check_calls(call);
  exchange.finish(call, wrap_bytes(nullptr, 0));
}

// Merges this member's slice of the first `byte_count` bytes of the members' buffers into the next common buffer.
void reduce_own_slice(Call& call, NodeExchange& exchange, Reducer& reducer, std::int64_t byte_count) {
  const std::int64_t unit = reducer.count_round_elements(kMinSliceBytes) * reducer.get_element_size();
  const std::int64_t slice_size = round_up((byte_count - 1) / exchange.get_member_count() + 1, unit);
  const std::int64_t offset = exchange.get_own_member() * slice_size;
  const std::int64_t size = std::min(slice_size, byte_count - offset);
  if (size <= 0) return;
  const MergeProgram& program = exchange.get_merge_program(call, reducer.is_order_independent());
  // Merging in private memory leaves the members' buffers unmodified, so their lines cross between cores only once.
  const std::size_t allocation_count = call.get_allocation_count();
  const SlotArray slots(call, program, size);
  for (int member = 0; member < exchange.get_member_count(); ++member) {
    copy_bytes(exchange.get_member_buffer(member) + offset, slots.get_slot(member), size);
  }
  copy_bytes(slots.merge(call, reducer).data, exchange.get_next_common_buffer() + offset, size);
  call.release_allocations(allocation_count);
}

}  // namespace

Routine allreduce_in_slots(Call& call, NodeExchange& exchange, Reducer& reducer, const std::byte* input,
                           TypedBuffer output) {
  exchange.arrive(call, input, reducer.get_byte_count());
  co_await call.wait_until(exchange);
  exchange.check_calls(call);
  if (exchange.is_combiner()) {
    PartialResults results = merge_contributions(call, exchange, reducer);
    if (call.get_plan().is_single_node()) {
      call.unpack(results.data, output);
    } else {
      co_await allreduce_through_tree(call, reducer, call.get_hierarchy().get_node_leader_role(), results, output);
    }
  }
  exchange.finish(call, output);
}

Routine allreduce_in_buffers(Call& call, NodeExchange& exchange, Reducer& reducer, const std::byte* input,
                             TypedBuffer output) {
  const std::int64_t round_bytes =
      reducer.count_round_elements(exchange.get_buffer_size()) * reducer.get_element_size();
  for (std::int64_t offset = 0; offset < reducer.get_byte_count(); offset += round_bytes) {
    const std::int64_t byte_count = std::min(round_bytes, reducer.get_byte_count() - offset);
    exchange.write_own_buffer(wrap_bytes(input + offset, byte_count));
    co_await synchronize_members(call, exchange);
    if (call.has_failed()) co_return;
    reduce_own_slice(call, exchange, reducer, byte_count);
    co_await synchronize_members(call, exchange);
    output.unpack(offset, ByteView(exchange.get_common_buffer(), byte_count));
  }
}

Routine broadcast_in_buffers(Call& call, NodeExchange& exchange, TypedBuffer buffer, int root) {
  const std::int64_t segment_bytes = std::min(kBroadcastSegmentBytes, exchange.get_buffer_size());
  for (std::int64_t offset = 0; offset < buffer.get_byte_count(); offset += segment_bytes) {
    const std::int64_t byte_count = std::min(segment_bytes, buffer.get_byte_count() - offset);
    if (call.get_rank() == root) buffer.pack(offset, MutableByteView(exchange.get_next_common_buffer(), byte_count));
    co_await synchronize_members(call, exchange);
    if (call.has_failed()) co_return;
    if (call.get_rank() != root) buffer.unpack(offset, ByteView(exchange.get_common_buffer(), byte_count));
  }
}

}  // namespace libra
