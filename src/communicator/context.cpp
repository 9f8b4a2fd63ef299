#include "communicator/context.h"

#include <atomic>

namespace libra {

ContextId allocate_context(int world_rank, int world_size) {
  static std::atomic<ContextId> allocation_count{0};
  const ContextId index = allocation_count++ * world_size + world_rank;
  return kBootstrapContext + (index + 1) * kContextsPerAllocation;
}

}  // namespace libra
