#include "collective/node_stream.h"

#include <algorithm>

#include "base/prefetch.h"
#include "p2p/engine.h"
#include "transport/agent_connection.h"

namespace libra {
namespace {

constexpr std::size_t kMaxRingSize = 512 * kKiB;
constexpr std::size_t kMaxTotalRingBytes = 128 * kMiB;
// Keeps the payloads of different members in different cache sets.
constexpr std::size_t kRingPadding = 5 * kCacheLineSize;
// Payloads cycle through a part of the ring that holds this many, and at least one block. Every further page would cost
// each reader a fault.
constexpr int kPayloadsPerCycle = 4;
constexpr std::int64_t kPopulatedBlockSize = 64 * kKiB;
// A poll reads this many lines at once, so that the cache misses overlap.
constexpr int kMaxPolledCount = 32;
// A prime above every member count, so that its multiples reach all members.
constexpr int kWakeStride = 2221;
static_assert(kWakeStride > NodeStream::kMaxMemberCount);
// Reading a member's position slows its next store, so most polls do not look for a departure.
constexpr unsigned kPollsPerDepartureCheck = 1024;

std::int64_t compute_ring_size(int member_count) {
  return static_cast<std::int64_t>(std::min(kMaxRingSize, std::bit_floor(kMaxTotalRingBytes / member_count)));
}

}  // namespace

std::size_t NodeStream::compute_memory_size(int member_count) {
  return count_copies(member_count) * sizeof(Record) +
         member_count * (kRecordCount * sizeof(Record) + sizeof(Member) + compute_ring_size(member_count) +
                         kRingPadding + sizeof(std::atomic<int>));
}

std::int64_t NodeStream::compute_max_payload_size(int member_count) { return compute_ring_size(member_count) / 2; }

NodeStream::NodeStream(const Communicator& communicator, std::byte* memory)
    : segment_(communicator.get_engine().get_agent_connection().get_segment()),
      activity_count_(communicator.get_engine().get_agent_connection().get_status().activity_count),
      member_count_(communicator.get_size()),
      own_member_(communicator.get_rank()),
      is_oversubscribed_(segment_.get_host_policy().protocol.is_oversubscribed),
      ring_size_(compute_ring_size(member_count_)),
      ring_stride_(ring_size_ + static_cast<std::int64_t>(kRingPadding)),
      chunk_shift_(std::countr_zero(static_cast<std::uint64_t>(ring_size_ / kChunkCount))),
      copies_(reinterpret_cast<Record*>(memory)),
      records_(copies_ + count_copies(member_count_)),
      members_(reinterpret_cast<Member*>(records_ + std::ptrdiff_t{kRecordCount} * member_count_)),
      rings_(reinterpret_cast<std::byte*>(members_ + member_count_)),
      awaited_members_(reinterpret_cast<std::atomic<int>*>(rings_ + member_count_ * ring_stride_)),
      endpoints_(communicator.get_group().list_world_ranks()),
      found_members_(member_count_),
      missing_members_(member_count_) {
  for (int& endpoint : endpoints_) endpoint -= segment_.get_first_rank();
}

// With more ranks than cores, non-temporal stores gain nothing over memcpy (journal/shared-memory-collectives.md).
void NodeStream::write(const TypedBuffer& buffer, std::int64_t byte_offset, MutableByteView destination) {
  if (is_oversubscribed_ && buffer.get_contiguous_data() != nullptr) return buffer.pack(byte_offset, destination);
  writer_.write(buffer, byte_offset, destination);
}

void NodeStream::copy_record_to_readers(std::uint64_t position) {
  const Record& record = get_record(position, own_member_);
  for (int reader = 0; reader < member_count_; ++reader) prefetch_for_write(get_copies(position, reader) + own_member_);
  for (int reader = 0; reader < member_count_; ++reader) {
    Record& copy = get_copies(position, reader)[own_member_];
    copy.call_id = record.call_id;
    copy.horizon = record.horizon;
    std::memcpy(copy.data, record.data, kMaxInlineBytes);
    announce(copy.position, position);
  }
}

bool NodeStream::try_free_records(std::size_t index) {
  return try_raise_horizon(record_horizons_[index], record_horizons_[(index + kRecordCount / 2) % kRecordCount]);
}

std::byte* NodeStream::try_reserve_chunks(std::uint64_t position, std::int64_t byte_count) {
  const int count = static_cast<int>((byte_count - 1) >> chunk_shift_) + 1;
  LIBRA_ASSERT(count <= kChunkCount);
  const bool is_new_call = std::exchange(payload_sequence_, position >> kRoundBitCount) != position >> kRoundBitCount;
  if (is_new_call) cycle_length_ = static_cast<int>(kPopulatedBlockSize >> chunk_shift_);
  cycle_length_ = std::min(kChunkCount, std::max(cycle_length_, kPayloadsPerCycle * count));
  const int first = next_chunk_ + count <= cycle_length_ ? next_chunk_ : 0;
  const std::span horizons = std::span(chunk_horizons_).subspan(first, count);
  if (const std::uint64_t required_horizon = std::ranges::max(horizons); required_horizon > horizon_) {
    const bool has_many_payloads = 8 * count <= cycle_length_;
    const std::uint64_t preferred_horizon =
        has_many_payloads ? chunk_horizons_[(first + cycle_length_ / 2) % cycle_length_] : 0;
    if (!try_raise_horizon(required_horizon, preferred_horizon)) return nullptr;
  }
  std::ranges::fill(horizons, position + 1);
  reserved_chunk_ = first;
  next_chunk_ = first + count;
  if (next_chunk_ << chunk_shift_ > populated_size_) populate_ring(next_chunk_ << chunk_shift_);
  return get_chunk(own_member_, first);
}

// Members that fault on the same page at once take turns on its lock, so each starts at another page.
void NodeStream::map_records() const {
  for (int index = 0; index < member_count_; ++index) {
    records_[std::ptrdiff_t{(own_member_ + index) % member_count_} * kRecordCount].position.load();
  }
}

// Linux maps the existing pages around a read fault, so a reader has one fault per block instead of one per page.
void NodeStream::populate_ring(std::int64_t byte_count) {
  const std::int64_t size = std::min(ring_size_, round_up(byte_count, kPopulatedBlockSize));
  std::memset(get_chunk(own_member_, 0) + populated_size_, 0, size - populated_size_);
  populated_size_ = size;
}

// A writer that has to wait at all waits for `preferred_horizon`, or it would read all positions for every record.
bool NodeStream::try_raise_horizon(std::uint64_t required_horizon, std::uint64_t preferred_horizon) {
  awaited_position_ = std::max(required_horizon, std::min(preferred_horizon, members_[own_member_].position.load()));
  awaits_records_ = false;
  missing_count_ = 0;
  std::uint64_t horizon = UINT64_MAX;
  for (int member = 0; member < member_count_; ++member) {
    const std::uint64_t position = members_[member].position.load(std::memory_order_acquire);
    horizon = std::min(horizon, position);
    if (position < awaited_position_) missing_members_[missing_count_++] = member;
  }
  horizon_ = std::max(horizon_, horizon);
  if (horizon_ >= required_horizon) missing_count_ = 0;
  return missing_count_ == 0;
}

bool NodeStream::has_acted(int member) const {
  if (awaits_records_) return awaited_records_[member].position.load() == awaited_position_;
  return members_[member].position.load() >= awaited_position_;
}

// Whether the member has passed the awaited position without a record, so that its call is a different one.
bool NodeStream::has_departed(int member) const {
  return awaits_records_ && members_[member].position.load() > awaited_position_ && !has_acted(member);
}

bool NodeStream::is_ready() {
  ++poll_count_;
  has_progressed_ = false;
  if (waking_member_ != kNoMember) continue_wakeups(std::exchange(waking_member_, kNoMember));
  const auto has_record = [this](int member) { return has_acted(member); };
  if (awaits_records_ && awaits_any_ &&
      std::ranges::any_of(std::span(missing_members_).first(missing_count_), has_record))
    return true;
  // The list is checked from its end, so this finds the arrival of a member further ahead in it.
  if (is_oversubscribed_ && missing_count_ > 1) {
    int& member = missing_members_[poll_count_ % missing_count_];
    if (has_acted(member)) std::swap(member, missing_members_[missing_count_ - 1]);
  }
  while (missing_count_ > 0) {
    const int member = missing_members_[missing_count_ - 1];
    if (has_acted(member)) {
      --missing_count_;
      has_progressed_ = true;
      continue;
    }
    if (awaits_records_ && !is_oversubscribed_) {
      const Record* records = awaited_records_;
      for (int index = std::max(0, missing_count_ - kMaxPolledCount); index < missing_count_ - 1; ++index) {
        __builtin_prefetch(records + missing_members_[index]);
      }
    }
    if (segment_.get_doorbell(endpoints_[own_member_]).is_sleeping.load(std::memory_order_relaxed) != 0) {
      waking_member_ = member;
      awaited_members_[own_member_].store(member, std::memory_order_relaxed);
      members_[member].has_sleepers.store(true);
      if (has_acted(member)) continue;
    } else if (poll_count_ % kPollsPerDepartureCheck != 0) {
      return false;
    }
    if (!has_departed(member)) return false;
    departed_member_ = member;
    missing_count_ = 0;
  }
  return true;
}

void NodeStream::collect_missing_ranks(std::vector<int>& world_ranks) const {
  for (const int member : std::span(missing_members_).first(missing_count_)) {
    if (!has_departed(member) && !has_acted(member))
      world_ranks.push_back(segment_.get_first_rank() + endpoints_[member]);
  }
}

void NodeStream::start_wakeups() {
  members_[own_member_].has_sleepers.exchange(false);
  members_[own_member_].unwoken_count.store(member_count_);
  continue_wakeups(own_member_);
}

// The woken members take part. If one member woke a thousand, the first would be asleep again before the last is awake.
void NodeStream::continue_wakeups(int awaited_member) const {
  std::atomic<int>& unwoken_count = members_[awaited_member].unwoken_count;
  for (int count = unwoken_count.load(); count > 0;) {
    if (!unwoken_count.compare_exchange_weak(count, count - 1)) continue;
    --count;
    // Consecutive members may share a core.
    const int member = count * std::int64_t{kWakeStride} % member_count_;
    if (awaited_members_[member].load() == awaited_member) segment_.wake_endpoint(endpoints_[member]);
  }
}

}  // namespace libra
