// One execution of a collective on one rank: the task that runs the algorithm's routine, and the routine's means of
// communication. All messages of a call have one tag and one signature, so two members must post their transfers to
// each other in the same order. Any send may block until its receive is posted.
//
// After a mismatch the call never waits for a peer again, since that peer may follow another algorithm. It cancels its
// transfers and lets the routine run to its end: each send becomes an empty message that no call accepts, and each
// receive discards its message. The members that depend on this one thus fail too, instead of waiting or continuing
// with incomplete data.
#pragma once

#include <cfenv>
#include <cstdint>
#include <cstring>
#include <thread>

#include "collective/block_buffer.h"
#include "collective/collective.h"
#include "collective/condition.h"
#include "collective/plan.h"
#include "collective/routine.h"

namespace libra {

// The buffer is written only if `data` is not constant.
inline TypedBuffer wrap_bytes(const std::byte* data, std::int64_t byte_count) {
  return TypedBuffer::from_bytes(const_cast<std::byte*>(data), byte_count);
}

// Unlike memcpy, it accepts the null address of an empty buffer, and a source that is the destination.
inline void copy_bytes(const std::byte* source, std::byte* destination, std::int64_t byte_count) {
  if (byte_count > 0 && source != destination) std::memcpy(destination, source, byte_count);
}

class Call final : public Task, public PoolAllocated {
 public:
  // The most transfers that an algorithm with O(ranks) messages keeps in flight.
  static constexpr std::int64_t kWindowSize = 64;

  // Suspends the routine until the call's first `transfer_count` transfers are complete.
  struct [[nodiscard]] Wait {
    Call& call;
    std::int64_t transfer_count;

    bool await_ready() const {
      call.awaited_count_ = transfer_count;
      return call.retire_transfers();
    }
    void await_suspend(std::coroutine_handle<> handle) const { call.suspended_routine_ = handle; }
    void await_resume() const {}
  };

  struct [[nodiscard]] ConditionWait {
    Call& call;
    const Condition& condition;

    bool await_ready() const { return condition.is_met(); }
    void await_suspend(std::coroutine_handle<> handle) const {
      call.suspended_routine_ = handle;
      call.awaited_condition_ = &condition;
    }
    void await_resume() const { call.awaited_condition_ = nullptr; }
  };

  // `id` is the same on all members and distinct from that of any other call of the job.
  Call(Ref<Collective> collective, int tag, std::uint64_t id, bool is_exclusive);
  // Must precede the first advance.
  void set_routine(Routine routine) { suspended_routine_ = routine_.emplace(std::move(routine)).get_handle(); }

  // Whether it is a sequenced blocking call. A communicator runs those one at a time, in the same order on all members.
  bool is_exclusive() const { return is_exclusive_; }
  const Collective& get_collective() const { return *collective_; }
  Communicator& get_communicator() const { return collective_->get_communicator(); }
  CollectiveKind get_kind() const { return collective_->get_signature().kind; }
  std::uint64_t get_id() const { return id_; }
  int get_rank() const { return get_communicator().get_rank(); }
  int get_size() const { return get_communicator().get_size(); }
  Plan& get_plan() const { return get_cached_plan(collective_->get_communicator()); }
  const Hierarchy& get_hierarchy() const { return get_plan().get_hierarchy(); }
  const RankOrder& get_order() const { return get_plan().get_order(); }

  // The blocks up to this size have already passed through the NodeStream. It is negative if the call has not used
  // that.
  std::int64_t get_max_skipped_block_size() const { return max_skipped_block_size_; }
  void set_max_skipped_block_size(std::int64_t byte_count) { max_skipped_block_size_ = byte_count; }

  // These post a transfer with a rank of the local group.
  void send(int rank, const TypedBuffer& buffer) {
    post(true, get_communicator().get_group().get_world_rank(rank), buffer);
  }
  void receive(int rank, const TypedBuffer& buffer) {
    post(false, get_communicator().get_group().get_world_rank(rank), buffer);
  }
  // These post one with a peer, which on an intercommunicator is a rank of the remote group.
  void send_to_peer(int rank, const TypedBuffer& buffer) {
    post(true, get_communicator().get_peer_world_rank(rank), buffer);
  }
  void receive_from_peer(int rank, const TypedBuffer& buffer) {
    post(false, get_communicator().get_peer_world_rank(rank), buffer);
  }

  // Counts the transfers that were not complete at once.
  std::int64_t get_posted_count() const { return retired_count_ + static_cast<std::int64_t>(transfers_.size()); }
  Wait wait_for_first(std::int64_t transfer_count) { return {*this, transfer_count}; }
  Wait wait_for_all() { return wait_for_first(get_posted_count()); }
  // Deadlock-free if all members post their transfers in one global order.
  Wait wait_for_window(std::int64_t size = kWindowSize) { return wait_for_first(get_posted_count() - size); }

  ConditionWait wait_until(const Condition& condition) { return {*this, condition}; }

  // Returns memory that lives until the call is complete.
  std::byte* allocate(std::int64_t byte_count);
  std::size_t get_allocation_count() const { return scratch_.size(); }
  // Frees all but the first `allocation_count` allocations. No transfer may be using them.
  void release_allocations(std::size_t allocation_count) {
    while (scratch_.size() > allocation_count) scratch_.pop_back();
  }
  // Returns space for the packed form of `buffer`: the buffer itself if it is contiguous.
  std::byte* get_packed_space(const TypedBuffer& buffer);
  // Returns get_packed_space(buffer), filled with the buffer's data.
  std::byte* pack(const TypedBuffer& buffer);
  // Copies packed data to `buffer`, unless it is already there or the call has failed.
  void unpack(const std::byte* data, const TypedBuffer& buffer) const;
  // Copies a block that `source_rank` sent. Different byte counts are a mismatch.
  void copy_block(int source_rank, const TypedBuffer& source, const TypedBuffer& destination);

  // Fails the call unless the byte counts are equal.
  void check_byte_count(int source_rank, std::int64_t sent_byte_count, std::int64_t expected_byte_count);

  void fail(const Error& error);
  void fail_with_different_call(int world_rank);
  bool has_failed() const { return get_completion().error.has_value(); }

  Activity get_activity() const override { return Activity::kCollective; }
  bool advance() override;
  void collect_pending_operations(std::vector<PendingOperation>& operations) const override;
  std::optional<PendingCall> describe_call() const override;

 private:
  struct Transfer {
    Ref<Request> request;
    int world_rank = 0;
    bool is_send = false;
  };

  // Where and how a user-defined operation runs, whichever call of the program polls.
  struct CallerState {
    std::thread::id thread_id;
    femode_t floating_point_modes;
  };

  // Returns false if the routine has to wait for its caller's thread.
  bool try_resume_routine();
  void post(bool is_send, int world_rank, const TypedBuffer& buffer);
  void post_substitute(bool is_send, int world_rank) const;
  // Returns whether the awaited transfers are complete.
  bool retire_transfers();
  void check_completion(const Transfer& transfer);
  void check_routine();

  Ref<Collective> collective_;
  std::uint64_t id_;
  bool is_exclusive_;
  bool is_running_ = false;            // Other threads poll while a user-defined operation runs.
  std::optional<CallerState> caller_;  // only with a user-defined operation
  Envelope envelope_;
  std::int64_t max_skipped_block_size_ = -1;
  PooledVector<PooledBlock> scratch_;
  PooledVector<Transfer> transfers_;  // In posting order, from the oldest incomplete one.
  std::int64_t retired_count_ = 0;
  std::int64_t awaited_count_ = 0;
  const Condition* awaited_condition_ = nullptr;
  std::optional<Routine> routine_;  // Empty once it has ended.
  std::coroutine_handle<> suspended_routine_;
};

}  // namespace libra
