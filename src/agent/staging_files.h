// The memory files through which the ranks pass their shards. They outlive an attempt, so that restarted ranks need not
// allocate their pages again (journal/recovery-time.md).
#pragma once

#include <fcntl.h>
#include <sys/file.h>

#include <map>

#include "base/memory_mapping.h"
#include "storage/failure.h"

namespace libra {

class StagingFiles {
 public:
  // Returns an empty descriptor on an error; the rank then creates its own file.
  FileDescriptor open_file(int local_index) {
    FileDescriptor& file = files_[local_index];
    if (FileDescriptor descriptor = open_exclusively(file)) return descriptor;
    file.reset();
    storage::capture_failure([&] { file = create_memory_file("libra-checkpoint", 0); });
    return open_exclusively(file);
  }

 private:
  // The lock lasts as long as any copy or mapping of the descriptor, so a process of an earlier attempt that has not
  // exited cannot write to the file of its successor.
  static FileDescriptor open_exclusively(const FileDescriptor& file) {
    if (!file) return {};
    FileDescriptor descriptor(::open(format_text("/proc/self/fd/{}", file.get()).c_str(), O_RDWR | O_CLOEXEC));
    if (descriptor && ::flock(descriptor.get(), LOCK_EX | LOCK_NB) < 0) descriptor.reset();
    return descriptor;
  }

  std::map<int, FileDescriptor> files_;  // by local index
};

}  // namespace libra
