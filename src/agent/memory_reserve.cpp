#include "agent/memory_reserve.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <system_error>

#include "agent/memory_headroom.h"

namespace libra {
namespace {

bool has_limit(int resource) {
  rlimit limit{};
  return ::getrlimit(resource, &limit) < 0 || limit.rlim_cur != RLIM_INFINITY;
}

}  // namespace

MemoryReserve::MemoryReserve(std::size_t byte_count) {
  if (has_limit(RLIMIT_AS) || has_limit(RLIMIT_DATA)) return;
  void* address = ::mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return;
  mapping_ = {static_cast<std::byte*>(address), byte_count};
  ::madvise(address, byte_count, MADV_HUGEPAGE);
  ::madvise(address, byte_count, MADV_DONTDUMP);
  try {
    thread_ = std::jthread([this](const std::stop_token& stop_token) { touch_pages(stop_token); });
  } catch (const std::system_error&) {
    // A limit on threads must not prevent the restart.
    ::munmap(address, byte_count);
    mapping_ = {};
  }
}

MemoryReserve::~MemoryReserve() {
  thread_ = {};
  if (!mapping_.empty()) ::munmap(mapping_.data(), mapping_.size());
}

void MemoryReserve::touch_pages(const std::stop_token& stop_token) const {
  const std::size_t page_size = ::sysconf(_SC_PAGESIZE);
  for (std::size_t offset = 0; offset < mapping_.size() && !stop_token.stop_requested(); offset += page_size) {
    if (offset % kOptionalAllocationChunkSize == 0 && !has_memory_headroom()) return;
    mapping_[offset] = std::byte{1};
  }
}

}  // namespace libra
