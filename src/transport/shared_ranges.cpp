#include "transport/shared_ranges.h"

#include <fcntl.h>

namespace libra {
namespace {

// The page that follows the collective regions of all ranks, where the file ends at first.
struct Directory {
  std::atomic<std::size_t> used_size;       // by all ranges so far
  std::atomic<std::size_t> staging_offset;  // or 0
};

// Unlike ftruncate, it never shortens a file that another rank has extended further.
void extend_file(int descriptor, std::size_t size) {
  check_memory_file_size(size);
  while (::fallocate(descriptor, 0, static_cast<off_t>(size - 1), 1) != 0) {
    if (errno != EINTR) throw_error(ErrorClass::kNoMemory, "cannot extend the node's shared memory to {} bytes", size);
  }
}

std::size_t get_directory_offset(const NodeSegment& segment) {
  return segment.get_collective_region_offset(segment.get_local_rank_count(), 0);
}

Directory& get_directory(const NodeSegment& segment) {
  static const MemoryMapping page = [&] {
    extend_file(segment.get_memory_descriptor(), get_directory_offset(segment) + get_page_size());
    return MemoryMapping(segment.get_memory_descriptor(), get_directory_offset(segment), get_page_size());
  }();
  return *reinterpret_cast<Directory*>(page.get_bytes().data());
}

}  // namespace

std::size_t get_page_size() { return ::sysconf(_SC_PAGESIZE); }

std::size_t reserve_shared_range(const NodeSegment& segment, std::size_t byte_count) {
  const std::size_t offset =
      get_directory_offset(segment) + get_page_size() + get_directory(segment).used_size.fetch_add(byte_count);
  extend_file(segment.get_memory_descriptor(), offset + byte_count);
  return offset;
}

// Of the ranks that arrive at once, all but one leave their range unused.
std::size_t reserve_staging_range(const NodeSegment& segment, std::size_t byte_count) {
  std::atomic<std::size_t>& staging_offset = get_directory(segment).staging_offset;
  if (std::size_t offset = staging_offset.load(); offset == 0) {
    staging_offset.compare_exchange_strong(offset, reserve_shared_range(segment, byte_count));
  }
  return staging_offset.load();
}

}  // namespace libra
