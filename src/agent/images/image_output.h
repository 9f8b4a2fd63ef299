// The output of ranks that are saved as images. Their buffers are in the images, so the agent needs only the files.
#pragma once

#include "agent/output/output_recovery.h"
#include "file_journal/node_state.h"

namespace libra {

// Reads from the journal what each local rank has used since the previous call. Use it on the control thread.
class PathUseReader {
 public:
  // `state` is null in an attempt without a journal.
  std::vector<storage::PathUses> read_uses(const file_journal::NodeState* state, int first_rank, int local_rank_count);

 private:
  std::vector<std::uint64_t> positions_;  // by local index
};

struct CapturedOutput {
  std::vector<std::string> unsynced_paths;
  Bytes section;  // may be empty
  std::string warning;
};

// Use it on the storage thread.
class ImageOutput {
 public:
  explicit ImageOutput(const OutputRecovery& recovery) : recovery_(recovery) {}

  // Call it while the ranks are frozen. `uses` is by local index. Throws Error if a file cannot be read.
  void capture_output(int first_rank, const std::vector<storage::PathUses>& uses);
  CapturedOutput take_output(int rank) { return std::exchange(outputs_[rank], {}); }
  void handle_confirmation();

 private:
  const OutputRecovery& recovery_;
  std::map<int, storage::OutputTracker> trackers_;  // by rank, like the next
  std::map<int, CapturedOutput> outputs_;
};

}  // namespace libra
