#include "agent/resources/memory_reserve.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <fstream>
#include <functional>
#include <system_error>
#include <utility>

#include "agent/resources/memory_headroom.h"
#include "base/clock.h"

namespace libra {
namespace {

constexpr std::size_t kHugePageSize = 2 * kMiB;
// Covers what the ranks allocate between two polls.
constexpr std::size_t kReleaseLeadSize = 64 * kMiB;
constexpr Duration kHeadroomCheckInterval = std::chrono::seconds(1);
constexpr Duration kReleasePollInterval = std::chrono::milliseconds(2);
constexpr Duration kReleaseTimeout = std::chrono::seconds(3);

bool has_limit(int resource) {
  rlimit limit{};
  return ::getrlimit(resource, &limit) < 0 || limit.rlim_cur != RLIM_INFINITY;
}

bool is_address_space_limited() {
  constexpr int kStrictOvercommitMode = 2;
  int overcommit_mode = 0;
  std::ifstream("/proc/sys/vm/overcommit_memory") >> overcommit_mode;
  return overcommit_mode == kStrictOvercommitMode || has_limit(RLIMIT_AS) || has_limit(RLIMIT_DATA);
}

std::size_t read_free_memory_size() {
  struct sysinfo info {};
  ::sysinfo(&info);
  return info.freeram * info.mem_unit;
}

}  // namespace

MemoryReserve::MemoryReserve(std::size_t byte_count) {
  if (is_address_space_limited()) return;
  byte_count = round_up(byte_count, kHugePageSize);
  void* address = ::mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return;
  mapping_ = {static_cast<std::byte*>(address), byte_count};
  for (const int advice : {MADV_HUGEPAGE, MADV_DONTDUMP, MADV_DONTFORK}) ::madvise(address, byte_count, advice);
  start_thread(&MemoryReserve::hold_pages);
}

MemoryReserve::~MemoryReserve() {
  thread_ = {};
  unmap_prefix(mapping_.size());
}

void MemoryReserve::start_release() {
  thread_ = {};
  is_release_started_ = true;
  set_held_size(0);
  if (mapping_.empty() || ::madvise(mapping_.data(), mapping_.size(), MADV_FREE) < 0)
    return unmap_prefix(mapping_.size());
  start_thread(&MemoryReserve::release_gradually);
}

void MemoryReserve::start_thread(void (MemoryReserve::*function)(const std::stop_token&)) {
  try {
    thread_ = std::jthread(std::bind_front(function, this));
  } catch (const std::system_error&) {
    unmap_prefix(mapping_.size());  // A limit on threads must not prevent the restart.
  }
}

void MemoryReserve::hold_pages(const std::stop_token& stop_token) {
  const std::size_t page_size = ::sysconf(_SC_PAGESIZE);
  for (std::size_t offset = 0; offset < mapping_.size() && !stop_token.stop_requested(); offset += page_size) {
    if (offset % kOptionalAllocationChunkSize == 0 && !has_memory_headroom()) break;
    mapping_[offset] = std::byte{1};
    set_held_size(offset + page_size);
  }
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  while (has_memory_headroom()) {
    if (condition.wait_for(lock, stop_token, kHeadroomCheckInterval, [&] { return stop_token.stop_requested(); }))
      return;
  }
  unmap_prefix(mapping_.size());
}

// Keeps the host's free memory at a constant level. The kernel allocates the pages that were freed last.
void MemoryReserve::release_gradually(const std::stop_token& stop_token) {
  const TimePoint deadline = Clock::now() + kReleaseTimeout;
  std::size_t target_free_size = read_free_memory_size() + kReleaseLeadSize;
  while (!mapping_.empty() && !stop_token.stop_requested() && Clock::now() < deadline) {
    const std::size_t free_size = read_free_memory_size();
    // Deleted files raise the level, since the hypervisor may take their pages before the ranks do.
    target_free_size = std::max(target_free_size, free_size - std::min(free_size, kHugePageSize));
    if (free_size < target_free_size) unmap_prefix(round_up(target_free_size - free_size, kHugePageSize));
    std::this_thread::sleep_for(kReleasePollInterval);
  }
  unmap_prefix(mapping_.size());
}

void MemoryReserve::unmap_prefix(std::size_t byte_count) {
  byte_count = std::min(byte_count, mapping_.size());
  if (byte_count > 0) ::munmap(mapping_.data(), byte_count);
  mapping_ = mapping_.subspan(byte_count);
  set_held_size(held_size_ - std::min(held_size_, byte_count));
}

void MemoryReserve::set_held_size(std::size_t byte_count) {
  total_held_size_ += byte_count - std::exchange(held_size_, byte_count);
}

}  // namespace libra
