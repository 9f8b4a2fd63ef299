// Passive-target synchronization. A rank takes the EpochLock of a local member directly, and asks any other
// member to take it on its behalf. A call returns once the lock is held.

#include "window/window.h"

namespace libra::window {
namespace {

// How long a shared request lets exclusive ones go first.
constexpr Duration kMaxDeferral = std::chrono::milliseconds(20);
constexpr int kLockSpinCount = 1000;

WindowWait select_lock_wait(bool is_exclusive) {
  return is_exclusive ? WindowWait::kExclusiveLock : WindowWait::kSharedLock;
}

}  // namespace

void Window::lock(bool is_exclusive, int rank, int assertion) {
  check_assertion(assertion, kModeNoCheck);
  if (is_locked_all_ || access_epoch_.is_open) check_no_access_epoch();
  leave_fence_epoch();
  if (rank == kProcNull) return;
  Member& member = get_member(rank);
  if (member.lock_state != LockState::kNone)
    throw_error(kSynchronizationError, "rank = {} of {} is already locked", rank, communicator_->get_name());
  ++lock_count_;
  if ((assertion & kModeNoCheck) == 0) return acquire_lock(member, is_exclusive);
  member.lock_state = LockState::kAsserted;
  member.is_accessible = true;
}

void Window::unlock(int rank) {
  if (rank == kProcNull) return;
  Member& member = get_member(rank);
  if (is_locked_all_ || member.lock_state < LockState::kHeld) {
    throw_error(kSynchronizationError, "rank = {} of {} is not locked with MPI_Win_lock", rank,
                communicator_->get_name());
  }
  // The release of a local lock is a memory fence.
  const bool needs_fence = !member.is_local() || member.lock_state != LockState::kHeld;
  // A remote member executes the notice after the accesses.
  release_lock(member);
  --lock_count_;
  if (member.is_unflushed) complete_accesses(member, /*is_local=*/false);
  finish_synchronization(needs_fence);
}

// The program may load from and store to local members without a call, so those are locked at once.
void Window::lock_all(int assertion) {
  check_assertion(assertion, kModeNoCheck);
  check_no_access_epoch();
  leave_fence_epoch();
  is_locked_all_ = true;
  is_lock_all_asserted_ = (assertion & kModeNoCheck) != 0;
  if (is_lock_all_asserted_) return;
  for (Member& member : local_members_) {
    locked_members_.push_back(&member);
    acquire_lock(member, /*is_exclusive=*/false);
  }
}

void Window::unlock_all() {
  if (!is_locked_all_)
    throw_error(kSynchronizationError, "{} is not locked with MPI_Win_lock_all", communicator_->get_name());
  for (Member* member : locked_members_) release_lock(*member);
  complete_all_accesses(/*is_local=*/false);
  locked_members_.clear();
  is_locked_all_ = false;
  finish_synchronization();
}

void Window::check_passive_epoch(const Member* member) const {
  if (member != nullptr ? is_locked(*member) : is_locked_all_ || lock_count_ > 0) return;
  if (member == nullptr) throw_error(kSynchronizationError, "no rank of {} is locked", communicator_->get_name());
  throw_error(kSynchronizationError, "rank = {} of {} is not locked", member->rank, communicator_->get_name());
}

void Window::flush(int rank, bool is_local) {
  if (rank == kProcNull) return;
  Member& member = get_member(rank);
  check_passive_epoch(&member);
  if (member.is_unflushed) complete_accesses(member, is_local);
  finish_synchronization();
}

void Window::flush_all(bool is_local) {
  check_passive_epoch(nullptr);
  complete_all_accesses(is_local);
  finish_synchronization();
}

void Window::sync() {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  ++repeated_read_count_;
  pace_direct_calls();
}

std::optional<bool> Window::find_held_lock(int world_rank) {
  const int rank = communicator_->find_peer_rank(world_rank);
  if (rank == kUndefined || (find_local_member(rank) == nullptr && !remote_members_.contains(rank)))
    return std::nullopt;
  const Member& member = get_member(rank);
  return member.lock_state == LockState::kHeld ? std::optional(member.is_exclusive) : std::nullopt;
}

void Window::acquire_lock(Member& member, bool is_exclusive) {
  member.is_exclusive = is_exclusive;
  if (!member.is_local()) {
    wait_for_remote_lock(member, is_exclusive);
  } else {
    EpochLock& lock = member.control->epoch_lock;
    if (!is_exclusive || !lock.try_acquire_unclaimed()) {
      const std::optional<LockClaim> claim = lock.try_claim(is_exclusive, /*may_defer=*/true);
      if (!claim || !(lock.try_acquire(*claim) || spin_for_lock(lock, *claim)))
        wait_for_local_lock(member, is_exclusive, claim);
    }
    member.lock_state = LockState::kHeld;
  }
  member.is_accessible = true;
}

// A waiter that the holder need not wake makes the hand-over several cache misses shorter.
bool Window::spin_for_lock(EpochLock& lock, const LockClaim& claim) const {
  if (!memory_ || engine_.is_multithreaded() ||
      engine_.get_packet_hub().segment.get_host_policy().waiting.is_oversubscribed)
    return false;
  for (int count = 0; count < kLockSpinCount; ++count) {
    pause_processor();
    if (lock.try_acquire(claim)) return true;
  }
  return false;
}

// A waiter counts itself and then tests the lock; a holder releases the lock and then reads the counts.
void Window::wait_for_local_lock(Member& member, bool is_exclusive, std::optional<LockClaim> claim) {
  ControlBlock& control = *member.control;
  const TimePoint deadline = claim ? TimePoint() : Clock::now() + kMaxDeferral;
  const auto count_waiter = [&](int increment) {
    if (!memory_) return;
    memory_->get_lock_wait_count(memory_->get_own_index()) += increment;
    control.local_waiter_count += increment;
  };
  member.lock_state = LockState::kRequested;
  count_waiter(1);
  const auto try_acquire = [&] {
    if (!claim) claim = control.epoch_lock.try_claim(is_exclusive, /*may_defer=*/Clock::now() < deadline);
    return claim && control.epoch_lock.try_acquire(*claim);
  };
  wait_until(engine_, try_acquire, [&](PendingOperations& operations) {
    operations.push_back(describe_wait(select_lock_wait(is_exclusive), member));
  });
  count_waiter(-1);
}

// Under MPI_Win_lock_all, several threads may wait for one request.
void Window::wait_for_remote_lock(Member& member, bool is_exclusive) {
  const TimePoint deadline = Clock::now() + kMaxDeferral;
  const auto try_acquire = [&] {
    if (member.lock_state == LockState::kNone || member.lock_state == LockState::kRefused) {
      member.lock_state = LockState::kRequested;
      send_notice(member,
                  {.kind = CommandKind::kLock, .is_exclusive = is_exclusive, .may_defer = Clock::now() < deadline});
    }
    return member.lock_state == LockState::kHeld;
  };
  wait_for_answer(engine_, get_channel(member).peer, try_acquire, [&](PendingOperations& operations) {
    operations.push_back(describe_wait(WindowWait::kReply, member));
    operations.push_back(describe_wait(select_lock_wait(is_exclusive), member));
  });
}

void Window::release_lock(Member& member) {
  member.is_accessible = false;
  if (std::exchange(member.lock_state, LockState::kNone) != LockState::kHeld) return;
  if (member.is_local()) return release_local_lock(member, member.is_exclusive);
  send_notice(member, {.kind = CommandKind::kUnlock, .is_exclusive = member.is_exclusive}, /*needs_reply=*/true);
}

void Window::release_local_lock(Member& member, bool is_exclusive) {
  ControlBlock& control = *member.control;
  if (!control.epoch_lock.release(is_exclusive)) return;
  if (control.has_remote_waiters.load())
    &member == own_ ? grant_remote_claims() : send_notice(member, {.kind = CommandKind::kLockRelease});
  if (control.local_waiter_count.load() == 0) return;
  const NodeSegment& segment = engine_.get_agent_connection().get_segment();
  for (int index = 0; index < std::ssize(local_members_); ++index) {
    if (memory_->get_lock_wait_count(index).load() > 0)
      segment.wake_endpoint(segment.get_local_index(local_members_[index].world_rank));
  }
}

void Window::handle_lock_request(Member& origin, const Command& request) {
  const std::optional<LockClaim> claim = own_->control->epoch_lock.try_claim(request.is_exclusive, request.may_defer);
  if (!claim) return send_notice(origin, {.kind = CommandKind::kLockRefusal});
  request.is_exclusive ? exclusive_claims_.push_back({&origin, *claim}) : shared_claims_.push_back({&origin, *claim});
  own_->control->has_remote_waiters.store(true);
  grant_remote_claims();
}

void Window::grant_remote_claims() {
  const auto try_grant = [this](const RemoteClaim& entry) {
    if (!own_->control->epoch_lock.try_acquire(entry.claim)) return false;
    send_notice(*entry.member, {.kind = CommandKind::kLockGrant});
    return true;
  };
  while (!shared_claims_.empty() && try_grant(shared_claims_.back())) shared_claims_.pop_back();
  if (!exclusive_claims_.empty() && try_grant(exclusive_claims_.front())) exclusive_claims_.pop_front();
  if (shared_claims_.empty() && exclusive_claims_.empty()) own_->control->has_remote_waiters.store(false);
}

}  // namespace libra::window
