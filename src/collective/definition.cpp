#include "collective/definition.h"

#include "p2p/engine.h"

namespace libra {
namespace {

Routine run_idle_call(Call& /*call*/) { co_return; }

}  // namespace

Ref<Collective> define_idle_collective(Communicator& communicator, CollectiveKind kind) {
  return define_collective(communicator, {.kind = kind, .root = kProcNull}, &run_idle_call);
}

int resolve_root(const Communicator& communicator, int root) {
  const bool is_intercommunicator = communicator.is_intercommunicator();
  if (is_intercommunicator && root == kProcNull) return kProcNull;
  if (is_intercommunicator && root == kRoot) return communicator.get_engine().get_rank();
  if (root < 0 || root >= communicator.get_peer_count()) {
    throw_error(ErrorClass::kRoot, "root {} is outside the range 0 to {}", root, communicator.get_peer_count() - 1);
  }
  return is_intercommunicator ? communicator.get_peer_world_rank(root) : root;
}

void check_intracommunicator(const Communicator& communicator, CollectiveKind kind) {
  if (!communicator.is_intercommunicator()) return;
  throw_error(ErrorClass::kCommunicator, "comm is an intercommunicator, for which {} is not defined",
              get_kind_name(kind));
}

}  // namespace libra
