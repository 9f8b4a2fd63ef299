#pragma once

#include <cstdint>

namespace libra {

// What a call on a window needs from one rank. A lock is that of the rank's part of the window, whoever holds it.
enum class WindowWait : std::uint8_t { kNone, kReply, kPost, kComplete, kSharedLock, kExclusiveLock };

constexpr bool is_lock_wait(WindowWait wait) {
  return wait == WindowWait::kSharedLock || wait == WindowWait::kExclusiveLock;
}

}  // namespace libra
