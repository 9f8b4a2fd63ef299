#pragma once

#include "io/transfer.h"

namespace libra::io {

// Returns the phase in which the I/O thread reads or writes all of `transfer` for this rank alone. The data passes
// through at most 8 MiB of buffers, for all such phases of the rank together.
std::unique_ptr<TransferPhase> create_staged_access(Transfer& transfer);

}  // namespace libra::io
