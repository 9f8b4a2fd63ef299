// One execution of a collective in a NodeStream. An algorithm is a function that continues from the call's round until
// it must wait, and returns whether it has finished; it is called again once the condition is met. It needs no
// coroutine frame, so a blocking call that waits only briefly allocates nothing.
#pragma once

#include "collective/collective.h"
#include "collective/condition.h"
#include "collective/node_stream.h"
#include "collective/rank_selection.h"

namespace libra {

// For shorter payloads, the latency of a relay's rounds outweighs the cache-line transfers that it saves.
inline constexpr std::int64_t kMinRelayedSize = 2 * kKiB;

class StreamCall final : public Condition {
 public:
  StreamCall(NodeStream& stream, const Collective& collective, std::uint64_t sequence, std::uint64_t id)
      : stream_(stream),
        collective_(collective),
        id_(id),
        ticket_(stream.take_ticket()),
        position_(sequence << NodeStream::kRoundBitCount) {}

  // Runs the collective's algorithm if the earlier calls have finished, and returns whether it has finished too.
  bool advance();

  bool is_met() const override { return stream_.is_current(ticket_) && stream_.is_ready(); }
  bool has_progressed() const override { return stream_.has_progressed(); }
  // A queued call waits for the same ranks as the current one.
  void collect_missing_ranks(std::vector<int>& world_ranks) const override {
    stream_.collect_missing_ranks(world_ranks);
  }
  // A missing member may be in any call of the stream.
  std::optional<int> get_tag() const override { return kStreamTag; }

  bool is_queued() const { return !stream_.is_current(ticket_); }
  NodeStream& get_stream() const { return stream_; }
  const Collective& get_collective() const { return collective_; }
  std::uint64_t get_id() const { return id_; }
  int get_rank() const { return stream_.get_own_member(); }
  int get_size() const { return stream_.get_member_count(); }
  template <typename Predicate>
  auto select_ranks(Predicate is_selected) const {
    return RankSelection({0, get_size()}, is_selected);
  }
  auto list_ranks() const {
    return select_ranks([](int /*rank*/) { return true; });
  }
  std::int64_t get_round() const { return static_cast<std::int64_t>(position_ & kRoundMask); }

  // Ends a round that is not the last. Its records may then be overwritten.
  void start_next_round() {
    if (get_round() == kRoundMask) throw_round_overflow();
    has_published_ = false;
    stream_.advance_to(++position_);
  }

  // Publishes this round's record, whose payload `fill(std::byte*)` writes, unless it has done so. Returns false if the
  // algorithm must wait.
  template <typename Fill>
  bool try_publish(std::int64_t byte_count, std::int64_t total_byte_count, Fill fill) {
    if (has_published_) return true;
    std::byte* payload = stream_.try_reserve(position_, byte_count);
    if (payload == nullptr) return false;
    fill(payload);
    stream_.publish(position_, id_, total_byte_count);
    has_published_ = true;
    return true;
  }
  bool try_publish(const TypedBuffer& buffer, ByteRange range) {
    return try_publish(range.size, buffer.get_byte_count(), [&](std::byte* payload) {
      stream_.write(buffer, range.offset, MutableByteView(payload, range.size));
    });
  }

  // A relay is a sequence of rounds in which a member publishes for one reader and reads from one writer. The reader
  // takes over the payload's buffer and writes its next payload there: the read has moved the cache lines to its core,
  // so the write needs no second transfer (journal/shared-memory-collectives.md).
  //
  // Publishes `range` of `buffer` like try_publish, in a relay that ends before `end_round`. All members must pass the
  // same `end_round` and `max_byte_count`, and must call take_relayed_payload before their next try_relay round.
  bool try_relay(const TypedBuffer& buffer, ByteRange range, std::int64_t max_byte_count, std::int64_t end_round);
  // Only after has_record(rank). The payload is valid until the end of the round.
  const std::byte* take_relayed_payload(int rank);

  void copy_record_to_readers() { stream_.copy_record_to_readers(position_); }
  bool has_published() const { return has_published_; }

  // Returns false if the algorithm must wait for this round's records of `ranks`, of which it ignores its own.
  template <typename Ranks>
  bool has_records(Ranks&& ranks, bool reads_copies = false) {
    return stream_.has_records(position_, id_, ranks, reads_copies, [this](int rank) { throw_different_call(rank); });
  }
  // The same, but calls read(rank) once for each record, early ones first. In a round, only try_publish may precede it.
  template <typename Ranks, typename Read>
  bool try_read_records(Ranks&& ranks, Read read, std::int64_t first_read_offset = 0) {
    const bool is_resumed = std::exchange(read_position_, position_) == position_;
    bool has_all = is_resumed ? has_records(stream_.get_awaited_members()) : has_records(ranks);
    for (; !stream_.get_found_members().empty(); has_all = has_records(stream_.get_awaited_members())) {
      for (const int rank : stream_.get_found_members()) __builtin_prefetch(get_payload(rank) + first_read_offset);
      for (const int rank : stream_.get_found_members()) read(rank);
      if (has_all) break;
    }
    stream_.await_any_record();
    return has_all;
  }
  bool has_started_reading() const { return read_position_ != 0; }
  bool has_record(int rank) { return has_records(std::array{rank}); }
  const std::byte* get_payload(int rank) const { return stream_.get_payload(position_, rank); }
  // Only after has_records.
  const std::byte* get_inline_payload(int rank) const { return stream_.get_awaited_records()[rank].data; }
  std::int64_t get_total_byte_count(int rank) const { return stream_.get_record(position_, rank).total_byte_count; }

  // Throws a mismatch unless the byte counts are equal.
  void check_byte_count(int source_rank, std::int64_t sent_byte_count, std::int64_t expected_byte_count) const {
    if (sent_byte_count != expected_byte_count)
      throw collective_.create_byte_count_error(source_rank, sent_byte_count, expected_byte_count);
  }

 private:
  static constexpr std::uint64_t kRoundMask = NodeStream::kRoundMask;

  void finish() {
    has_finished_ = true;
    stream_.finish_call((position_ | kRoundMask) + 1);
  }
  [[noreturn]] void throw_different_call(int rank) const;
  [[noreturn]] void throw_round_overflow() const;

  NodeStream& stream_;
  const Collective& collective_;
  std::uint64_t id_;
  std::uint64_t ticket_;
  std::uint64_t position_;
  bool has_published_ = false;
  std::uint64_t read_position_ = 0;
  bool has_finished_ = false;
  std::int64_t relay_end_round_ = 0;
  std::ptrdiff_t relay_offset_ = 0;  // in the rings, of the buffer that this member holds
};

// Divides `byte_count` bytes into segments of `segment_size`, and returns one. Those past the end are empty.
inline ByteRange locate_segment(std::int64_t byte_count, std::int64_t segment_size, std::int64_t index) {
  const std::int64_t offset = std::min(index * segment_size, byte_count);
  return {offset, std::min(segment_size, byte_count - offset)};
}

// The segment size for a block that is read while the next segment is written.
std::int64_t select_pipeline_segment_size(const NodeStream& stream, std::int64_t byte_count);

}  // namespace libra
