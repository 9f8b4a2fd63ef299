// The shared memory through which the members of a communicator on a single node pass the data of their calls. A call
// has numbered rounds. In each, a member may publish one record and then read those of others, so data for many readers
// is written once and no member waits for one whose data it does not need. A member is a rank of the communicator.
//
// A position is a call's sequence number and a round. Each member publishes its own, and has finished all before it.
// Invariant: a record and its payload are overwritten only after all members have passed their position. A relay buffer
// is not a payload: it belongs to one member at a time (StreamCall::try_relay). A member that finds a mismatch skips to
// the next call, so later calls still match.
// Cost: one cache line per record and reader, and its payload. A writer reads the others' positions only when the
// horizon, a lower bound of them that records pass on, is too old for the space that it needs.
#pragma once

#include <array>
#include <atomic>
#include <bit>

#include "communicator/communicator.h"
#include "p2p/fragment_writer.h"
#include "transport/node_segment.h"

namespace libra {

class NodeStream final {
 public:
  static constexpr int kMaxMemberCount = 2048;
  static constexpr int kRoundBitCount = 24;
  static constexpr std::uint64_t kRoundMask = (std::uint64_t{1} << kRoundBitCount) - 1;
  // Later calls use messages.
  static constexpr std::uint64_t kSequenceLimit = (std::uint64_t{1} << (64 - kRoundBitCount)) - 1;
  static constexpr int kMaxCopyingMemberCount = 8;
  static constexpr std::int64_t kMaxInlineBytes = 32;

  struct alignas(kCacheLineSize) Record {
    std::atomic<std::uint64_t> position;
    std::uint64_t call_id;
    std::uint64_t horizon;
    std::int64_t total_byte_count : 52;  // of the writer's block, which may take several rounds
    std::int64_t chunk : 12;             // where the payload starts, or kInline
    std::byte data[kMaxInlineBytes];
  };

  static std::size_t compute_memory_size(int member_count);
  static std::int64_t compute_max_payload_size(int member_count);

  // `memory` is zeroed and shared by all members.
  NodeStream(const Communicator& communicator, std::byte* memory);

  int get_member_count() const { return member_count_; }
  int get_own_member() const { return own_member_; }
  bool is_oversubscribed() const { return is_oversubscribed_; }
  std::int64_t get_max_payload_size() const { return ring_size_ / 2; }

  // The calls of a member run one at a time, in the order of their tickets.
  std::uint64_t take_ticket() {
    if (ticket_count_ == 0) map_records();
    return ticket_count_++;
  }
  bool is_current(std::uint64_t ticket) const { return ticket == finished_call_count_; }
  void finish_call(std::uint64_t next_position) {
    ++finished_call_count_;
    missing_count_ = 0;
    departed_member_ = kNoMember;
    advance_to(next_position);
  }

  void advance_to(std::uint64_t position) { announce(members_[own_member_].position, position); }

  // Returns the space for a payload, or null if the caller must wait until is_ready and try again.
  std::byte* try_reserve(std::uint64_t position, std::int64_t byte_count) {
    const std::size_t index = get_record_index(position);
    if (record_horizons_[index] > horizon_ && !try_free_records(index)) return nullptr;
    if (byte_count > kMaxInlineBytes) return try_reserve_chunks(position, byte_count);
    reserved_chunk_ = kInline;
    return get_record(position, own_member_).data;
  }
  // The same for a buffer in this member's ring that any member may write up to `last_position`. Until it has passed
  // that position, this member must publish only inline payloads.
  std::byte* try_reserve_relay_buffer(std::uint64_t last_position, std::int64_t byte_count) {
    return try_reserve_chunks(last_position, byte_count);
  }
  // The members map the rings at different addresses, so they exchange offsets from this one.
  std::byte* get_rings() const { return rings_; }
  // `destination` is aligned to a cache line unless it is shorter than one.
  void write(const TypedBuffer& buffer, std::int64_t byte_offset, MutableByteView destination);
  void publish(std::uint64_t position, std::uint64_t call_id, std::int64_t total_byte_count) {
    record_horizons_[get_record_index(position)] = position + 1;
    Record& record = get_record(position, own_member_);
    record.call_id = call_id;
    record.horizon = horizon_;
    record.total_byte_count = total_byte_count;
    record.chunk = reserved_chunk_;
    announce(record.position, position);
  }

  // Gives each member a cache line of its own with the inline record that this one has just published, because the
  // readers of one line are served in turn. For at most kMaxCopyingMemberCount members.
  void copy_record_to_readers(std::uint64_t position);

  // Divides the other ones of `members` into those that have published a record at `position` and those that have not,
  // and returns whether all have. If not, the caller must wait until is_ready and try again. Calls reject(member),
  // which must throw, for a member in a different call.
  template <typename Members, typename Reject>
  bool has_records(std::uint64_t position, std::uint64_t call_id, Members&& members, bool reads_copies, Reject reject) {
    if (departed_member_ != kNoMember) reject(departed_member_);
    const Record* records = awaited_records_ =
        reads_copies ? get_copies(position, own_member_) : &get_record(position, 0);
    int* found_end = found_members_.data();
    int* missing_end = missing_members_.data();
    std::uint64_t horizon = horizon_;
    for (const int member : members) {
      if (member == own_member_) continue;
      const Record& record = records[member];
      if (record.position.load(std::memory_order_acquire) != position) {
        *missing_end++ = member;
        continue;
      }
      if (record.call_id != call_id) reject(member);
      horizon = std::max(horizon, record.horizon);
      *found_end++ = member;
    }
    found_count_ = static_cast<int>(found_end - found_members_.data());
    awaited_count_ = missing_count_ = static_cast<int>(missing_end - missing_members_.data());
    horizon_ = found_count_ == member_count_ - 1 ? std::max(horizon, position) : horizon;
    awaited_position_ = position;
    awaits_records_ = true;
    awaits_any_ = false;
    return missing_count_ == 0;
  }
  // Lets the wait that has_records has just started end with the first arrival, where checking for that is cheap.
  void await_any_record() { awaits_any_ = !is_oversubscribed_; }
  // As of the last has_records: the records by member, and the two parts.
  const Record* get_awaited_records() const { return awaited_records_; }
  std::span<const int> get_found_members() const { return std::span(found_members_).first(found_count_); }
  std::span<const int> get_awaited_members() const { return std::span(missing_members_).first(awaited_count_); }

  Record& get_record(std::uint64_t position, int member) const {
    return records_[get_record_index(position) * member_count_ + member];
  }
  const std::byte* get_payload(std::uint64_t position, int member) const {
    const Record& record = get_record(position, member);
    return record.chunk == kInline ? record.data : get_chunk(member, record.chunk);
  }

  // Whether the attempt that last failed can succeed. If this rank is about to sleep, it arranges its wake-up.
  bool is_ready();
  // Whether the last is_ready found that a missing member has acted.
  bool has_progressed() const { return has_progressed_; }
  void collect_missing_ranks(std::vector<int>& world_ranks) const;

  // Private memory, aligned to a cache line. It keeps its contents until a call asks for more.
  std::byte* get_scratch(std::int64_t byte_count) {
    const std::size_t line_count = byte_count / kCacheLineSize + 1;
    if (scratch_.size() < line_count) scratch_.resize(line_count);
    return scratch_.data()->bytes;
  }

 private:
  static constexpr int kRecordCount = 64;
  static constexpr int kChunkCount = 512;
  static constexpr int kInline = -1;
  static constexpr int kNoMember = -1;

  struct Member {
    alignas(kCacheLineSize) std::atomic<std::uint64_t> position;
    alignas(kCacheLineSize) std::atomic<bool> has_sleepers;
    std::atomic<int> unwoken_count;  // The members below it may still need the wake-up for its last announcement.
  };

  struct alignas(kCacheLineSize) CacheLine {
    std::byte bytes[kCacheLineSize];
  };

  static std::size_t count_copies(int member_count) {
    return member_count <= kMaxCopyingMemberCount ? kRecordCount * member_count * member_count : 0;
  }
  // The odd factor keeps the rounds of a call away from the records of the calls next to it.
  static std::size_t get_record_index(std::uint64_t position) {
    return ((position >> kRoundBitCount) + 27 * position) % kRecordCount;
  }
  Record* get_copies(std::uint64_t position, int reader) const {
    return copies_ + (get_record_index(position) * member_count_ + reader) * member_count_;
  }
  std::byte* get_chunk(int member, std::int64_t chunk) const {
    return rings_ + member * ring_stride_ + (chunk << chunk_shift_);
  }

  // The deadlock detector must see that this rank has acted, although it sends no packet. As for packets, a wake-up is
  // reliable only on an oversubscribed host; elsewhere the first sleep is short.
  void announce(std::atomic<std::uint64_t>& word, std::uint64_t position) {
    activity_count_.store(activity_count_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
    if (is_oversubscribed_) {
      word.store(position);
    } else {
      word.store(position, std::memory_order_release);
    }
    if (members_[own_member_].has_sleepers.load()) start_wakeups();
  }
  void start_wakeups();
  void continue_wakeups(int awaited_member) const;

  bool try_free_records(std::size_t index);
  std::byte* try_reserve_chunks(std::uint64_t position, std::int64_t byte_count);
  void map_records() const;
  void populate_ring(std::int64_t byte_count);
  bool try_raise_horizon(std::uint64_t required_horizon, std::uint64_t preferred_horizon);
  bool has_acted(int member) const;
  bool has_departed(int member) const;

  const NodeSegment& segment_;
  std::atomic<std::uint64_t>& activity_count_;
  const int member_count_;
  const int own_member_;
  const bool is_oversubscribed_;
  const std::int64_t ring_size_;
  const std::int64_t ring_stride_;
  const int chunk_shift_;
  Record* const copies_;
  Record* const records_;
  Member* const members_;
  std::byte* const rings_;
  std::atomic<int>* const awaited_members_;  // For each member, the one that must wake it.
  std::vector<int> endpoints_;

  std::uint64_t ticket_count_ = 0;
  std::uint64_t finished_call_count_ = 0;
  std::uint64_t horizon_ = 0;
  int reserved_chunk_ = kInline;
  int next_chunk_ = 0;
  std::int64_t populated_size_ = 0;  // of this member's ring
  int cycle_length_ = 0;             // in chunks; it does not shrink during the call with this sequence number
  std::uint64_t payload_sequence_ = 0;

  std::vector<int> found_members_;
  int found_count_ = 0;
  // The current wait: for records at a position, or for the members to reach it.
  std::vector<int> missing_members_;
  int awaited_count_ = 0;  // at its start
  int missing_count_ = 0;
  std::uint64_t awaited_position_ = 0;
  const Record* awaited_records_ = nullptr;
  bool awaits_records_ = false;
  bool awaits_any_ = false;
  bool has_progressed_ = false;
  int departed_member_ = kNoMember;
  int waking_member_ = kNoMember;  // the one that was asked to wake this rank
  unsigned poll_count_ = 0;

  FragmentWriter writer_;
  std::vector<CacheLine> scratch_;
  // The horizons from which this member's records and chunks are free.
  std::array<std::uint64_t, kRecordCount> record_horizons_{};
  std::array<std::uint64_t, kChunkCount> chunk_horizons_{};
};

}  // namespace libra
