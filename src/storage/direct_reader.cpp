#include "storage/direct_reader.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "storage/failure.h"

namespace libra::storage {
namespace {

// The size and the alignment of a direct read: one huge page.
constexpr std::size_t kWindowSize = 2 * kMiB;

}  // namespace

DirectReader::DirectReader(int descriptor) : descriptor_(descriptor) {
  struct stat status {};
  if (::fstat(descriptor, &status) < 0 || static_cast<std::size_t>(status.st_size) < kWindowSize) return;
  capture_failure([&] { mapping_ = MemoryMapping(descriptor, 0, status.st_size, PROT_READ); });
}

std::size_t DirectReader::read_prefix(std::uint64_t offset, MutableByteView destination) {
  if (offset < window_offset_ || offset - window_offset_ >= window_.size()) {
    if (offset >= mapping_.get_bytes().size() || is_cached(offset)) return 0;
    if (!fill_window(offset)) {
      mapping_ = {};
      return 0;
    }
  }
  const ByteView available = window_.subspan(offset - window_offset_);
  const std::size_t byte_count = std::min(available.size(), destination.size());
  std::copy_n(available.begin(), byte_count, destination.begin());
  return byte_count;
}

bool DirectReader::is_cached(std::uint64_t offset) const {
  const std::size_t page_size = ::sysconf(_SC_PAGESIZE);
  unsigned char status = 0;
  return ::mincore(&mapping_.get_bytes()[offset - offset % page_size], 1, &status) < 0 || (status & 1) != 0;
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
