#pragma once

#include <cstdint>
#include <string>

#include "base/file_descriptor.h"

namespace libra::storage {

// Keeps a new job out of a node directory that a running job uses, which may hold no checkpoint yet.
// Each job locks a file of its own, since a paused agent keeps its lock while a spare takes over its directory.
// A file system without locks has no such protection.
class DirectoryLock {
 public:
  // Creates the directory if necessary. With `is_exclusive`, throws if another job holds a lock there.
  DirectoryLock(const std::string& node_directory, std::uint64_t job_id, bool is_exclusive);

 private:
  FileDescriptor file_;
};

}  // namespace libra::storage
