// The output of ranks that are saved as images. Their buffers are in the images, so the agent needs only the files.
#pragma once

#include <mutex>

#include "agent/images/capture_purpose.h"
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
  std::vector<storage::SnapshotInsertion> snapshots;  // `section` lacks them
};

// Thread-safe.
class ImageOutput {
 public:
  // Call it once `recovery` has ended, and before the ranks in [first_rank, end_rank) start.
  void start_tracking(const OutputRecovery& recovery, int first_rank, int end_rank);
  // Call it while the ranks are frozen. `uses` is by local index. With snapshots, the sections take about
  // `memory_budget` bytes at most. Throws Error if a file cannot be read.
  void capture_output(const std::vector<storage::PathUses>& uses, CapturePurpose purpose, std::uint64_t memory_budget);
  CapturedOutput take_output(int rank);
  void handle_confirmation();

 private:
  std::mutex mutex_;
  bool has_snapshot_directory_ = false;
  std::map<int, storage::OutputTracker> trackers_;  // by rank, like the next
  std::map<int, CapturedOutput> outputs_;
};

}  // namespace libra
