#include "storage/direct_reader.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

namespace libra::storage {
namespace {

// The size and the alignment of a direct read: one huge page.
constexpr std::size_t kWindowSize = 2 * kMiB;
constexpr std::uint64_t kMaxReadAmplification = 4;

}  // namespace

DirectReader::DirectReader(int descriptor) : descriptor_(descriptor) {
  struct stat status {};
  is_enabled_ = ::fstat(descriptor, &status) == 0 && static_cast<std::size_t>(status.st_size) >= kWindowSize;
}

std::size_t DirectReader::read_prefix(std::uint64_t offset, MutableByteView destination) {
  if (offset < window_offset_ || offset - window_offset_ >= window_.size()) {
    if (!is_enabled_ || is_cached(offset)) return 0;
    is_enabled_ = filled_byte_count_ <= kMaxReadAmplification * (used_byte_count_ + kWindowSize) && fill_window(offset);
    filled_byte_count_ += kWindowSize;
    if (!is_enabled_) return 0;
  }
  const ByteView available = window_.subspan(offset - window_offset_);
  const std::size_t byte_count = std::min(available.size(), destination.size());
  std::copy_n(available.begin(), byte_count, destination.begin());
  used_byte_count_ += byte_count;
  return byte_count;
}

// Also true after an error.
bool DirectReader::is_cached(std::uint64_t offset) const {
  const std::size_t page_size = ::sysconf(_SC_PAGESIZE);
  void* page =
      ::mmap(nullptr, page_size, PROT_READ, MAP_SHARED, descriptor_, static_cast<off_t>(offset - offset % page_size));
  if (page == MAP_FAILED) return true;
  unsigned char residency = 1;
  ::mincore(page, page_size, &residency);
  ::munmap(page, page_size);
  return (residency & 1) != 0;
}

// Returns whether the window now contains `offset`.
bool DirectReader::fill_window(std::uint64_t offset) {
  window_ = {};
  if (!buffer_) {
    buffer_.reset(static_cast<std::byte*>(std::aligned_alloc(kWindowSize, kWindowSize)));
    if (!buffer_) return false;
    ::madvise(buffer_.get(), kWindowSize, MADV_HUGEPAGE);
  }
  const int flags = ::fcntl(descriptor_, F_GETFL);
  if (flags < 0 || ::fcntl(descriptor_, F_SETFL, flags | O_DIRECT) < 0) return false;
  window_offset_ = offset - offset % kWindowSize;
  const ssize_t count =
      TEMP_FAILURE_RETRY(::pread(descriptor_, buffer_.get(), kWindowSize, static_cast<off_t>(window_offset_)));
  ::fcntl(descriptor_, F_SETFL, flags);
  if (count > 0) window_ = {buffer_.get(), static_cast<std::size_t>(count)};
  return offset - window_offset_ < window_.size();
}

}  // namespace libra::storage
