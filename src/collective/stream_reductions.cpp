#include "collective/stream_reductions.h"

#include "collective/segment_reducer.h"

namespace libra {
namespace {

constexpr auto kLineSize = static_cast<std::int64_t>(kCacheLineSize);
// Leaving out a shorter part of a copy saves nothing.
constexpr std::int64_t kMinGapSize = 4 * kKiB;
// Members that share cores gain less from dividing the work.
constexpr std::int64_t kMinOversubscribedSliceSize = 512;
constexpr std::int64_t kMinRepeatedSliceSize = 1 * kKiB;
// A few slices of the rotation must fit the second-level cache.
constexpr std::int64_t kMaxRotatedSliceSize = 32 * kKiB;
// A second round costs about as much as reading this many bytes.
constexpr std::int64_t kRoundCostBytes = 4 * kKiB;
// Above it, the cache-line transfers of all members reading all records outweigh a second round.
constexpr std::int64_t kMaxReplicatingMemberCount = NodeStream::kMaxCopyingMemberCount;

// Leaves out the cache lines within `private_range`, which only this member needs.
bool try_publish_segment(StreamCall& call, const TypedBuffer& input, ByteRange segment, ByteRange private_range) {
  if (private_range.size == segment.size) return true;
  const auto fill = [&](std::byte* payload) {
    const auto write = [&](std::int64_t begin, std::int64_t end) {
      call.get_stream().write(input, segment.offset + begin, MutableByteView(payload + begin, end - begin));
    };
    if (private_range.size < kMinGapSize) return write(0, segment.size);
    const std::int64_t gap_begin = private_range.offset - segment.offset;
    write(0, gap_begin);
    write((gap_begin + private_range.size) / kLineSize * kLineSize, segment.size);
  };
  return call.try_publish(segment.size, 0, fill);
}

std::int64_t select_min_slice_size(const NodeStream& stream) {
  return stream.is_oversubscribed() ? kMinOversubscribedSliceSize : kLineSize;
}

bool should_reduce_parts_directly(const StreamCall& call, const Reducer& reducer, const ResultShare& share) {
  if (share.is_replicated && !reducer.is_replicable()) return false;
  if (call.get_size() == 2) return true;
  const std::int64_t byte_count = reducer.get_byte_count();
  const bool has_short_parts = share.max_part_size < std::min(byte_count, select_min_slice_size(call.get_stream()));
  if ((share.is_replicated || has_short_parts) && call.get_size() > kMaxReplicatingMemberCount) return false;
  return byte_count <= call.get_stream().get_max_payload_size() &&
         share.max_part_size * (call.get_size() - 1) <= byte_count + kRoundCostBytes;
}

[[gnu::noinline]] bool advance_direct_reduction(StreamCall& call, Reducer& reducer, const TypedBuffer& input,
                                                const TypedBuffer& output, const ResultShare& share) {
  const NodeStream& stream = call.get_stream();
  const std::int64_t byte_count = reducer.get_byte_count();
  const std::int64_t segment_size = reducer.round_to_elements(
      call.get_size() == 2 ? select_pipeline_segment_size(stream, byte_count) : stream.get_max_payload_size());
  for (;; call.start_next_round()) {
    const ByteRange segment = locate_segment(byte_count, segment_size, call.get_round());
    const ByteRange range = intersect_ranges(segment, share.part);
    if (!try_publish_segment(call, input, segment, share.is_replicated ? ByteRange() : range)) return false;
    if (range.size > 0) {
      if (!call.has_records(call.list_ranks())) return false;
      SegmentReducer(call, reducer, input, 0).reduce(segment, range, output, range.offset - share.part.offset);
    }
    if (segment.offset + segment.size == byte_count) return true;
  }
}

// The slices of a segment. Their owners are evenly spaced, because consecutive ranks may share a core.
class Slices {
 public:
  Slices(const Reducer& reducer, ByteRange segment, const NodeStream& stream) : segment_(segment) {
    const int member_count = stream.get_member_count();
    const std::int64_t unit = reducer.count_round_elements(select_min_slice_size(stream)) * reducer.get_element_size();
    size_ = round_up((segment.size - 1) / member_count + 1, unit);
    rank_stride_ = static_cast<int>(std::bit_floor<unsigned>(member_count / ((segment.size - 1) / size_ + 1)));
  }

  std::int64_t get_max_size() const { return size_; }

  // Empty if `rank` has none.
  ByteRange locate_own(int rank) const {
    if (!may_own(rank)) return {};
    const ByteRange slice = locate_segment(segment_.size, size_, rank / rank_stride_);
    return {segment_.offset + slice.offset, slice.size};
  }

  // The owners of the slices that overlap `range`, which lies in the segment and is not empty.
  auto list_owners(ByteRange range) const {
    const auto find_owner = [&](std::int64_t offset) {
      return static_cast<int>((offset - segment_.offset) / size_) * rank_stride_;
    };
    return RankSelection({find_owner(range.offset), find_owner(range.offset + range.size - 1) + 1},
                         [this](int rank) { return may_own(rank); });
  }

 private:
  bool may_own(int rank) const { return (rank & (rank_stride_ - 1)) == 0; }

  ByteRange segment_;
  std::int64_t size_;
  int rank_stride_;  // a power of two
};

// The two ways to reduce this member's slice return its result, or null if the algorithm must wait. `step` counts the
// segment's rounds; they continue to the one that follows their last.
const std::byte* reduce_slice_at_once(StreamCall& call, Reducer& reducer, const TypedBuffer& input, ByteRange segment,
                                      ByteRange own_slice, int step) {
  if (step > 0) return call.get_stream().get_scratch(0);
  if (!try_publish_segment(call, input, segment, own_slice)) return nullptr;
  if (own_slice.size > 0) {
    if (!call.has_records(call.list_ranks())) return nullptr;
    SegmentReducer segment_reducer(call, reducer, input, own_slice.size);
    segment_reducer.reduce(segment, own_slice, wrap_bytes(segment_reducer.get_reserved_scratch(), own_slice.size), 0);
  }
  call.start_next_round();
  return call.get_stream().get_scratch(0);
}

// In each round of a relay, a member passes one slice to its owner and receives one for its own.
const std::byte* reduce_slice_by_rotation(StreamCall& call, Reducer& reducer, const TypedBuffer& input,
                                          const Slices& slices, int step) {
  const ArrivalProgram& program = get_cached_plan(call.get_collective().get_communicator()).get_arrival_program();
  const ByteRange own_slice = slices.locate_own(call.get_rank());
  const std::int64_t stride = round_up(own_slice.size, kLineSize);
  std::byte* const slots = call.get_stream().get_scratch(program.slot_count * stride);
  const std::int64_t end_round = call.get_round() - step + call.get_size() - 1;
  for (int distance = step + 1; distance < call.get_size(); ++distance, call.start_next_round()) {
    const int source = (call.get_rank() - distance + call.get_size()) % call.get_size();
    const ByteRange sent_slice = slices.locate_own((call.get_rank() + distance) % call.get_size());
    if (!call.try_relay(input, sent_slice, slices.get_max_size(), end_round) || !call.has_record(source))
      return nullptr;
    const std::byte* arrival = call.take_relayed_payload(source);
    // The program starts by copying this member's value to the first slot.
    if (distance == 1) input.pack(own_slice.offset, MutableByteView(slots, own_slice.size));
    for (const auto& [left_slot, right_slot, is_copy] : program.steps[distance]) {
      const std::byte* left = left_slot == ArrivalProgram::kArrival ? arrival : slots + left_slot * stride;
      if (is_copy) {
        copy_bytes(left, slots + right_slot * stride, own_slice.size);
      } else {
        reducer.combine(left, slots + right_slot * stride, own_slice.size);
      }
    }
  }
  return slots + program.result_slot * stride;
}

// Returns 0 if the rotation is unsuitable. The segments are about equal, because each takes a round per member.
std::int64_t select_rotation_segment_size(const StreamCall& call, const Reducer& reducer) {
  if (call.get_stream().is_oversubscribed() || reducer.get_byte_count() < call.get_size() * kMinRelayedSize ||
      reducer.get_element_size() > kMinRelayedSize)
    return 0;
  const std::int64_t segment_count = (reducer.get_byte_count() - 1) / (call.get_size() * kMaxRotatedSliceSize) + 1;
  return ((reducer.get_count() - 1) / segment_count + 1) * reducer.get_element_size();
}

[[gnu::noinline]] bool advance_sliced_reduction(StreamCall& call, Reducer& reducer, const TypedBuffer& input,
                                                const TypedBuffer& output, const ResultShare& share) {
  const std::int64_t byte_count = reducer.get_byte_count();
  const std::int64_t rotation_size = select_rotation_segment_size(call, reducer);
  const std::int64_t segment_size =
      rotation_size > 0 ? rotation_size : reducer.round_to_elements(call.get_stream().get_max_payload_size());
  const int rounds_per_segment = rotation_size > 0 ? call.get_size() : 2;
  for (;; call.start_next_round()) {
    const ByteRange segment = locate_segment(byte_count, segment_size, call.get_round() / rounds_per_segment);
    const int step = static_cast<int>(call.get_round() % rounds_per_segment);
    const Slices slices(reducer, segment, call.get_stream());
    const ByteRange own_slice = slices.locate_own(call.get_rank());
    const std::byte* own_result = rotation_size > 0
                                      ? reduce_slice_by_rotation(call, reducer, input, slices, step)
                                      : reduce_slice_at_once(call, reducer, input, segment, own_slice, step);
    if (own_result == nullptr) return false;
    if (own_slice.size > 0 && !call.try_publish(wrap_bytes(own_result, own_slice.size), {0, own_slice.size}))
      return false;
    if (const ByteRange range = intersect_ranges(segment, share.part); range.size > 0) {
      const auto read_result = [&](int rank) {
        const ByteRange slice = slices.locate_own(rank);
        const ByteRange piece = intersect_ranges(slice, range);
        const std::byte* result = rank == call.get_rank() ? own_result : call.get_payload(rank);
        if (piece.size > 0)
          output.unpack(piece.offset - share.part.offset, ByteView(result + (piece.offset - slice.offset), piece.size));
      };
      if (!call.try_read_records(slices.list_owners(range), read_result)) return false;
      read_result(call.get_rank());
    }
    if (segment.offset + segment.size == byte_count) return true;
  }
}

// Returns the result, with one call of the kernel per level of the tree.
const std::byte* reduce_inline_payloads(const StreamCall& call, ReductionKernel kernel, std::int64_t byte_count) {
  std::byte* const values = call.get_stream().get_scratch(call.get_size() * NodeStream::kMaxInlineBytes);
  std::byte* value = values;
  // A copy of constant size needs no call, and the next one overwrites its excess.
  for (const int rank : get_cached_plan(call.get_collective().get_communicator()).get_leaves_for_halving()) {
    std::memcpy(value, call.get_inline_payload(rank), NodeStream::kMaxInlineBytes);
    value += byte_count;
  }
  value = values;
  for (int count = call.get_size(); count > 1; count -= count / 2) {
    const std::int64_t half_size = count / 2 * byte_count;
    kernel(value, value + half_size, half_size);
    value += half_size;
  }
  return value;
}

// The same rounds as for longer vectors, in a fraction of the instructions.
bool advance_inline_reduction(StreamCall& call, ReductionKernel kernel, const TypedBuffer& input,
                              const TypedBuffer& output, const ResultShare& share) {
  const std::int64_t byte_count = input.get_byte_count();
  const bool has_leader = share.is_replicated && call.get_size() > kMaxReplicatingMemberCount;
  if (call.get_round() == 0) {
    const auto write_input = [&](std::byte* payload) { input.pack(0, MutableByteView(payload, byte_count)); };
    const bool uses_copies = share.is_replicated && !has_leader;
    if (!call.has_published()) {
      if (!call.try_publish(byte_count, 0, write_input)) return false;
      if (uses_copies) call.copy_record_to_readers();
    }
    if (has_leader ? call.get_rank() == 0 : share.is_replicated || share.part.size > 0) {
      if (!call.has_records(call.list_ranks(), uses_copies)) return false;
      const std::byte* result = byte_count > 0 ? reduce_inline_payloads(call, kernel, byte_count) : nullptr;
      output.unpack(0, ByteView(result + share.part.offset, share.part.size));
    }
    if (!has_leader) return true;
    call.start_next_round();
  }
  if (call.get_rank() == 0) return call.try_publish(output, {0, byte_count});
  if (!call.has_record(0)) return false;
  output.unpack(0, ByteView(call.get_inline_payload(0), byte_count));
  return true;
}

}  // namespace

// Among many members a segment has only short slices, and the levels of the message algorithm keep them longer.
Method select_reduction_method(const Reduction& reduction, const Communicator& communicator) {
  const std::int64_t segment_size = NodeStream::compute_max_payload_size(communicator.get_size());
  if (reduction.get_byte_count() <= segment_size) return Method::kStream;
  const bool are_slices_long = segment_size >= communicator.get_size() * kMinRepeatedSliceSize;
  return are_slices_long && reduction.type->get_size() <= segment_size ? Method::kStream : Method::kMessages;
}

bool advance_reduction(StreamCall& call, const Reduction& reduction, const void* input, const TypedBuffer& output,
                       const ResultShare& share) {
  const TypedBuffer input_vector = reduction.describe_vector(input);
  const std::int64_t byte_count = reduction.get_byte_count();
  if (byte_count == 0 || (byte_count <= NodeStream::kMaxInlineBytes && reduction.kernel != nullptr))
    return advance_inline_reduction(call, reduction.kernel, input_vector, output, share);
  Reducer reducer(reduction);
  if (should_reduce_parts_directly(call, reducer, share))
    return advance_direct_reduction(call, reducer, input_vector, output, share);
  return advance_sliced_reduction(call, reducer, input_vector, output, share);
}

}  // namespace libra
