// Allgather on an array of all blocks in the order of positions, which is the output buffer itself where possible.
// A short array goes up the tree, through its exchanges and down again. For a long one the nodes, or the ranks of a
// single node, double the cyclic range of blocks that they hold in each step (Bruck), so each sends and receives the
// array about once; a node's leader then broadcasts it. Both take O(log ranks) steps.
#include <algorithm>

#include "collective/broadcast.h"
#include "collective/definition.h"
#include "collective/pairwise_exchange.h"
#include "collective/stream_transfers.h"
#include "collective/tree_transfer.h"
#include "collective/word_hash.h"

namespace libra {
namespace {

constexpr std::int64_t kMaxShortArrayBytes = 32 * kKiB;

// Calls visit(positions) for the one or two intervals that `unit_count` units from `first_unit` on cover cyclically.
template <typename Visit>
void visit_cyclic_range(const Partition& partition, int first_unit, int unit_count, Visit visit) {
  const int end_unit = std::min(first_unit + unit_count, partition.get_unit_count());
  const int wrapped_count = first_unit + unit_count - end_unit;
  visit(Interval{partition.get_first_position(first_unit), partition.get_first_position(end_unit)});
  if (wrapped_count > 0) visit(Interval{0, partition.get_first_position(wrapped_count)});
}

Routine allgather_among_leaders(Call& call, const Partition& partition, int unit, const PackedBlocks& blocks) {
  const Interval members = partition.get_positions(unit);
  for (int position = members.begin + 1; position < members.end; ++position) {
    call.receive(call.get_order().get_rank(position), blocks.get_block(position));
  }
  co_await call.wait_for_all();
  for (int distance = 1; distance < partition.get_unit_count(); distance *= 2) {
    const int unit_count = std::min(distance, partition.get_unit_count() - distance);
    const int source = partition.shift_unit(unit, distance);
    const int destination = partition.shift_unit(unit, -distance);
    visit_cyclic_range(partition, source, unit_count, [&](Interval positions) {
      call.receive(partition.get_leader_rank(source), blocks.get_blocks(positions));
    });
    visit_cyclic_range(partition, unit, unit_count, [&](Interval positions) {
      call.send(partition.get_leader_rank(destination), blocks.get_blocks(positions));
    });
    co_await call.wait_for_all();
  }
}

Routine allgather_long_array(Call& call, const PackedBlocks& blocks, TypedBuffer array) {
  const bool is_by_node = !call.get_plan().is_single_node();
  const Partition partition(call.get_order());
  const int position = call.get_hierarchy().get_position();
  const int unit = partition.find_unit(position);
  if (position == partition.get_first_position(unit)) {
    co_await allgather_among_leaders(call, partition, unit, blocks);
  } else {
    call.send(partition.get_leader_rank(unit), blocks.get_block(position));
  }
  if (is_by_node) co_await broadcast_in_segments(call, call.get_hierarchy().get_node_binary_tree_role(), array);
}

// Returns the address of the array if `output` has its layout, and otherwise null.
std::byte* find_array_in_output(const RankOrder& order, const PackedBlocks& blocks, const BlockBuffer& output) {
  std::byte* first = output.get_block(0).get_contiguous_data();
  for (int position = 1; position < order.get_size(); ++position) {
    const std::byte* data = output.get_block(order.get_rank(position)).get_contiguous_data();
    if (data != offset_address(first, blocks.get_offset(position))) return nullptr;
  }
  return first;
}

Routine run_allgather(Call& call, const std::optional<RetainedBuffer>& input, const BlockBuffer& output) {
  const RankOrder& order = call.get_order();
  const Interval positions{0, order.get_size()};
  PackedBlocks blocks(positions, [&](int position) { return output.get_byte_count(order.get_rank(position)); });
  std::byte* output_array = find_array_in_output(order, blocks, output);
  blocks.set_data(output_array != nullptr ? output_array : call.allocate(blocks.get_byte_count()));
  const TypedBuffer own_block = input ? TypedBuffer(*input) : output.get_block(call.get_rank());
  if (input || output_array == nullptr)
    call.copy_block(call.get_rank(), own_block, blocks.get_block(call.get_hierarchy().get_position()));
  const TypedBuffer array = blocks.get_blocks(positions);
  if (blocks.get_byte_count() <= kMaxShortArrayBytes) {
    const Role role = call.get_hierarchy().get_exchange_role();
    co_await gather_through_tree(call, role, blocks);
    co_await broadcast_through_tree(call, role, array);
  } else {
    co_await allgather_long_array(call, blocks, array);
  }
  for (int position = 0; output_array == nullptr && position < positions.end; ++position) {
    call.unpack(blocks.get_address(position), output.get_block(order.get_rank(position)));
  }
}

struct Allgather {
  std::optional<RetainedBuffer> input;
  BlockBuffer output;

  Routine create_routine(Call& call) const { return run_allgather(call, input, output); }

  bool advance_in_stream(StreamCall& call) const {
    return advance_gather(call, input ? &*input : nullptr, output, std::nullopt);
  }

  bool needs_peer(const Communicator& /*communicator*/, int rank) const { return output.get_byte_count(rank) > 0; }
};

struct IntercommunicatorAllgather {
  RetainedBuffer input;
  BlockBuffer output;

  Routine create_routine(Call& call) const {
    return exchange_pairwise(
        call, [this](int /*rank*/) { return TypedBuffer(input); }, output);
  }

  bool needs_peer(const Communicator& /*communicator*/, int rank) const { return output.get_byte_count(rank) > 0; }
};

}  // namespace

Ref<Collective> create_allgather(Communicator& communicator, const std::optional<TypedBuffer>& input,
                                 BlockBuffer output) {
  CallSignature signature{.kind = output.select_kind(CollectiveKind::kAllgather)};
  if (communicator.is_intercommunicator()) {
    return define_collective<IntercommunicatorAllgather>(communicator, signature, Method::kMessages, *input,
                                                         std::move(output));
  }
  bool has_data = input && input->get_byte_count() > 0;
  for (int rank = 0; rank < (output.is_uniform() ? 1 : communicator.get_size()); ++rank) {
    signature.counts_hash = mix_word(signature.counts_hash + output.get_byte_count(rank));
    has_data |= output.get_byte_count(rank) > 0;
  }
  if (output.is_uniform()) signature.byte_count = output.get_byte_count(0);
  return define_collective<Allgather>(communicator, signature, has_data ? Method::kStream : Method::kEmpty, input,
                                      std::move(output));
}

}  // namespace libra
