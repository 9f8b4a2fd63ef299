#include "image/capture/image_output.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "base/non_temporal_copy.h"
#include "image/system_call.h"

namespace libra::image {
namespace {

// Under a limit on the address space, the mapping could make the program's allocations fail.
bool should_map_file(int file) {
  rlimit limit{};
  invoke_system_call(SYS_prlimit64, 0, RLIMIT_AS, nullptr, &limit);
  return limit.rlim_cur == RLIM_INFINITY && invoke_system_call(SYS_fcntl, file, F_GET_SEALS) >= 0;
}

}  // namespace

void ImageOutput::open_file(int file) {
  file_ = file;
  update_mapping();
  prepare_next_save();
}

int ImageOutput::write_bytes(ByteView bytes, std::uint64_t offset) {
  if (offset < mapping_.size()) {
    const std::size_t byte_count = std::min(bytes.size(), mapping_.size() - offset);
    copy_non_temporal_unfenced(bytes.first(byte_count), &mapping_[offset]);
    bytes = bytes.subspan(byte_count);
    offset += byte_count;
  }
  while (!bytes.empty()) {
    const long size = invoke_system_call(SYS_pwrite64, file_, bytes.data(), bytes.size(), offset);
    if (size == -EINTR) continue;
    if (size <= 0) return size < 0 ? static_cast<int>(-size) : ENOSPC;
    bytes = bytes.subspan(size);
    offset += size;
  }
  return 0;
}

void ImageOutput::close_file() {
  fence_non_temporal_stores();
  update_mapping();
  file_ = -1;
}

// A read fault maps several existing pages at once, and in shared memory they are writable too.
void ImageOutput::prepare_next_save() {
  if (!std::exchange(is_populated_, true))
    invoke_system_call(SYS_madvise, mapping_.data(), mapping_.size(), MADV_POPULATE_READ);
}

void ImageOutput::update_mapping() {
  struct stat status {};
  invoke_system_call(SYS_fstat, file_, &status);
  const std::size_t size = may_map_ && should_map_file(file_) ? status.st_size : 0;
  if (status.st_ino == inode_ && size == mapping_.size()) return;
  if (!mapping_.empty() && (status.st_ino != inode_ || size < mapping_.size())) {
    invoke_system_call(SYS_munmap, mapping_.data(), mapping_.size());
    mapping_ = {};
  }
  inode_ = status.st_ino;
  const long address = mapping_.empty()
                           ? invoke_system_call(SYS_mmap, 0, size, PROT_READ | PROT_WRITE, MAP_SHARED, file_, 0)
                           : invoke_system_call(SYS_mremap, mapping_.data(), mapping_.size(), size, MREMAP_MAYMOVE);
  if (address < 0) return;
  mapping_ = {reinterpret_cast<std::byte*>(address), size};
  is_populated_ = false;
  for (const int advice : {MADV_DONTFORK, MADV_DONTDUMP}) invoke_system_call(SYS_madvise, address, size, advice);
}

}  // namespace libra::image
