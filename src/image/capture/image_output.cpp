#include "image/capture/image_output.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <ctime>
#include <ratio>
#include <utility>

#include "base/non_temporal_copy.h"
#include "image/system_call.h"

namespace libra::image {
namespace {

constexpr std::size_t kHugePageSize = 2 * kMiB;
constexpr int kCollapseAdvice = 25;  // MADV_COLLAPSE of Linux 6.1
constexpr std::size_t kMinGrowthSize = 16 * kMiB;
constexpr std::size_t kMaxGrowthSize = 64 * kMiB;
constexpr std::size_t kMaxNanosecondsPerByte = 2;

bool is_unlimited(int resource) {
  rlimit limit{};
  invoke_system_call(SYS_prlimit64, 0, resource, nullptr, &limit);
  return limit.rlim_cur == RLIM_INFINITY;
}

// Under a limit on the address space, the mapping could make the program's allocations fail.
bool should_map_file(int file) {
  return is_unlimited(RLIMIT_AS) && invoke_system_call(SYS_fcntl, file, F_GET_SEALS) >= 0;
}

struct stat read_status(int file) {
  struct stat status {};
  invoke_system_call(SYS_fstat, file, &status);
  return status;
}

std::int64_t read_cpu_time_ns() {
  timespec time{};
  invoke_system_call(SYS_clock_gettime, CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * std::nano::den + time.tv_nsec;
}

}  // namespace

void ImageOutput::open_file(int file) {
  file_ = file;
  update_mapping();
  prepare_next_save();
}

int ImageOutput::write_bytes(ByteView bytes, std::uint64_t offset) {
  if (may_add_huge_pages_ && bytes.size() >= kHugePageSize && offset + bytes.size() > usable_size_) append_huge_pages();
  if (offset < usable_size_) {
    const std::size_t byte_count = std::min(bytes.size(), usable_size_ - offset);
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
    invoke_system_call(SYS_madvise, mapping_.data(), usable_size_, MADV_POPULATE_READ);
}

void ImageOutput::remove_mapping() {
  if (!mapping_.empty()) invoke_system_call(SYS_munmap, mapping_.data(), mapping_.size());
  mapping_ = {};
  usable_size_ = 0;
}

void ImageOutput::update_mapping() {
  const struct stat status = read_status(file_);
  const bool should_map = may_map_ && should_map_file(file_);
  if (status.st_ino != inode_ || !should_map) remove_mapping();
  inode_ = status.st_ino;
  may_add_huge_pages_ = should_map && is_unlimited(RLIMIT_FSIZE);
  if (!should_map) return;
  reserve_mapping(status.st_size);
  const std::size_t size = std::min<std::size_t>(status.st_size, mapping_.size());
  if (size > std::exchange(usable_size_, size)) is_populated_ = false;
}

// The mapping starts at a huge page.
bool ImageOutput::reserve_mapping(std::size_t byte_count) {
  if (byte_count <= mapping_.size()) return true;
  const std::size_t size = round_up(byte_count + byte_count / 4, kHugePageSize);
  const long area =
      invoke_system_call(SYS_mmap, 0, size + kHugePageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (area < 0) return false;
  const auto start = static_cast<long>(round_up<std::size_t>(area, kHugePageSize));
  const long address = mapping_.empty() ? invoke_system_call(SYS_mmap, start, size, PROT_READ | PROT_WRITE,
                                                             MAP_SHARED | MAP_FIXED, file_, 0)
                                        : invoke_system_call(SYS_mremap, mapping_.data(), mapping_.size(), size,
                                                             MREMAP_MAYMOVE | MREMAP_FIXED, start);
  if (address < 0) {
    invoke_system_call(SYS_munmap, area, size + kHugePageSize);
    return false;
  }
  invoke_system_call(SYS_munmap, area, start - area);
  invoke_system_call(SYS_munmap, start + size, area + kHugePageSize - start);
  mapping_ = {reinterpret_cast<std::byte*>(address), size};
  for (const int advice : {MADV_DONTFORK, MADV_DONTDUMP}) invoke_system_call(SYS_madvise, address, size, advice);
  return true;
}

// Each use of the advice waits for all processors, so it covers a large range. This gives up for one save if the kernel
// lacks the advice, or has to compact memory for long.
void ImageOutput::append_huge_pages() {
  const std::size_t begin = read_status(file_).st_size / kHugePageSize * kHugePageSize;
  const std::size_t step = std::clamp(max_size_ / 4, kMinGrowthSize, kMaxGrowthSize);
  const std::size_t end = std::min(begin + step, max_size_) / kHugePageSize * kHugePageSize;
  const std::int64_t start_time_ns = read_cpu_time_ns();
  may_add_huge_pages_ = end >= begin + kMinGrowthSize / 2 && reserve_mapping(end);
  // The advice needs one page in each huge page.
  for (std::size_t offset = begin + kHugePageSize; offset <= end && may_add_huge_pages_; offset += kHugePageSize)
    may_add_huge_pages_ = invoke_system_call(SYS_fallocate, file_, 0, offset - 1, 1) == 0;
  may_add_huge_pages_ =
      may_add_huge_pages_ && invoke_system_call(SYS_madvise, &mapping_[begin], end - begin, kCollapseAdvice) == 0;
  if (!may_add_huge_pages_) return;
  usable_size_ = end;
  may_add_huge_pages_ = std::cmp_less(read_cpu_time_ns() - start_time_ns, kMaxNanosecondsPerByte * (end - begin));
}

}  // namespace libra::image
