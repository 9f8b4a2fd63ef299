// The locks of one member's part of a window, in the node's shared memory. All-zero memory is the initial state. Ranks
// of the node use them directly, and the member uses them on behalf of all others.
#pragma once

#include <sched.h>

#include <atomic>
#include <cstdint>
#include <optional>

#include "base/pause.h"

namespace libra::window {

// A request that has its position in an EpochLock.
struct LockClaim {
  bool is_exclusive;
  std::uint64_t ticket;  // of an exclusive one
};

// The lock of MPI_Win_lock. Exclusive claims are served in order. A shared claim counts as a holder at once, and so
// waits only for the present exclusive holder.
//
// Invariant: a claim is held up only by the holders that conflict with it, and by claims that those hold up too. So the
// order of the queue causes no deadlock. To let exclusive claims through, a shared request defers to them for a bounded
// time before it makes its claim.
class EpochLock {
 public:
  // Returns nothing if a shared request with `may_defer` should try again later.
  std::optional<LockClaim> try_claim(bool is_exclusive, bool may_defer) {
    if (is_exclusive) return LockClaim{true, word_.fetch_add(std::uint64_t{1} << kNextShift) >> kNextShift};
    const std::uint64_t word = word_.load(std::memory_order_relaxed);
    if (may_defer && (word & kExclusiveBit) == 0 && get_served_ticket(word) != word >> kNextShift) return std::nullopt;
    word_.fetch_add(1);
    return LockClaim{false, 0};
  }

  // Claims and acquires the exclusive lock in one step, if it has no holder and no claim.
  bool try_acquire_unclaimed() {
    std::uint64_t word = word_.load(std::memory_order_relaxed);
    return get_served_ticket(word) == word >> kNextShift && (word & kSharedMask) == 0 &&
           word_.compare_exchange_strong(word, word + (std::uint64_t{1} << kNextShift) + kExclusiveBit);
  }

  bool try_acquire(const LockClaim& claim) {
    std::uint64_t word = word_.load();
    if (!claim.is_exclusive) return (word & kExclusiveBit) == 0;
    while (get_served_ticket(word) == claim.ticket && (word & kSharedMask) == 0) {
      if (word_.compare_exchange_weak(word, word | kExclusiveBit)) return true;
    }
    return false;
  }

  // Returns whether a waiting claim may now succeed.
  bool release(bool is_exclusive) {
    if (!is_exclusive) return (word_.fetch_sub(1) & kSharedMask) == 1;
    const std::uint64_t ticket = get_served_ticket(word_.load(std::memory_order_relaxed));
    word_.fetch_add(((((ticket + 1) & kTicketMask) - ticket) << kServedShift) - kExclusiveBit);
    return true;
  }

 private:
  // From the lowest bit: the count of shared claims, the exclusive holder, the ticket that is served and the next one.
  static constexpr int kServedShift = 22;
  static constexpr int kNextShift = 43;
  static constexpr std::uint64_t kExclusiveBit = std::uint64_t{1} << (kServedShift - 1);
  static constexpr std::uint64_t kSharedMask = kExclusiveBit - 1;
  static constexpr std::uint64_t kTicketMask = UINT64_MAX >> kNextShift;

  static std::uint64_t get_served_ticket(std::uint64_t word) { return word >> kServedShift & kTicketMask; }

  std::atomic<std::uint64_t> word_;
};

// Makes accumulations atomic. Its holder waits for nothing and updates at most one packet's worth of data.
class UpdateLock {
 public:
  // Returns false once `has_job_failed` is set, since the holder may have died.
  bool try_acquire(const std::atomic<bool>& has_job_failed) {
    return !is_held_.exchange(true, std::memory_order_acquire) || acquire_contended(has_job_failed);
  }
  void release() { is_held_.store(false, std::memory_order_release); }

 private:
  static constexpr int kSpinCount = 256;

  [[gnu::noinline]] bool acquire_contended(const std::atomic<bool>& has_job_failed) {
    for (std::int64_t count = 0; !has_job_failed.load(std::memory_order_relaxed); ++count) {
      count < kSpinCount ? pause_processor() : void(::sched_yield());
      if (!is_held_.load(std::memory_order_relaxed) && !is_held_.exchange(true, std::memory_order_acquire)) return true;
    }
    return false;
  }

  std::atomic<bool> is_held_;
};

}  // namespace libra::window
