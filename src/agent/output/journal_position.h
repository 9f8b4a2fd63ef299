#pragma once

#include <deque>

#include "file_journal/history.h"
#include "storage/storage_node.h"

namespace libra {

// Where an attempt's checkpoints lie among the intervals of the file journal. It is the same on every node.
struct JournalPosition {
  storage::SeriesId series = 0;
  storage::Generation generation = 0;
  file_journal::History history;           // of the last checkpoint
  file_journal::Interval oldest_boundary;  // of the checkpoints that a job can resume from
  std::uint32_t common_boundary = 0;       // that of the last save, confirmed or not
  bool has_later_checkpoint = false;       // one that is given up, but that --resume-from can still select
};

// Derives the position from the storage of one attempt.
class JournalPositionTracker {
 public:
  explicit JournalPositionTracker(storage::StorageNode& node) : node_(node) {}

  // Call it after the recovery and after each save.
  JournalPosition compute_position();

 private:
  storage::Version select_oldest_version();

  storage::StorageNode& node_;
  std::deque<storage::Version> recent_versions_;            // the last confirmed ones of this attempt
  std::pair<storage::Version, storage::Version> archived_;  // the last two that this attempt is known to have archived
};

}  // namespace libra
