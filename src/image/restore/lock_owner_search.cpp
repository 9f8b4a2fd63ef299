#include "image/restore/lock_owner_search.h"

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
  if (offset < field_offset || offset - field_offset + sizeof(Lock) > mapping.size()) return std::nullopt;
  Lock lock;
  std::memcpy(&lock, field - field_offset, sizeof lock);
  return lock;
}

// A mutex of the default type records its owner too, but never compares it.
bool is_mutex_owner(const std::byte* field, ByteView mapping) {
  constexpr int kTypeMask = 3, kRobustOrProtocolMask = 0x70, kKindLimit = 1024;
  const auto mutex = read_lock<MutexData>(field, offsetof(MutexData, __owner), mapping);
  if (!mutex || mutex->__lock == 0 || mutex->__kind < 0 || mutex->__kind >= kKindLimit) return false;
  const int type = mutex->__kind & kTypeMask;
  return (mutex->__kind & kRobustOrProtocolMask) != 0 ||
         ((type == PTHREAD_MUTEX_RECURSIVE || type == PTHREAD_MUTEX_ERRORCHECK) && mutex->__lock <= 2);
}

bool is_writer(const std::byte* field, ByteView mapping) {
  constexpr unsigned kWriteLockedBit = 2;
  const auto lock = read_lock<ReadWriteLockData>(field, offsetof(ReadWriteLockData, __cur_writer), mapping);
  return lock && (lock->__readers & kWriteLockedBit) != 0 && lock->__pad3 == 0 && lock->__pad4 == 0 &&
         lock->__pad2 == 0;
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
