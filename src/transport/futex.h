// Waits on a word that several processes share.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>

#include "base/clock.h"

namespace libra {

// Returns at once unless `word` is `expected`. It may return early.
inline void wait_on_futex(std::atomic<std::uint32_t>& word, std::uint32_t expected, Duration timeout) {
  const auto timeout_ns = std::chrono::nanoseconds(timeout).count();
  const timespec relative_timeout{timeout_ns / 1'000'000'000, timeout_ns % 1'000'000'000};
  ::syscall(SYS_futex, &word, FUTEX_WAIT, expected, &relative_timeout);
}

inline void wake_futex_waiter(std::atomic<std::uint32_t>& word) { ::syscall(SYS_futex, &word, FUTEX_WAKE, 1); }

}  // namespace libra
