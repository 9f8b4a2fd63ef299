#include "image/restore/lock_owner_search.h"

#include <linux/futex.h>
#include <pthread.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <optional>

namespace libra::image {
namespace {

using MutexData = decltype(pthread_mutex_t::__data);
using ReadWriteLockData = decltype(pthread_rwlock_t::__data);

constexpr std::size_t kWordsPerBlock = 64;

// Returns the object that has the field at `field_offset`, if it lies within `mapping`.
template <typename Lock>
std::optional<Lock> read_lock(const std::byte* field, std::size_t field_offset, ByteView mapping) {
  const std::size_t offset = field - mapping.data();
  if (offset < field_offset || (offset - field_offset) % alignof(Lock) != 0 ||
      offset - field_offset + sizeof(Lock) > mapping.size())
    return std::nullopt;
  Lock lock;
  std::memcpy(&lock, field - field_offset, sizeof lock);
  return lock;
}

// A mutex of the default type records its owner too, but never compares it.
bool is_mutex_owner(const std::byte* field, ByteView mapping) {
  constexpr int kTypeMask = 3, kRobustOrInheritanceMask = 0x30, kKindMask = 0x3f3;
  constexpr int kStateMask = (1 << 19) - 1;  // A priority ceiling is above it.
  const auto mutex = read_lock<MutexData>(field, offsetof(MutexData, __owner), mapping);
  if (!mutex || (mutex->__kind & ~kKindMask) != 0 || mutex->__nusers == 0 || mutex->__spins != 0) return false;
  if ((mutex->__kind & kRobustOrInheritanceMask) != 0) {
    return (mutex->__lock & FUTEX_TID_MASK) == mutex->__owner && mutex->__count > 0;
  }
  const int type = mutex->__kind & kTypeMask, state = mutex->__lock & kStateMask;
  return (type == PTHREAD_MUTEX_ERRORCHECK || (type == PTHREAD_MUTEX_RECURSIVE && mutex->__count > 0)) &&
         (state == 1 || state == 2) && mutex->__list.__prev == nullptr && mutex->__list.__next == nullptr;
}

// Bit 1 of a futex word says that a thread waits on it.
bool is_writer(const std::byte* field, ByteView mapping) {
  constexpr unsigned kWritePhaseAndLockedBits = 3, kWaiterBit = 2;
  const auto lock = read_lock<ReadWriteLockData>(field, offsetof(ReadWriteLockData, __cur_writer), mapping);
  return lock && (lock->__readers & kWritePhaseAndLockedBits) == kWritePhaseAndLockedBits &&
         (lock->__wrphase_futex & ~kWaiterBit) == 1 && (lock->__writers_futex & ~kWaiterBit) == 1 &&
         lock->__pad3 == 0 && lock->__pad4 == 0 && lock->__pad2 == 0;
}

}  // namespace

LockOwnerSearch::LockOwnerSearch(std::vector<pid_t> thread_ids) : thread_ids_(std::move(thread_ids)) {
  std::ranges::sort(thread_ids_);
}

// The first loop has no branch, so that the compiler can vectorize it.
void LockOwnerSearch::search_memory(ByteView bytes, ByteView mapping) {
  if (thread_ids_.empty()) return;
  const auto min_id = static_cast<std::uint32_t>(thread_ids_.front());
  const std::uint32_t id_range = thread_ids_.back() - min_id;
  const auto* words = reinterpret_cast<const std::uint32_t*>(bytes.data());
  for (const auto* const end = words + bytes.size() / sizeof *words; words != end; words += kWordsPerBlock) {
    unsigned candidate_count = 0;
    for (std::size_t index = 0; index < kWordsPerBlock; ++index) candidate_count += words[index] - min_id <= id_range;
    for (std::size_t index = 0; candidate_count > 0 && index < kWordsPerBlock; ++index) {
      const auto id = static_cast<pid_t>(words[index]);
      if (words[index] - min_id > id_range || !std::ranges::binary_search(thread_ids_, id)) continue;
      const auto* const field = reinterpret_cast<const std::byte*>(words + index);
      if (is_mutex_owner(field, mapping) || is_writer(field, mapping)) owners_.insert(id);
    }
  }
}

}  // namespace libra::image
