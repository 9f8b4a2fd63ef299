#include "collective/memory_pool.h"

#include <algorithm>
#include <array>
#include <bit>
#include <new>

#include "base/bytes.h"

namespace libra {
namespace {

constexpr std::size_t kMinBlockSize = 64;
#ifdef __SANITIZE_ADDRESS__
constexpr std::size_t kMaxBlockSize = 0;  // Recycling would hide overflows and uses after free.
#else
constexpr std::size_t kMaxBlockSize = 2 * kMiB;
#endif
// A free list keeps this many bytes or kMinListLength blocks, whichever is more.
constexpr std::size_t kListByteLimit = 64 * kKiB;
constexpr std::size_t kMinListLength = 2;

struct FreeBlock {
  FreeBlock* next;
};

struct FreeList {
  FreeBlock* head = nullptr;
  std::size_t length = 0;
};

// Indexed by the binary logarithm of the block size.
std::array<FreeList, std::bit_width(kMaxBlockSize | kMinBlockSize)> free_lists;

int get_size_class(std::size_t byte_count) { return std::bit_width(std::max(byte_count, kMinBlockSize) - 1); }

}  // namespace

void* allocate_pooled(std::size_t byte_count) {
  if (byte_count > kMaxBlockSize) return ::operator new(byte_count);
  const int size_class = get_size_class(byte_count);
  FreeList& list = free_lists[size_class];
  if (list.head == nullptr) return ::operator new (std::size_t{1} << size_class);
  --list.length;
  return std::exchange(list.head, list.head->next);
}

void free_pooled(void* memory, std::size_t byte_count) {
  if (byte_count > kMaxBlockSize) return ::operator delete(memory);
  const int size_class = get_size_class(byte_count);
  FreeList& list = free_lists[size_class];
  if (list.length >= std::max(kMinListLength, kListByteLimit >> size_class)) return ::operator delete(memory);
  ++list.length;
  list.head = new (memory) FreeBlock{list.head};
}

}  // namespace libra
