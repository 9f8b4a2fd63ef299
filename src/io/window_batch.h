// The plan of a two-phase transfer. The file is divided into aligned windows, which belong to the aggregators in turn;
// neighbouring windows go to different nodes. A batch is a run of windows for which one reduction tells every
// aggregator how many messages it gets. No rank learns another's offsets.
//
// Memory per rank: O(aggregators), and 4 bytes for each window of a batch.
#pragma once

#include <cstdint>
#include <vector>

#include "io/transfer.h"

namespace libra::io {

// The hints with their defaults for a communicator and a file.
std::int64_t select_aggregator_count(Communicator& communicator, const FileHints& hints);
std::int64_t select_window_size(const Communicator& communicator, const SystemFile& file, const FileHints& hints);

// Returns the world ranks, spread over the nodes. There are at most `count`.
std::vector<int> list_aggregators(Communicator& communicator, std::int64_t count);

// This rank's bytes in one window.
struct WindowPart {
  int window_index = 0;
  StreamRange range;
};

struct WindowBatch {
  // The batch starts at the window of hull.offset, and has the windows that `hull` touches, up to a limit. It takes
  // its parts from the front of `remaining_range`.
  WindowBatch(const FileView& view, StreamRange& remaining_range, ByteRange hull, std::int64_t window_size,
              const std::vector<int>& aggregators);

  std::int64_t get_window_offset(int index) const { return (first_window + index) * window_size; }
  int get_aggregator(int index) const { return aggregators[(first_window + index) % aggregators.size()]; }

  const std::int64_t window_size;
  const std::int64_t first_window;
  const std::int64_t max_message_data_size;
  const std::vector<int>& aggregators;
  std::vector<WindowPart> parts;
  // By window: those of this rank, and after the reduction those of all ranks.
  std::vector<std::int32_t> message_counts;
};

}  // namespace libra::io
