#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <thread>

#include "base/file_descriptor.h"
#include "storage/start_mode.h"

namespace libra::storage {

// Keeps a new job out of a node directory that a running job uses, which may hold no checkpoint yet.
// Each job locks a file of its own, since a paused agent keeps its lock while a spare takes over its directory.
//
// flock may fail for either job, or be local to its host. So the file also names the holder's descriptor, which a new
// job on the same host finds in /proc, and the holder keeps changing its modification time for other hosts.
// The directory is locked too, which still shows the job if its file is deleted.
class DirectoryLock {
 public:
  using FileTime = std::chrono::nanoseconds;

  // Creates the directory if necessary.
  DirectoryLock(std::string node_directory, std::uint64_t job_id);
  // Empties the file, which shows that the job has ended.
  ~DirectoryLock();

  // False once the lock file has been deleted.
  bool is_held_for(const std::string& node_directory) const;
  // Removes the lock files of jobs that have ended. Throws if another job is running, or if that cannot be determined.
  void check_is_exclusive(StartMode mode) const;
  // The same for a directory that this job adopts.
  void check_is_unused(const std::string& node_directory, StartMode mode) const;
  // Whether flock has shown so far that no other job can continue in the checked directories, even a suspended one.
  bool is_conclusive() const { return is_conclusive_; }

 private:
  bool is_being_refreshed(const std::string& path) const;
  // Returns false if its holder may only be suspended.
  bool remove_released_lock(const std::string& path, StartMode mode) const;
  void remove_released_locks(const std::string& node_directory, StartMode mode) const;

  std::string directory_;
  std::string name_;
  FileDescriptor file_;
  FileDescriptor directory_descriptor_;
  std::optional<FileTime> creation_time_;
  mutable std::set<std::string> stale_names_;  // of lock files
  mutable bool is_conclusive_ = false;
  std::jthread refresher_;
};

}  // namespace libra::storage
