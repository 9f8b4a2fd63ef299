#pragma once

#include <cstdint>
#include <optional>

#include "collective/call_signature.h"
#include "collective/memory_pool.h"
#include "communicator/communicator.h"
#include "p2p/request.h"

namespace libra {

class Call;
class Routine;

// A collective operation with its arguments. collective/collectives.h creates them.
class Collective : public RefCounted, public PoolAllocated {
 public:
  Collective(Communicator& communicator, const CallSignature& signature)
      : communicator_(&communicator), signature_(signature) {}

  Communicator& get_communicator() const { return *communicator_; }
  const CallSignature& get_signature() const { return signature_; }

  // Takes the communicator's next sequence number for all later starts, so that members may start their persistent
  // collectives in different orders. Each start must follow the completion of the previous one.
  void make_persistent();

  // Distinguishes the call from any call of the program with the same arguments.
  void mark_as_construction() { signature_.is_construction = true; }

  // Returns the algorithm, suspended at its beginning.
  virtual Routine create_routine(Call& call) const = 0;

 private:
  friend Ref<Request> start_sequenced_call(Ref<Collective> collective, bool is_blocking);

  Ref<Communicator> communicator_;
  CallSignature signature_;
  std::optional<std::uint64_t> persistent_sequence_;
};

// Starts the operation; Task::advance may call it. A mismatch among the members is the error of the completion.
Ref<Request> start_collective(Ref<Collective> collective);

// Starts the operation, waits for it and throws the error of its completion. It does not match start_collective.
void run_collective(Ref<Collective> collective);

// Like run_collective, but without a sequence number: it also matches if the members have made different numbers of
// calls.
void run_unsequenced_collective(Ref<Collective> collective);

}  // namespace libra
