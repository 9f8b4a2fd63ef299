#pragma once

#include <map>

#include "agent/routing/host_segments.h"
#include "storage/output_tracker.h"

namespace libra {

// The directories of MPIX_Checkpoint_get_directory. Each keeps the path from the attempt in which its rank has created
// it, and travels like the rank's other files on the old host's disk.
class RankDirectories {
 public:
  explicit RankDirectories(const HostSegments& segments) : segments_(segments) {}

  // `path` is that from before the last move, or empty.
  void set_earlier_path(int rank, const std::string& path) { earlier_paths_[rank] = path; }
  void set_attempt_path(const std::string& path) { attempt_path_ = path; }
  // Empty if the rank has no directory.
  std::string get_path(int local_index) const;
  // Adds all of each directory to the changed paths of its frozen rank. Throws Error.
  void add_uses(std::vector<storage::PathUses>& uses) const;

 private:
  const HostSegments& segments_;
  std::map<int, std::string> earlier_paths_;  // by rank
  std::string attempt_path_;
};

}  // namespace libra
