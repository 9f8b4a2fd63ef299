#include "transport/packet_memory.h"

#include <array>
#include <atomic>
#include <mutex>
#include <utility>

#include "transport/packet.h"

namespace libra {
namespace {

constexpr std::size_t kMinPooledSize = 4 * kKiB;
// A fragment and any of the headers that are stored with it.
constexpr std::size_t kMaxPooledSize = kMaxPayloadSize + kCacheLineSize;
constexpr std::size_t kMaxIdleByteCount = 6 * kMiB;
// Whenever the used blocks below kMinPooledSize pass a multiple of this size, as many idle bytes are freed.
constexpr std::size_t kEvictionStep = 256 * kKiB;

struct IdleBlock {
  IdleBlock* next;
};

// Trivially destructible, since exit handlers may call MPI.
struct Pool {
  std::mutex mutex;
  std::array<IdleBlock*, kMaxPooledSize / kCacheLineSize + 1> idle_blocks{};  // by size in cache lines
  std::size_t idle_byte_count = 0;
  std::atomic<std::size_t> unpooled_byte_count = 0;
  std::size_t evicted_line_count = 0;  // the size at which the next eviction starts

  IdleBlock* take_block(std::size_t line_count) {
    idle_byte_count -= line_count * kCacheLineSize;
    return std::exchange(idle_blocks[line_count], idle_blocks[line_count]->next);
  }

  void evict_blocks(std::size_t byte_count) {
    for (const std::size_t limit = idle_byte_count - std::min(idle_byte_count, byte_count); idle_byte_count > limit;) {
      while (idle_blocks[evicted_line_count] == nullptr)
        evicted_line_count = (evicted_line_count + 1) % idle_blocks.size();
      ::operator delete(take_block(evicted_line_count));
    }
  }
};

constinit Pool pool;

bool is_pooled(std::size_t size) { return size >= kMinPooledSize && size <= kMaxPooledSize; }

std::size_t count_lines(std::size_t size) { return round_up(size, kCacheLineSize) / kCacheLineSize; }

}  // namespace

void* allocate_packet_memory(std::size_t size) {
  if (!is_pooled(size)) {
    if (pool.unpooled_byte_count.fetch_add(size, std::memory_order_relaxed) % kEvictionStep + size >= kEvictionStep) {
      const std::lock_guard lock(pool.mutex);
      pool.evict_blocks(kEvictionStep);
    }
    return ::operator new(size);
  }
  const std::size_t line_count = count_lines(size);
  const std::lock_guard lock(pool.mutex);
  if (pool.idle_blocks[line_count] != nullptr) return pool.take_block(line_count);
  pool.evict_blocks(line_count * kCacheLineSize);
  return ::operator new(line_count* kCacheLineSize);
}

void free_packet_memory(void* block, std::size_t size) {
  if (!is_pooled(size)) {
    pool.unpooled_byte_count.fetch_sub(size, std::memory_order_relaxed);
    return ::operator delete(block);
  }
  const std::size_t line_count = count_lines(size);
  const std::lock_guard lock(pool.mutex);
  if (pool.idle_byte_count + line_count * kCacheLineSize > kMaxIdleByteCount) return ::operator delete(block);
  pool.idle_blocks[line_count] = new (block) IdleBlock{pool.idle_blocks[line_count]};
  pool.idle_byte_count += line_count * kCacheLineSize;
}

std::size_t get_idle_packet_memory_size() {
  const std::lock_guard lock(pool.mutex);
  return pool.idle_byte_count;
}

}  // namespace libra
