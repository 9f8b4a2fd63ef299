#pragma once

#include "communicator/communicator.h"
#include "storage/failure.h"

namespace libra {

// Collective; blocks. If any member has a failure, every member throws that of the lowest such rank.
void throw_if_any_failed(Communicator& communicator, const storage::Outcome& outcome);

}  // namespace libra
