// The handles of objects that the program creates.
//
// A handle is a serial number (32 bits), a kind (5 bits) and a slot index (27 bits), and the slot stores the whole
// value. One comparison therefore rejects a freed handle, one of another kind and an arbitrary value, and no handle is
// ever dereferenced. The low 32 bits are the integer form. Kinds are nonzero, so no value is that of a predefined
// handle.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/error.h"
#include "base/index_pool.h"

namespace libra::bindings {

enum class HandleKind {
  kCommunicator = 1,
  kDatatype,
  kErrorHandler,
  kGroup,
  kInfo,
  kMessage,
  kOperation,
  kRequest,
  kFile,
  kWindow
};

template <typename Handle>
std::uintptr_t get_handle_value(Handle handle) {
  return reinterpret_cast<std::uintptr_t>(handle);
}

[[noreturn, gnu::cold]] void throw_invalid_handle(ErrorClass error_class, const char* parameter, const void* handle);

// Entries have stable addresses.
template <typename Handle, typename Entry, HandleKind kKind>
class HandleTable {
 public:
  [[gnu::always_inline]] Handle insert(Entry&& entry) {
    if (first_free_index_ == kIndexMask) add_slot();
    const std::uint32_t index = first_free_index_;
    Slot& slot = slots_[index];
    first_free_index_ = static_cast<std::uint32_t>(slot.handle_value);
    slot.handle_value = std::uint64_t{++serial_number_} << 32 | static_cast<std::uint32_t>(kKind) << kIndexBits | index;
    // A free entry owns nothing, so it needs no destruction.
    std::construct_at(&slot.entry, std::move(entry));
    return reinterpret_cast<Handle>(slot.handle_value);
  }

  Entry* find(Handle handle) const {
    const std::uint32_t index = get_handle_value(handle) & kIndexMask;
    if (index >= slots_.get_end_index()) return nullptr;
    Slot& slot = slots_[index];
    return slot.handle_value == get_handle_value(handle) ? &slot.entry : nullptr;
  }

  Entry& get(Handle handle, ErrorClass error_class, const char* parameter) const {
    Entry* entry = find(handle);
    if (entry == nullptr) throw_invalid_handle(error_class, parameter, handle);
    return *entry;
  }

  // `handle` is in the table.
  void erase(Handle handle) {
    const std::uint32_t index = get_handle_value(handle) & kIndexMask;
    Slot& slot = slots_[index];
    if (!should_delay_reuse_) {
      release_slot(index);
    } else {
      slot.handle_value = kIndexMask;
      const std::uint32_t oldest_index = std::exchange(delayed_indices_[erase_count_ % kReuseDelay], index);
      if (erase_count_++ >= kReuseDelay) release_slot(oldest_index);
    }
    std::destroy_at(&slot.entry);
    std::construct_at(&slot.entry);
  }

  // Also visits free entries, which are value-initialized.
  template <typename Visitor>
  void visit_entries(const Visitor& visitor) const {
    for (std::uint32_t index = 0; index < slots_.get_end_index(); ++index) visitor(slots_[index].entry);
  }

  // Returns the live handle that has this integer form. Any other value, predefined or invalid, is only widened.
  Handle convert_from_int(int value) const {
    should_delay_reuse_ = true;
    const auto low_bits = static_cast<std::uint32_t>(value);
    const std::uint32_t index = low_bits & kIndexMask;
    const bool is_live = index < slots_.get_end_index() && (slots_[index].handle_value & UINT32_MAX) == low_bits;
    return reinterpret_cast<Handle>(is_live ? slots_[index].handle_value : std::uint64_t{low_bits});
  }

 private:
  static constexpr int kIndexBits = 27;
  static constexpr std::uint32_t kIndexMask = (1U << kIndexBits) - 1;
  // The integer form has no serial number, so a slot stays free until this many others have been freed. Requests and
  // messages reuse theirs at once, which keeps them in the cache, until the program uses the integer form of one.
  static constexpr std::size_t kReuseDelay = 1024;

  struct Slot {
    // A free slot holds the index of the next one instead. That is not its own index, so no handle matches it.
    std::uint64_t handle_value = kIndexMask;
    Entry entry{};
  };

  void release_slot(std::uint32_t index) { slots_[index].handle_value = std::exchange(first_free_index_, index); }

  [[gnu::noinline]] void add_slot() {
    if (slots_.get_size() == kIndexMask)
      throw_error(ErrorClass::kNoMemory, "{} handles of one kind are in use", kIndexMask);
    first_free_index_ = slots_.allocate();
  }

  IndexPool<Slot> slots_;
  std::uint32_t first_free_index_ = kIndexMask;
  std::uint32_t serial_number_ = 0;
  mutable bool should_delay_reuse_ = kKind != HandleKind::kRequest && kKind != HandleKind::kMessage;
  std::array<std::uint32_t, kReuseDelay> delayed_indices_{};
  std::uint64_t erase_count_ = 0;
};

}  // namespace libra::bindings
