#include "collective/sliced_reduction.h"

#include <algorithm>

#include "collective/tree_reduction.h"
#include "datatype/constructors.h"

namespace libra {
namespace {

// Slicing doubles the number of hops, which cost more between nodes and on a host without spare cores.
constexpr std::int64_t kMinSlicedBytes = 8 * kKiB;
constexpr std::int64_t kMinSlicedBytesWithSlowHops = 32 * kKiB;
// A round within a node fits the cache; one between nodes outlasts the latency of its hops.
constexpr std::int64_t kSingleNodeRoundBytes = 1 * kMiB;
constexpr std::int64_t kMultipleNodeRoundBytes = 8 * kMiB;

int count_partial_results(Call& call, const Reducer& reducer) {
  return reducer.is_order_independent() ? 1 : call.get_plan().get_max_partial_result_count();
}

// The columns `range` of `results`, whose vectors start at `first_offset`.
class Columns {
 public:
  Columns(const PartialResults& results, std::int64_t first_offset, ByteRange range)
      : buffer_(wrap_bytes(results.data + (range.offset - first_offset), results.count * range.size)) {
    if (results.count == 1 || range.size == results.vector_byte_count) return;
    type_ = create_vector_type(results.count, range.size, results.vector_byte_count, *buffer_.type);
    buffer_ = {buffer_.base, 1, type_.get()};
  }

  const TypedBuffer& get_buffer() const { return buffer_; }

 private:
  Ref<Datatype> type_;
  TypedBuffer buffer_;
};

// The state of one rank in the current round, which covers consecutive elements of the vector.
class SlicedReduction {
 public:
  SlicedReduction(Call& call, Reducer& reducer)
      : call_(call),
        reducer_(reducer),
        plan_(call.get_plan().get_slice_plan()),
        allocation_count_(call.get_allocation_count()) {
    const std::int64_t round_bytes = call.get_plan().is_single_node() ? kSingleNodeRoundBytes : kMultipleNodeRoundBytes;
    max_element_count_ = reducer.count_round_elements(round_bytes / count_partial_results(call, reducer));
  }

  // Returns false after the last round. No transfer may be incomplete.
  bool start_next_round() {
    call_.release_allocations(allocation_count_);
    first_element_ += element_count_;
    element_count_ = std::min(max_element_count_, reducer_.get_count() - first_element_);
    return element_count_ > 0;
  }

  Routine reduce_slices(const std::byte* input) {
    const ByteRange round = locate_range({0, kVectorScale});
    holdings_.assign(1, {round.offset, {input + round.offset, round.size}});
    for (SliceLevel& level : plan_.levels) {
      allocate_slots(level);
      for (const SlicePiece& piece : level.pieces) transfer_piece(level, piece);
      co_await call_.wait_for_all();
      holdings_.clear();
      for (std::size_t index = 0; index < slots_.size(); ++index) {
        holdings_.push_back({locate_range(level.owned_ranges[index]).offset, slots_[index].merge(call_, reducer_)});
      }
    }
  }

  // Retraces the pieces of reduce_slices in reverse.
  Routine allgather_slices(std::byte* output) {
    for (const Holding& holding : holdings_) {
      call_.unpack(holding.results.data, wrap_bytes(output + holding.offset, holding.results.vector_byte_count));
    }
    for (std::size_t index = plan_.levels.size(); index-- > 0;) {
      for (const SlicePiece& piece : plan_.levels[index].pieces) {
        const ByteRange range = locate_range(piece.range);
        post_transfer(piece.destination_rank, piece.source_rank, wrap_bytes(output + range.offset, range.size));
      }
      co_await call_.wait_for_all();
    }
  }

  void send_parts(const ResultParts& parts, std::byte* output) {
    for (const Holding& holding : holdings_) {
      const ByteRange slice{holding.offset, holding.results.vector_byte_count};
      auto offset = std::ranges::upper_bound(parts.offsets, slice.offset) - 1;
      for (; *offset < slice.offset + slice.size; ++offset) {
        const int rank = parts.first_rank + static_cast<int>(offset - parts.offsets.begin());
        const ByteRange range = intersect_ranges(slice, {offset[0], offset[1] - offset[0]});
        const std::byte* data = holding.results.data + (range.offset - slice.offset);
        if (rank == call_.get_rank()) call_.unpack(data, wrap_bytes(output + (range.offset - *offset), range.size));
        post_transfer(call_.get_rank(), rank, wrap_bytes(data, range.size));
      }
    }
  }

  void receive_part(const ResultParts& parts, std::byte* output) {
    const int index = call_.get_rank() - parts.first_rank;
    if (index < 0 || index + 1 >= std::ssize(parts.offsets)) return;
    const ByteRange part{parts.offsets[index], parts.offsets[index + 1] - parts.offsets[index]};
    for (const Slice& slice : plan_.final_slices) {
      const ByteRange range = intersect_ranges(part, locate_range(slice.range));
      post_transfer(slice.owner_rank, call_.get_rank(),
                    wrap_bytes(offset_address(output, range.offset - part.offset), range.size));
    }
  }

 private:
  // The partial results of a slice that this rank owns.
  struct Holding {
    std::int64_t offset = 0;
    PartialResults results;
  };

  // Converts a range of the plan to bytes of the vector.
  ByteRange locate_range(Interval range) const {
    const std::int64_t begin = element_count_ * range.begin / kVectorScale;
    const std::int64_t end = element_count_ * range.end / kVectorScale;
    return {(first_element_ + begin) * reducer_.get_element_size(), (end - begin) * reducer_.get_element_size()};
  }

  void allocate_slots(SliceLevel& level) {
    slots_.clear();
    for (const Interval range : level.owned_ranges) {
      const MergeProgram& program =
          level.merge_programs.get_program(call_.get_order(), level.level, reducer_.is_order_independent());
      slots_.emplace_back(call_, program, locate_range(range).size);
    }
  }

  void transfer_piece(const SliceLevel& level, const SlicePiece& piece) {
    const ByteRange range = locate_range(piece.range);
    const auto get_source = [&] {
      return Columns(holdings_[piece.source_index].results, holdings_[piece.source_index].offset, range);
    };
    const auto get_destination = [&] {
      const std::int64_t first_offset = locate_range(level.owned_ranges[piece.destination_index]).offset;
      return Columns(slots_[piece.destination_index].get_subgroup(piece.subgroup), first_offset, range);
    };
    if (piece.source_rank == piece.destination_rank)
      return copy_typed_buffer(get_source().get_buffer(), get_destination().get_buffer());
    const Columns columns = piece.source_rank == call_.get_rank() ? get_source() : get_destination();
    post_transfer(piece.source_rank, piece.destination_rank, columns.get_buffer());
  }

  // Posts this rank's end of a transfer, unless it is empty or within this rank.
  void post_transfer(int source_rank, int destination_rank, const TypedBuffer& buffer) {
    if (source_rank == destination_rank || buffer.get_byte_count() == 0) return;
    if (source_rank == call_.get_rank()) return call_.send(destination_rank, buffer);
    call_.receive(source_rank, buffer);
  }

  Call& call_;
  Reducer& reducer_;
  SlicePlan& plan_;
  std::size_t allocation_count_;
  std::int64_t max_element_count_ = 0;
  std::int64_t first_element_ = 0;
  std::int64_t element_count_ = 0;
  PooledVector<Holding> holdings_;
  PooledVector<SlotArray> slots_;
};

}  // namespace

bool should_reduce_by_slices(Call& call, const Reducer& reducer) {
  const Plan& plan = call.get_plan();
  const bool has_slow_hops = !plan.is_single_node() || plan.is_oversubscribed();
  return reducer.get_byte_count() >= (has_slow_hops ? kMinSlicedBytesWithSlowHops : kMinSlicedBytes);
}

Routine allreduce_by_slices(Call& call, Reducer& reducer, const std::byte* input, std::byte* output) {
  for (SlicedReduction reduction(call, reducer); reduction.start_next_round();) {
    co_await reduction.reduce_slices(input);
    co_await reduction.allgather_slices(output);
  }
}

Routine reduce_scatter_by_slices(Call& call, Reducer& reducer, const std::byte* input, ResultParts parts,
                                 std::byte* output) {
  for (SlicedReduction reduction(call, reducer); reduction.start_next_round();) {
    co_await reduction.reduce_slices(input);
    reduction.receive_part(parts, output);
    reduction.send_parts(parts, output);
    co_await call.wait_for_all();
  }
}

}  // namespace libra
