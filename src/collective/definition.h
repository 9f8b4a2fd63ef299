// What the create_ functions of collective/collectives.h have in common.
#pragma once

#include <utility>

#include "collective/call.h"
#include "collective/collectives.h"

namespace libra {

// `start(call)` returns the routine of one execution, which may hold references to the captures of `start`.
template <typename Start>
Ref<Collective> define_collective(Communicator& communicator, const CallSignature& signature, Start start) {
  class Definition final : public Collective {
   public:
    Definition(Communicator& communicator, const CallSignature& signature, Start&& start)
        : Collective(communicator, signature), start_(std::move(start)) {}

    Routine create_routine(Call& call) const override { return start_(call); }

   private:
    Start start_;
  };
  return make_ref<Definition>(communicator, signature, std::move(start));
}

// The call of a member of an intercommunicator that passes kProcNull as the root.
Ref<Collective> define_idle_collective(Communicator& communicator, CollectiveKind kind);

// Throws kRoot unless `root` is valid. Returns CallSignature::root, which is the same on all active members.
int resolve_root(const Communicator& communicator, int root);

inline bool is_root(const Communicator& communicator, int root) {
  return root == (communicator.is_intercommunicator() ? kRoot : communicator.get_rank());
}

// Throws kCommunicator for an intercommunicator.
void check_intracommunicator(const Communicator& communicator, CollectiveKind kind);

}  // namespace libra
