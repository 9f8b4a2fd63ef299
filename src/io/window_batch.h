// The plan of a two-phase transfer. The file is divided into aligned windows, which belong to the aggregators in turn;
// neighbouring windows go to different nodes. A batch is a run of windows for which one reduction tells every
// aggregator how many messages it gets. No rank learns another's offsets.
//
// Memory per rank: O(aggregators), and 4 bytes for each window of a batch.
#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "io/transfer.h"

namespace libra::io {

// The hints with their defaults for a communicator and a file.
std::int64_t select_aggregator_count(Communicator& communicator, const FileHints& hints);
std::int64_t select_window_size(const Communicator& communicator, const SystemFile& file, const FileHints& hints,
                                AccessKind kind);

// Returns the world ranks, spread over the nodes. There are at most `count`.
std::vector<int> list_aggregators(Communicator& communicator, std::int64_t count);

// This rank's bytes in one window.
struct WindowPart {
  int window_index = 0;
  StreamRange range;
};

struct WindowBatch {
  // The batch starts at the window of hull.offset, and has the windows that `hull` touches, up to a limit. It ends
  // before `preferred_end` unless it would be short. It takes its parts from the front of `remaining_range`.
  WindowBatch(const FileView& view, StreamRange& remaining_range, ByteRange hull, std::int64_t preferred_end,
              std::int64_t window_size, const std::vector<int>& aggregators);

  int get_window_count() const { return static_cast<int>(message_counts.size()); }
  std::int64_t get_window_offset(int index) const { return (first_window + index) * window_size; }
  int get_aggregator_index(int index) const { return static_cast<int>((first_window + index) % aggregators.size()); }
  int get_aggregator(int index) const { return aggregators[get_aggregator_index(index)]; }
  std::span<const MutableByteView> get_staged_messages(int index) const {
    return staged_messages.empty() ? std::span<const MutableByteView>() : staged_messages[index];
  }

  // As much of the first part as fits one message.
  WindowPart peek_message() const;
  WindowPart take_message();
  // Sets `message_counts` to the messages that this rank sends: its parts, and those that it forwards.
  void count_messages(int world_rank);

  const std::int64_t window_size;
  const std::int64_t first_window;
  const std::int64_t max_message_data_size;
  const std::vector<int>& aggregators;
  std::deque<WindowPart> parts;  // that are neither staged nor sent
  // By window: those of this rank, and after the reduction those of all ranks.
  std::vector<std::int32_t> message_counts;
  // By window, or empty: the messages in the node's StagingArea that this rank collects.
  std::vector<std::vector<MutableByteView>> staged_messages;
};

// Removes as many of `messages` from the front as fit one message, and returns them.
std::span<const MutableByteView> take_joined_messages(std::span<const MutableByteView>& messages);

}  // namespace libra::io
