// The direct accesses of Window that are inlined into the calls. A short one takes a few dozen instructions.
#pragma once

#include <array>

#include "window/window.h"

namespace libra::window {

// The largest predefined type.
inline constexpr std::int64_t kMaxElementSize = 32;

template <CommandKind kKind>
[[gnu::always_inline]] inline void Window::count_repeated_read(const Update& update, const void* address,
                                                               std::int64_t size) {
  const bool may_be_poll = update.is_read_only() || kKind == CommandKind::kCompareAndSwap;
  const bool is_repeated = may_be_poll && std::exchange(latest_read_address_, address) == address;
  repeated_read_count_ = is_repeated && size <= std::int64_t{kCacheLineSize} ? repeated_read_count_ + 1 : 0;
}

// An atomic update has at most kMaxElementSize bytes.
template <CommandKind kKind>
[[gnu::always_inline]] inline void Window::update_contiguous(Member& member, const Update& update,
                                                             const std::byte* input, std::byte* memory,
                                                             std::byte* result, std::int64_t size) {
  if (!is_atomic(kKind))
    return input == memory || result == memory ? void() : update.apply(input, memory, result, size);
  // Programs pass one variable as the input and the result.
  std::array<std::byte, kCacheLineSize> previous;
  if (!member.control->update_lock.try_acquire(has_job_failed_)) return engine_.throw_if_failed();
  update.apply(input, memory, previous.data(), size);
  member.control->update_lock.release();
  if (has_output(kKind)) copy_block<Direction::kUnpack>(result, previous.data(), size);
}

template <CommandKind kKind>
[[gnu::always_inline]] inline bool Window::try_access_directly(const Access& access) {
  using enum CommandKind;
  const Datatype& type = *access.target.type;
  const auto matches_target = [&](const TypedBuffer& buffer) {
    return buffer.type == &type && buffer.count == access.target.count;
  };
  if (kKind != kGet && kKind != kCompareAndSwap && !matches_target(access.input)) return false;
  if (has_output(kKind) && !matches_target(access.result)) return false;
  Member* const member = find_local_member(access.rank);
  if (member == nullptr || !member->is_size_known || !type.is_predefined() || !type.is_contiguous(2)) return false;
  const std::int64_t size = access.target.get_byte_count();
  if (size == 0 || (is_atomic(kKind) && size > kMaxElementSize)) return false;
  if (!is_inside(member->part, access.displacement, {0, size})) return false;
  Update update{kKind, kKind == kGet ? OperationId::kNoOperation : OperationId::kReplace, nullptr};
  if constexpr (kKind == kAccumulate || kKind == kGetAccumulate) {
    const OperationId id = access.operation->get_id();
    if (id == OperationId::kUser || id == OperationId::kNoOperation) return false;
    if (id != OperationId::kReplace) update = {kKind, id, access.operation->get_kernel(type)};
  }
  if (!member->is_accessible) open_access(*member);
  std::byte* const memory = offset_address(member->part.base, access.displacement * member->part.displacement_unit);
  count_repeated_read<kKind>(update, memory, size);
  update_contiguous<kKind>(*member, update, static_cast<const std::byte*>(access.input.base), memory,
                           static_cast<std::byte*>(access.result.base), size);
  return true;
}

}  // namespace libra::window
