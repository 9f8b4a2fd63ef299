#include "checkpoint/staging_buffer.h"

#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>

#include "base/memory_mapping.h"

namespace libra {
namespace {

constexpr std::size_t kGrowthUnit = 64 * kKiB;

[[noreturn]] void throw_no_memory(std::size_t byte_count) {
  throw_error(ErrorClass::kNoMemory, "cannot allocate {} bytes of shared memory for a copy of the state", byte_count);
}

}  // namespace

StagingBuffer::~StagingBuffer() {
  if (!mapping_.empty()) ::munmap(mapping_.data(), mapping_.size());
}

MutableByteView StagingBuffer::reserve_bytes(std::size_t byte_count) {
  if (byte_count > mapping_.size()) grow_mapping(round_up(byte_count, kGrowthUnit));
  return mapping_.first(byte_count);
}

std::size_t StagingBuffer::count_bytes_outside(ByteView bytes) const {
  const auto address = reinterpret_cast<std::uintptr_t>(bytes.data());
  const auto begin = reinterpret_cast<std::uintptr_t>(mapping_.data());
  if (address >= begin + mapping_.size()) return bytes.size();
  return address >= begin ? 0 : std::min(bytes.size(), begin - address);
}

void StagingBuffer::grow_mapping(std::size_t capacity) {
  // A memory file is not subject to overcommit checks, so populating one of this size would exhaust the host's memory.
  if (capacity / ::sysconf(_SC_PAGESIZE) > static_cast<std::size_t>(::sysconf(_SC_PHYS_PAGES)))
    throw_no_memory(capacity);
  if (!file_) file_ = create_memory_file("libra-checkpoint", 0);
  const off_t file_size = ::lseek(file_.get(), 0, SEEK_END);
  const bool has_pages = file_size >= static_cast<off_t>(capacity);
  if (!has_pages) check_memory_file_size(capacity);
  if (!has_pages && ::ftruncate(file_.get(), static_cast<off_t>(capacity)) < 0) throw_no_memory(capacity);
  const std::size_t old_capacity = mapping_.size();
  void* address = old_capacity == 0 ? ::mmap(nullptr, capacity, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0)
                                    : ::mremap(mapping_.data(), old_capacity, capacity, MREMAP_MAYMOVE);
  if (address == MAP_FAILED) throw_no_memory(capacity);
  mapping_ = {static_cast<std::byte*>(address), capacity};
  ::madvise(address, capacity, MADV_DONTDUMP);
  const MutableByteView new_bytes = mapping_.subspan(old_capacity);
  // A read fault maps several existing pages at once, and in shared memory they are writable too.
  if (::madvise(new_bytes.data(), new_bytes.size(), has_pages ? MADV_POPULATE_READ : MADV_POPULATE_WRITE) == 0) return;
  if (errno != EINVAL) throw_no_memory(capacity);
  std::fill(new_bytes.begin(), new_bytes.end(), std::byte{});  // Linux before 5.14
}

}  // namespace libra
