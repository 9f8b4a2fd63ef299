#include "agent/checkpoints/staging_files.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>

#include "agent/resources/memory_headroom.h"
#include "base/memory_mapping.h"
#include "storage/failure.h"

namespace libra {
namespace {

void replace_file(FileDescriptor& file) {
  file.reset();
  storage::capture_failure([&] { file = create_memory_file("libra-checkpoint", 0); });
}

// The lock lasts as long as any copy or mapping of the descriptor, so a process of an earlier attempt that has not
// exited cannot write to the file of its successor.
FileDescriptor open_exclusively(const FileDescriptor& file) {
  if (!file) return {};
  FileDescriptor descriptor(::open(format_text("/proc/self/fd/{}", file.get()).c_str(), O_RDWR | O_CLOEXEC));
  if (descriptor && ::flock(descriptor.get(), LOCK_EX | LOCK_NB) < 0) descriptor.reset();
  return descriptor;
}

}  // namespace

FileDescriptor StagingFiles::open_file(int local_index) {
  FileDescriptor& file = files_[local_index];
  if (FileDescriptor descriptor = open_exclusively(file)) return descriptor;
  replace_file(file);
  return open_exclusively(file);
}

// fallocate would leave the first access to each page, and so most of the cost, to the rank.
bool StagingFiles::allocate_next_chunk(int file_count, std::uint64_t byte_count) {
  for (int local_index = 0; local_index < file_count; ++local_index) {
    FileDescriptor& file = files_[local_index];
    if (!file) replace_file(file);
    const off_t file_size = ::lseek(file.get(), 0, SEEK_END);
    if (file_size < 0) return false;
    if (static_cast<std::uint64_t>(file_size) >= byte_count) continue;
    if (!has_memory_headroom()) return false;
    const FileDescriptor descriptor = open_exclusively(file);
    const Bytes zeros(std::min<std::uint64_t>(kOptionalAllocationChunkSize, byte_count - file_size));
    return descriptor && ::pwrite(descriptor.get(), zeros.data(), zeros.size(), file_size) > 0;
  }
  return false;
}

}  // namespace libra
