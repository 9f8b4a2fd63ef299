#pragma once

#include "io/window_batch.h"

namespace libra::io {

// Returns the phase in which this rank sends its parts of `batch` to the aggregators, or fetches them.
//
// It goes through the windows in ascending order with at most 32 messages in flight, and so do the aggregators. The
// lowest unfinished window thus has all its sends and receives posted, and the exchange cannot deadlock.
std::unique_ptr<TransferPhase> create_window_client(Transfer& transfer, WindowBatch& batch);

// Returns the phase in which this rank forwards its node's staged messages to the aggregators, in the same manner.
std::unique_ptr<TransferPhase> create_forwarder(const Transfer& transfer, const WindowBatch& batch);

}  // namespace libra::io
