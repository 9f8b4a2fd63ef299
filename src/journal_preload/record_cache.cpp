#include "journal_preload/record_cache.h"

#include <atomic>

#include "file_journal/record.h"

namespace libra::file_journal {
namespace {

std::atomic<std::uint64_t> keys[65536];

}  // namespace

std::uint64_t mix_key(std::uint64_t key, std::uint64_t value) {
  const std::uint64_t words[] = {key, value};
  return hash_path({reinterpret_cast<const char*>(words), sizeof words});
}

bool is_recorded(std::uint64_t key) { return keys[key % std::size(keys)].load(std::memory_order_acquire) == key; }

void mark_recorded(std::uint64_t key) { keys[key % std::size(keys)].store(key, std::memory_order_release); }

}  // namespace libra::file_journal
