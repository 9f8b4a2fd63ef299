// The files that a move has written to the disks of a node's new host. Their undo records are on the old host, so a
// rollback to a checkpoint from before the move would leave them in place. Each host therefore lists them, per move, in
// D/node-I/job-ID/moved-files-G.
#pragma once

#include "storage/environment.h"
#include "storage/output_restorer.h"

namespace libra::storage {

// Throws Error.
void record_moved_files(Disk& disk, const NodeOptions& options, const AttemptRecord& attempt,
                        const MoveChanges& changes);

struct UndoneMoves {
  std::set<std::string> displaced_paths;  // that the moves have written or renamed
  std::vector<std::string> messages;      // for stderr
};

// Renames the listed files of each move that the attempt does not continue, and brings back the host's own entries.
// Call it after the rollback. Throws Error.
UndoneMoves set_aside_moved_files(Disk& disk, const std::vector<std::string>& node_directories,
                                  const NodeOptions& options, SeriesId series,
                                  const std::optional<CommitRecord>& checkpoint);

}  // namespace libra::storage
