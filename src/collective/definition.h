// What the create_ functions of collective/collectives.h have in common.
#pragma once

#include <utility>

#include "collective/call.h"
#include "collective/collectives.h"

namespace libra {

// `Algorithms` holds the arguments. It has the method create_routine of Collective, and may have advance_in_stream,
// has_long_blocks and needs_peer.
template <typename Algorithms>
class Definition final : public Collective {
 public:
  template <typename... Arguments>
  Definition(Communicator& communicator, const CallSignature& signature, Method method, Arguments&&... arguments)
      : Collective(communicator, signature, method), algorithms_{std::forward<Arguments>(arguments)...} {}

  Routine create_routine(Call& call) const override { return algorithms_.create_routine(call); }

  bool advance_in_stream(StreamCall& call) const override {
    if constexpr (requires { algorithms_.advance_in_stream(call); }) return algorithms_.advance_in_stream(call);
    return true;
  }

  bool has_long_blocks() const override {
    if constexpr (requires { &Algorithms::has_long_blocks; }) return algorithms_.has_long_blocks(get_communicator());
    return false;
  }

  bool needs_peer(int peer_rank) const override {
    if constexpr (requires { &Algorithms::needs_peer; }) return algorithms_.needs_peer(get_communicator(), peer_rank);
    return false;
  }

 private:
  Algorithms algorithms_;
};

// `arguments` initialize the members of `Algorithms`.
template <typename Algorithms, typename... Arguments>
Ref<Collective> define_collective(Communicator& communicator, const CallSignature& signature, Method method,
                                  Arguments&&... arguments) {
  return make_ref<Definition<Algorithms>>(communicator, signature, method, std::forward<Arguments>(arguments)...);
}

// For a call that always uses messages. `start(call)` returns the routine of one execution, which may hold references
// to the captures of `start`.
template <typename Start>
Ref<Collective> define_collective(Communicator& communicator, const CallSignature& signature, Start start) {
  struct Algorithms {
    Start create_routine;
  };
  return define_collective<Algorithms>(communicator, signature, Method::kMessages, std::move(start));
}

inline Method select_unless_empty(const CallSignature& signature, Method method) {
  return signature.byte_count == 0 ? Method::kEmpty : method;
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
