// A barrier is an allgather of empty blocks: no rank leaves before it has heard, through others, from every rank.
// On an intercommunicator the two ranks 0 exchange a message between the way up and the way down.
#include "collective/definition.h"
#include "collective/tree_transfer.h"

namespace libra {
namespace {

Routine run_barrier(Call& call) {
  const Hierarchy& hierarchy = call.get_hierarchy();
  const bool is_intercommunicator = call.get_communicator().is_intercommunicator();
  const Role role = is_intercommunicator ? hierarchy.get_tree_role(0) : hierarchy.get_exchange_role();
  const TypedBuffer empty = wrap_bytes(nullptr, 0);
  for (std::size_t index = 0; index < role.levels.size(); ++index) {
    for (const int rank : hierarchy.get_destinations(role, index)) call.send(rank, empty);
    hierarchy.visit_sources(role, index, [&](int /*subgroup*/, int rank) { call.receive(rank, empty); });
    co_await call.wait_for_all();
  }
  if (role.parent_rank) {
    call.send(*role.parent_rank, empty);
  } else if (is_intercommunicator) {
    call.send_to_peer(0, empty);
    call.receive_from_peer(0, empty);
    co_await call.wait_for_all();
  }
  co_await broadcast_through_tree(call, role, empty);
}

}  // namespace

Ref<Collective> create_barrier(Communicator& communicator) {
  return define_collective(communicator, {.kind = CollectiveKind::kBarrier}, &run_barrier);
}

}  // namespace libra
