// Active-target synchronization, and the completion of accesses.

#include <algorithm>

#include "collective/collectives.h"
#include "window/window.h"

namespace libra::window {

void Window::check_assertion(int assertion, int valid_bits) {
  if ((assertion & ~valid_bits) == 0) return;
  throw_error(kAssertError, "assert = {} has bits that are no assertion of this call", assertion);
}

void Window::check_no_access_epoch() const {
  if (!is_locked_all_ && lock_count_ == 0 && !access_epoch_.is_open) return;
  throw_error(kSynchronizationError, "the epoch of {} is still open on {}",
              is_locked_all_    ? "MPI_Win_lock_all"
              : lock_count_ > 0 ? "MPI_Win_lock"
                                : "MPI_Win_start",
              communicator_->get_name());
}

void Window::check_no_fence_access() const {
  if (!has_fence_access_) return;
  throw_error(kSynchronizationError, "the accesses since MPI_Win_fence on {} need another MPI_Win_fence",
              communicator_->get_name());
}

// A fence opens an epoch only if accesses follow it.
void Window::leave_fence_epoch() {
  check_no_fence_access();
  is_fence_open_ = false;
}

// A local completion sends the batch too, so that the data arrives without a further call.
void Window::complete_accesses(Member& member, bool is_local) {
  if (!member.is_unflushed) return;
  Channel& channel = *member.channel;
  service_.send_batch(channel, /*needs_reply=*/!is_local);
  const std::uint64_t position = is_local ? channel.fetch_position : channel.position;
  const auto is_done = [&] { return channel.acknowledged_position >= position; };
  const auto describe = [&](PendingOperations& operations) {
    operations.push_back(describe_wait(WindowWait::kReply, member));
  };
  // A fence waits for the target's program in any case.
  has_fence_access_ ? wait_until(engine_, is_done, describe)
                    : wait_for_answer(engine_, channel.peer, is_done, describe);
}

// Other threads may add and remove members during a wait, so a member stays listed until it has nothing in flight.
void Window::complete_all_accesses(bool is_local) {
  if (unflushed_members_.empty()) return;
  for (Member* member : unflushed_members_) service_.send_batch(*member->channel, /*needs_reply=*/!is_local);
  if (engine_.is_multithreaded()) {
    for (Member* member : std::vector(unflushed_members_)) complete_accesses(*member, is_local);
  } else {
    for (Member* member : unflushed_members_) complete_accesses(*member, is_local);
  }
  std::erase_if(unflushed_members_, [](Member* member) {
    member->is_unflushed = member->channel->acknowledged_position != member->channel->position;
    return !member->is_unflushed;
  });
}

// Direct calls never wait, but other ranks may need this one's packets, or its core. They count as operations, so
// that an idle server which polls its window is not suspected of a deadlock.
void Window::poll_between_direct_calls() {
  PacketHub& hub = engine_.get_packet_hub();
  if (hub.status.activity_count.load(std::memory_order_relaxed) != latest_activity_count_) repeated_read_count_ = 0;
  hub.begin_operation();
  latest_activity_count_ = hub.status.activity_count.load(std::memory_order_relaxed);
  if (engine_.poll() || repeated_read_count_ < kDirectCallsPerPoll) return;
  repeated_read_count_ = 0;
  if (hub.segment.get_host_policy().waiting.is_oversubscribed) ::sched_yield();
}

void Window::fence(int assertion) {
  check_assertion(assertion, kModeNoCheck | kModeNoStore | kModeNoPut | kModeNoPrecede | kModeNoSucceed);
  check_no_access_epoch();
  complete_all_accesses(/*is_local=*/false);
  has_fence_access_ = false;
  is_fence_open_ = (assertion & kModeNoSucceed) == 0;
  run_collective(create_barrier(*communicator_));
  if (range_error_) throw *take_range_error();
}

void Window::open_group_epoch(GroupEpoch& epoch, const Group& group) {
  epoch.members.clear();
  for (int index = 0; index < group.get_size(); ++index) {
    const int rank = communicator_->find_peer_rank(group.get_world_rank(index));
    if (rank == kUndefined) {
      throw_error(ErrorClass::kGroup, "rank {} of group is not a member of {}", index, communicator_->get_name());
    }
    epoch.members.push_back(&get_member(rank));
  }
  epoch.ready_count = 0;
  epoch.is_open = true;
}

bool Window::try_consume_notices(GroupEpoch& epoch, int Member::*count) {
  for (; epoch.ready_count < epoch.members.size(); ++epoch.ready_count) {
    int& notice_count = epoch.members[epoch.ready_count]->*count;
    if (notice_count == 0) return false;
    --notice_count;
  }
  return true;
}

void Window::describe_missing_notices(const GroupEpoch& epoch, int Member::*count, WindowWait wait,
                                      PendingOperations& operations) const {
  for (const Member* member : std::span(epoch.members).subspan(epoch.ready_count)) {
    if (member->*count == 0) operations.push_back(describe_wait(wait, *member));
  }
}

void Window::wait_for_notices(GroupEpoch& epoch, int Member::*count, WindowWait wait) {
  wait_until(
      engine_, [&] { return try_consume_notices(epoch, count); },
      [&](PendingOperations& operations) { describe_missing_notices(epoch, count, wait, operations); });
}

void Window::post(const Group& group, int assertion) {
  check_assertion(assertion, kModeNoCheck | kModeNoStore | kModeNoPut);
  if (exposure_epoch_.is_open)
    throw_error(kSynchronizationError, "the epoch of MPI_Win_post is still open on {}", communicator_->get_name());
  open_group_epoch(exposure_epoch_, group);
  if ((assertion & kModeNoCheck) != 0) return;
  for (Member* member : exposure_epoch_.members)
    member == own_ ? void(++member->post_count) : send_notice(*member, {.kind = CommandKind::kPost});
}

void Window::start(const Group& group, int assertion) {
  check_assertion(assertion, kModeNoCheck);
  check_no_access_epoch();
  leave_fence_epoch();
  open_group_epoch(access_epoch_, group);
  if ((assertion & kModeNoCheck) == 0) wait_for_notices(access_epoch_, &Member::post_count, WindowWait::kPost);
  for (Member* member : access_epoch_.members) member->is_accessible = true;
}

// The notice follows the accesses, so it needs no reply, except from a target that may report an error.
void Window::complete() {
  if (!access_epoch_.is_open)
    throw_error(kSynchronizationError, "{} has no epoch of MPI_Win_start", communicator_->get_name());
  for (Member* member : access_epoch_.members) {
    member->is_accessible = false;
    member == own_ ? void(++member->complete_count)
                   : send_notice(*member, {.kind = CommandKind::kComplete}, /*needs_reply=*/!member->is_size_known);
  }
  for (Member* member : access_epoch_.members) complete_accesses(*member, /*is_local=*/member->is_size_known);
  access_epoch_.is_open = false;
  if (range_error_) throw *take_range_error();
}

void Window::check_exposure_epoch() const {
  if (exposure_epoch_.is_open) return;
  throw_error(kSynchronizationError, "{} has no epoch of MPI_Win_post", communicator_->get_name());
}

void Window::wait() {
  check_exposure_epoch();
  wait_for_notices(exposure_epoch_, &Member::complete_count, WindowWait::kComplete);
  exposure_epoch_.is_open = false;
}

bool Window::test() {
  check_exposure_epoch();
  if (!try_consume_notices(exposure_epoch_, &Member::complete_count)) {
    poll_once(engine_, [this](PendingOperations& operations) {
      describe_missing_notices(exposure_epoch_, &Member::complete_count, WindowWait::kComplete, operations);
    });
  }
  exposure_epoch_.is_open = !try_consume_notices(exposure_epoch_, &Member::complete_count);
  return !exposure_epoch_.is_open;
}

}  // namespace libra::window
