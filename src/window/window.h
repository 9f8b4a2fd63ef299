// One rank's part of an MPI window.
//
// A member is local if its part is mapped here: this rank itself, and in an allocated window the ranks of this node.
// An access to a local member is direct, and complete when its call returns. Any other is a command that the target
// executes, in a call of its program or on the thread of BackgroundProgress. Accumulations take the target's UpdateLock
// either way.
//
// Memory: one entry for each local member, and one for each remote member that this rank has had contact with. No rank
// knows the sizes of remote members unless all are equal; otherwise the target checks the range.
#pragma once

#include <deque>
#include <unordered_map>

#include "datatype/operation.h"
#include "window/attached_regions.h"
#include "window/block_list.h"
#include "window/node_memory.h"
#include "window/update.h"
#include "window/window_service.h"

namespace libra::window {

// These have the values of the MPI standard ABI.
enum class Flavor : int { kCreate = 311, kAllocate, kDynamic, kShared };
inline constexpr int kModeNoCheck = 1024;
inline constexpr int kModeNoPrecede = 2048;
inline constexpr int kModeNoPut = 4096;
inline constexpr int kModeNoStore = 8192;
inline constexpr int kModeNoSucceed = 16384;

// A member's part of a window.
struct WindowPart {
  std::byte* base = nullptr;
  std::int64_t size = 0;
  std::int64_t displacement_unit = 1;
};

// The arguments of one call. Only kPut and the accumulations have an input; only has_output(kind) has a result.
struct Access {
  TypedBuffer input;
  TypedBuffer result;
  int rank;
  std::int64_t displacement;
  TypedBuffer target;                    // without a base
  const Operation* operation = nullptr;  // of an accumulation
};

struct IncomingCommand {
  const Command& command;
  std::optional<BlockList> blocks{};
  const std::byte* input = nullptr;
};

class Window final : public RefCounted {
 public:
  // Collective over `parent`. `part.base` is significant for Flavor::kCreate only.
  Window(WindowService& service, Communicator& parent, Flavor flavor, const WindowPart& part, const Hints& hints);
  ~Window() override;
  void check_epochs_are_closed() const;
  // Collective; the epochs are closed. After it the window serves no other rank.
  void free();

  // Private to the window.
  Communicator& get_communicator() const { return *communicator_; }
  ContextId get_context() const { return context_; }
  Flavor get_flavor() const { return flavor_; }
  const WindowPart& get_own_part() const { return own_->part; }
  // The size is 0 unless the part is mapped here. kProcNull stands for the first part that is not empty.
  WindowPart query_part(int rank) const;
  const std::string& get_name() const { return name_; }
  void set_name(std::string name);
  const Hints& get_hints() const { return hints_; }
  void merge_hints(const Hints& hints);
  void attach(const void* base, std::int64_t size);
  void detach(const void* base);

  // In these and all later methods, a rank is a member or kProcNull. The input is consumed when the call returns.
  template <CommandKind kKind>
  void start_access(const Access& access);
  // The usual case of start_access: elements of one predefined type in a local member. `access.rank` may be invalid.
  // Returns false, without an effect, in any other case. It is defined in direct_access.h.
  template <CommandKind kKind>
  bool try_access_directly(const Access& access);
  // Returns null if the access is complete at the origin.
  template <CommandKind kKind>
  Ref<Request> start_requested_access(const Access& access);

  // Waits for the outputs of the accesses to a member, in any epoch.
  void complete_fetches(int rank) { complete_accesses(get_member(rank), /*is_local=*/true); }

  void fence(int assertion);
  void post(const Group& group, int assertion);
  void start(const Group& group, int assertion);
  void complete();
  void wait();
  bool test();

  void lock(bool is_exclusive, int rank, int assertion);
  void unlock(int rank);
  void lock_all(int assertion);
  void unlock_all();
  void flush(int rank, bool is_local);
  // Like try_access_directly.
  bool try_flush_directly(int rank) {
    const Member* const member = find_local_member(rank);
    if (member == nullptr || !is_locked(*member)) return false;
    finish_synchronization();
    return true;
  }
  void flush_all(bool is_local);
  void sync();
  // Returns whether this rank holds the lock of `world_rank` exclusively, or nothing if it does not hold it.
  std::optional<bool> find_held_lock(int world_rank);

  // For WindowService. These may send, and do not throw an Error.
  bool is_served_by_packets() const { return std::ssize(local_members_) < communicator_->get_size(); }
  void handle_notice(int source_world_rank, const IncomingCommand& notice);
  bool validate_access(int source_world_rank, const IncomingCommand& access);
  // It sends nothing.
  void execute_access(const IncomingCommand& access, std::byte* output);
  std::optional<Error> take_range_error() { return std::exchange(range_error_, std::nullopt); }

 private:
  enum class LockState : std::uint8_t { kNone, kRequested, kRefused, kHeld, kAsserted };

  // What this rank keeps about one member.
  struct Member {
    int rank = 0;
    int world_rank = 0;
    WindowPart part{};                // with a base if it is local
    ControlBlock* control = nullptr;  // null unless it is local
    Channel* channel = nullptr;       // null until the first command
    bool is_size_known = false;
    bool is_accessible = false;  // through a lock or MPI_Win_start
    bool is_unflushed = false;   // listed in unflushed_members_
    bool is_exclusive = false;
    LockState lock_state = LockState::kNone;
    int post_count = 0;      // the notices that MPI_Win_start has not consumed
    int complete_count = 0;  // likewise for MPI_Win_wait

    bool is_local() const { return control != nullptr; }
  };

  // The members of MPI_Win_start or MPI_Win_post.
  struct GroupEpoch {
    bool is_open = false;
    std::vector<Member*> members;
    std::size_t ready_count = 0;  // the first members, whose notices have been consumed
  };

  struct RemoteClaim {
    Member* member;
    LockClaim claim;
  };

  // window.cpp
  void allocate_parts(const WindowPart& part);
  void agree_on_construction(const WindowPart& part, const std::optional<Error>& error);
  void read_local_parts();
  Member* find_local_member(int rank) {
    const auto index = static_cast<std::size_t>(rank - local_members_.front().rank);
    if (index < local_members_.size() && local_members_[index].rank == rank) [[likely]] {
      return &local_members_[index];
    }
    return search_local_member(rank);
  }
  Member* search_local_member(int rank);
  Member& get_member(int rank) {
    Member* const member = find_local_member(rank);
    return member != nullptr ? *member : get_remote_member(rank);
  }
  Member& get_remote_member(int rank);
  Channel& get_channel(Member& member) {
    return member.channel != nullptr ? *member.channel : *(member.channel = &service_.get_channel(member.world_rank));
  }
  void send_notice(Member& member, Command notice, bool needs_reply = false);
  PendingOperation describe_wait(WindowWait wait, const Member& member) const {
    return create_pending_operation(wait, context_, member.world_rank);
  }

  // direct_access.h
  template <CommandKind kKind>
  void count_repeated_read(const Update& update, const void* address, std::int64_t size);
  template <CommandKind kKind>
  void update_contiguous(Member& member, const Update& update, const std::byte* input, std::byte* memory,
                         std::byte* result, std::int64_t size);

  // window_access.cpp
  template <CommandKind kKind>
  Member* run_access(const Access& access, Ref<FetchRequest>* request);
  void open_access(Member& member);
  template <CommandKind kKind>
  void access_directly(Member& member, const Access& access, const Update& update, std::int64_t size);
  void update_in_chunks(Member& member, const Access& access, const Update& update, const TypedBuffer& target,
                        std::int64_t size);
  void check_attached(const Access& access, ByteRange hull, std::int64_t size) const;
  void send_access(Member& member, const Access& access, Command command, ByteRange hull, std::int64_t size,
                   FetchRequest* request);

  // window_target.cpp
  static bool is_inside(const WindowPart& part, std::int64_t displacement, ByteRange hull) {
    const __int128_t begin = __int128_t{displacement} * part.displacement_unit + hull.offset;
    return begin >= 0 && begin + hull.size <= part.size;
  }
  bool is_attached(std::int64_t displacement, const BlockRun& run) const;
  Error create_range_error(const Member& target, std::int64_t displacement, ByteRange hull) const;

  // window_epochs.cpp
  static void check_assertion(int assertion, int valid_bits);
  void check_no_access_epoch() const;
  void check_no_fence_access() const;
  void leave_fence_epoch();
  void open_group_epoch(GroupEpoch& epoch, const Group& group);
  static bool try_consume_notices(GroupEpoch& epoch, int Member::*count);
  void describe_missing_notices(const GroupEpoch& epoch, int Member::*count, WindowWait wait,
                                PendingOperations& operations) const;
  void wait_for_notices(GroupEpoch& epoch, int Member::*count, WindowWait wait);
  void check_exposure_epoch() const;
  void complete_accesses(Member& member, bool is_local);
  void complete_all_accesses(bool is_local);
  void finish_synchronization(bool needs_fence = true) {
    if (needs_fence) std::atomic_thread_fence(std::memory_order_seq_cst);
    pace_direct_calls();
    if (range_error_) [[unlikely]] {
      throw *take_range_error();
    }
  }
  void pace_direct_calls() {
    if (++direct_call_count_ % kDirectCallsPerPoll == 0 || repeated_read_count_ >= kDirectCallsPerPoll) [[unlikely]] {
      poll_between_direct_calls();
    }
  }
  void poll_between_direct_calls();

  // window_locks.cpp
  bool is_locked(const Member& member) const { return is_locked_all_ || member.lock_state >= LockState::kHeld; }
  void check_passive_epoch(const Member* member) const;
  void acquire_lock(Member& member, bool is_exclusive);
  bool spin_for_lock(EpochLock& lock, const LockClaim& claim) const;
  void wait_for_local_lock(Member& member, bool is_exclusive, std::optional<LockClaim> claim);
  void wait_for_remote_lock(Member& member, bool is_exclusive);
  void release_lock(Member& member);
  void release_local_lock(Member& member, bool is_exclusive);
  void handle_lock_request(Member& origin, const Command& request);
  void grant_remote_claims();

  static constexpr unsigned kDirectCallsPerPoll = 32;

  WindowService& service_;
  Engine& engine_;
  const std::atomic<bool>& has_job_failed_;
  const Ref<Communicator> communicator_;
  const ContextId context_;
  const Flavor flavor_;
  std::string name_;
  Hints hints_;
  std::optional<NodeMemory> memory_;   // of an allocated window
  ControlBlock private_control_{};     // of any other
  std::vector<Member> local_members_;  // in the order of NodeMemory::get_ranks
  Member* own_ = nullptr;
  std::unordered_map<int, Member> remote_members_;
  std::optional<WindowPart> uniform_part_;  // if all members have the same size and unit
  AttachedRegions attached_regions_;

  bool is_fence_open_ = false;
  bool has_fence_access_ = false;  // since the latest fence
  bool is_locked_all_ = false;
  bool is_lock_all_asserted_ = false;
  int lock_count_ = 0;                   // of MPI_Win_lock
  std::vector<Member*> locked_members_;  // under MPI_Win_lock_all, which locks remote members on first access
  GroupEpoch access_epoch_;
  GroupEpoch exposure_epoch_;
  std::vector<Member*> unflushed_members_;
  std::optional<Error> range_error_;  // the first that a target has reported

  // Remote members that wait for this rank's lock.
  std::deque<RemoteClaim> exclusive_claims_;
  std::vector<RemoteClaim> shared_claims_;

  // A program that reads one location again and again is waiting for another rank.
  unsigned direct_call_count_ = 0;
  unsigned repeated_read_count_ = 0;
  const void* latest_read_address_ = nullptr;
  std::uint64_t latest_activity_count_ = 0;
};

}  // namespace libra::window
