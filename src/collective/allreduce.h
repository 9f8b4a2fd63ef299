#pragma once

#include "collective/reducer.h"

namespace libra {

// Creates an allreduce that matches only calls of the same `kind`.
Ref<Collective> create_allreduce_of_kind(CollectiveKind kind, Communicator& communicator, const void* input,
                                         const TypedBuffer& output, const Operation& operation);

}  // namespace libra
