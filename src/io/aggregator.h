#pragma once

#include "io/window_batch.h"
#include "io/window_writer.h"

namespace libra::io {

// These return the phase in which this rank serves its windows of `batch`, whose message counts are those of all ranks.
// Memory: 8 MiB of messages, and one window for a read.
std::unique_ptr<TransferPhase> create_read_aggregator(Transfer& transfer, const WindowBatch& batch);
// It ends once `writer` has all messages. Unless `is_last_batch`, the I/O thread writes the last window.
std::unique_ptr<TransferPhase> create_write_aggregator(Transfer& transfer, const WindowBatch& batch,
                                                       WindowWriter& writer, bool is_last_batch);

}  // namespace libra::io
