// Deletes the records that no kept checkpoint needs. One node does so for each root.
#pragma once

#include "file_journal/history.h"
#include "file_journal/root_directory.h"

namespace libra::file_journal {

struct KeptFile {
  std::string path;
  std::string copy_path;
};

// A program that restarts from the top may create its output afresh. For each file that was open for writing or growing
// at a checkpoint, and that the first interval after a restart from there has truncated, replaced or removed, this
// writes the earlier contents to "PATH.before-restart-N". Ranks may run meanwhile. `history` includes those first
// intervals. `open_paths` count as open even if `root` has no marker for them. Returns the copies that this call has
// made.
std::vector<KeptFile> keep_truncated_files(const RootDirectory& root, const JobLocation& job, const History& history,
                                           const std::set<std::string>& open_paths);

// Call it after keep_truncated_files, with the boundary of the oldest checkpoint that a job can resume from.
void prune_root(const RootDirectory& root, Interval oldest_boundary);

// Deletes all records. What a rollback has removed stays, unless `includes_removed_files`.
void remove_root(const RootDirectory& root, bool includes_removed_files);

}  // namespace libra::file_journal
