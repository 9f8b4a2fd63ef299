// Tells the job's changes to a file from later ones, by the clock of the file's own file system.
//
// A node's first record in a root creates its stamp. The agent touches the stamp while its ranks run, and renames it
// once they have ended. Whatever is newer than all stamps of the attempt is not the job's. Ranks that continue after a
// move change the same files, not always with a record, so their attempt also stamps the attempts that it continues.
#pragma once

#include <sys/stat.h>

#include <chrono>

#include "file_journal/root_directory.h"

namespace libra::file_journal {

inline constexpr std::chrono::seconds kStampInterval{10};
// How long the ranks of a lost node may have written after its last stamp: a lease, a delayed write-back, and slack.
inline constexpr std::chrono::seconds kStampTolerance{60};

// Both do nothing in a root that the node's ranks have not used.
void renew_stamp(const RootDirectory& root, std::uint32_t generation, std::uint32_t node_index);
void end_stamp(const RootDirectory& root, std::uint32_t generation, std::uint32_t node_index);
// Creates the node's stamp for `generation`, if any node has one in `root`. Throws Error.
void reopen_stamp(const RootDirectory& root, std::uint32_t generation, std::uint32_t node_index);

class ActivityStamps {
 public:
  explicit ActivityStamps(const RootDirectory& root);

  // Whether the file was modified after `generation` and any interrupted rollback had ended.
  bool is_modified_later(const struct stat& status, std::uint32_t generation) const;
  // Whether some node may still be writing to the root.
  bool may_be_in_use() const;

 private:
  std::map<std::uint32_t, std::int64_t> end_times_ns_;  // by generation
  std::int64_t rollback_end_time_ns_ = 0;
};

}  // namespace libra::file_journal
