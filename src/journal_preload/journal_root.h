// Finds and creates the directories that hold the logs.
//
// The root of a file lies on the file's own file system. So it survives whatever the file survives, every host that can
// write the file finds the same root, and a deleted file is kept by a hard link.
#pragma once

#include "journal_preload/path_buffer.h"
#include "journal_preload/recording.h"

namespace libra::file_journal {

struct JournalRoot {
  std::uint64_t device = 0;
  PathBuffer scope;  // the directory whose files on `device` use this root
  PathBuffer path;
  std::uint32_t generation = 0;  // in which `path` was created or found
  PathBuffer interval_directory;
  Interval interval;  // of `interval_directory`
  bool has_checkpoint_marker = false;
};

// Sets `root` to that of the canonical `path`, which is created if it is missing. Returns a negated error number, or 0.
long find_root(const Recording& recording, const PathBuffer& path, const JournalRoot*& root);
// The same, with an existing directory for the interval of `recording`.
long open_root(const Recording& recording, const PathBuffer& path, const JournalRoot*& root);

// Keeps the file at `path` by a hard link in the interval's directory. `flags` are those of linkat.
long link_into_root(const JournalRoot& root, const char* path, std::uint64_t inode, int flags);

// Records NodeState::has_checkpoints in the roots that this process has used.
void update_open_roots(const Recording& recording);

PathBuffer& append_interval_name(PathBuffer& path, const char* prefix, Interval interval);

}  // namespace libra::file_journal
