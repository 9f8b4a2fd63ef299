// The memory files through which the ranks pass their shards. They outlive an attempt, and a spare allocates them while
// it stands by, so that a restart need not allocate their pages (journal/recovery-time.md).
#pragma once

#include <cstdint>
#include <map>

#include "base/file_descriptor.h"

namespace libra {

class StagingFiles {
 public:
  // Returns an empty descriptor on an error; the rank then creates its own file.
  FileDescriptor open_file(int local_index);

  // Appends a chunk to the first of `file_count` files that has fewer than `byte_count` bytes. Returns false if there
  // is none, if a rank has opened it, if memory is scarce, or on an error.
  bool allocate_next_chunk(int file_count, std::uint64_t byte_count);

 private:
  std::map<int, FileDescriptor> files_;  // by local index
};

}  // namespace libra
