#pragma once

#include "io/window_batch.h"

namespace libra::io {

// Returns the phase in which this rank serves its windows of `batch`, whose message counts are those of all ranks.
// It writes only the bytes that ranks have sent.
// Memory: one window, or two for a write by the I/O thread, and 8 MiB of messages.
std::unique_ptr<TransferPhase> create_aggregator(Transfer& transfer, const WindowBatch& batch);

}  // namespace libra::io
