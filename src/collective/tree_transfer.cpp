#include "collective/tree_transfer.h"

namespace libra {
namespace {

// `get_message(positions)` gives the data for a child's subtree. The deepest subtrees come first.
template <typename GetMessage>
void send_to_children(Call& call, const Role& role, GetMessage get_message) {
  for (std::size_t index = role.led_level_count; index-- > role.first_level_index;) {
    call.get_hierarchy().visit_sources(role, index, [&](int subgroup, int rank) {
      call.send(rank, get_message(role.levels[index].get_subgroup(subgroup)));
    });
  }
}

}  // namespace

Routine broadcast_through_tree(Call& call, const Role& role, TypedBuffer buffer) {
  if (role.parent_rank) {
    call.receive(*role.parent_rank, buffer);
    co_await call.wait_for_all();
  }
  send_to_children(call, role, [&](Interval /*positions*/) { return buffer; });
}

Routine gather_through_tree(Call& call, const Role& role, const PackedBlocks& blocks) {
  const Hierarchy& hierarchy = call.get_hierarchy();
  for (std::size_t index = role.first_level_index; index < role.levels.size(); ++index) {
    const Level& level = role.levels[index];
    for (const int rank : hierarchy.get_destinations(role, index)) {
      call.send(rank, blocks.get_blocks(level.get_subgroup(level.own_subgroup)));
    }
    hierarchy.visit_sources(role, index, [&](int subgroup, int rank) {
      call.receive(rank, blocks.get_blocks(level.get_subgroup(subgroup)));
    });
    co_await call.wait_for_all();
  }
  if (role.parent_rank) call.send(*role.parent_rank, blocks.get_blocks(role.subtree));
}

Routine scatter_through_tree(Call& call, const Role& role, const PackedBlocks& blocks) {
  if (role.parent_rank) {
    call.receive(*role.parent_rank, blocks.get_blocks(role.subtree));
    co_await call.wait_for_all();
  }
  send_to_children(call, role, [&](Interval positions) { return blocks.get_blocks(positions); });
}

}  // namespace libra
