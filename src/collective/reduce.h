#pragma once

#include "collective/reducer.h"

namespace libra {

// Reduces the packed vectors of the local group. `output` is significant at the root only, and may be `input`.
Routine reduce_locally(Call& call, Reducer& reducer, const std::byte* input, std::byte* output, int root);

// On an intercommunicator: rank 0 of each group obtains the reduction of the other group's vectors in `output`.
Routine exchange_reductions(Call& call, Reducer& reducer, const std::byte* input, std::byte* output);

}  // namespace libra
