#pragma once

#include "agent/checkpoints/storage_events.h"
#include "agent/output/journal_position.h"
#include "membership/job.h"

namespace libra {

// What a move needs to know about the storage of one node.
struct MoveStorageState {
  std::uint32_t generation = 0;               // of this attempt
  std::uint32_t checkpoint_generation = 0;    // 0 without a checkpoint
  std::vector<std::string> checkpoint_paths;  // as in TransferSender::Options
  bool is_image = false;                      // that checkpoint
  RedundancyStatus redundancy;
  // Both are below --checkpoint-dir.
  std::string attempt_path;
  std::string program_files_path;
};

MoveStorageState describe_move_storage(int node_number, const JournalPosition& position,
                                       const CheckpointSummary& checkpoint,
                                       const std::optional<RedundancyStatus>& redundancy);

}  // namespace libra
