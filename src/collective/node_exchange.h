// The shared-memory stage of a communicator's blocking calls on one node. The members pass through numbered steps. In
// each, a member writes its call's id and a short vector to its own slot; a combiner waits for all slots and checks the
// ids; and every other member waits for the combiner's result.
//
// The combiner is the node's leader if the communicator spans nodes. On a single node without spare cores it is the
// last to arrive, which is running already. There the last of each block of members, which share a core, first merges
// the block into its first slot; this shortens the work that all members wait for.
//
// Invariant: no member finishes a step before all have arrived at it, so what is written before step k can be read
// until the reader arrives at step k + 1, and overwritten by whoever has finished that step. Slots alternate between
// two copies for this reason. A mismatch fails all members in the same step.
#pragma once

#include <atomic>

#include "collective/call.h"
#include "transport/node_segment.h"

namespace libra {

class NodeExchange final : public Condition {
 public:
  static constexpr std::int64_t kMaxSlotBytes = 240;

  // The slots that one member merges. The subgroups of `level` are their members or blocks.
  struct Operands {
    std::vector<int> members;
    Level level;
    MergeProgramCache programs;
  };

  static std::size_t compute_memory_size(int member_count) {
    return sizeof(Header) + 2 * sizeof(Slot) * member_count + sizeof(Counter) * count_blocks(member_count);
  }

  // `memory` is zeroed and shared by all members.
  NodeExchange(const Call& call, std::byte* memory);

  int get_member_count() const { return static_cast<int>(endpoints_.size()); }

  // A step is: arrive, complete_block if that returns true, await this condition, check_calls, finish.
  bool arrive(Call& call, const std::byte* data, std::int64_t byte_count);
  void complete_block(const Call& call, const std::byte* data, std::int64_t byte_count);
  bool is_met() const override;
  void collect_missing_ranks(std::vector<int>& world_ranks) const override;
  void check_calls(Call& call) const;
  // A combiner passes the result in `result`, and another member gets it there.
  void finish(const Call& call, const TypedBuffer& result);

  bool is_combiner() const { return is_combiner_; }
  const std::byte* get_contribution(int member) const { return get_slot(member).data; }
  Operands& get_block_operands() { return block_operands_; }
  Operands& get_node_operands() { return node_operands_; }

 private:
  // A power of two, so that a block is a subtree of the reduction.
  static constexpr int kBlockSize = 8;

  enum class Combiner { kLastArrival, kLeader };

  struct alignas(4 * kCacheLineSize) Slot {
    std::atomic<std::uint64_t> step;
    std::uint64_t call_id;
    std::byte data[kMaxSlotBytes];
  };

  struct alignas(kCacheLineSize) Counter {
    std::atomic<std::uint64_t> arrival_count;
  };

  // The members' slots follow it, and then the blocks' counters.
  struct Header {
    std::atomic<std::uint64_t> arrival_count;  // of members or blocks in all steps; only on a host without spare cores
    Slot result;
  };

  static int count_blocks(int member_count) { return (member_count - 1) / kBlockSize + 1; }
  static Combiner select_combiner(const Plan& plan);
  Operands list_operands(Interval members, int stride) const;
  bool check_operands(Call& call, const Operands& operands) const;
  bool count_arrival() { return ++header_.arrival_count == step_ * node_operands_.members.size(); }
  Slot& get_slot(int member) const { return slots_[step_ % 2 * endpoints_.size() + member]; }
  bool has_arrived(int member) const { return get_slot(member).step.load(std::memory_order_acquire) == step_; }
  int get_world_rank(int member) const { return segment_.get_first_rank() + endpoints_[member]; }
  void wake_members(int begin, int end, int stride = 1) const;

  const NodeSegment& segment_;
  RankStatus& status_;
  const Interval positions_;
  const int own_member_;
  const bool counts_arrivals_;
  const Combiner combiner_;
  Header& header_;
  Slot* const slots_;
  Counter& block_counter_;
  std::vector<int> endpoints_;
  Operands block_operands_;
  Operands node_operands_;
  std::uint64_t step_ = 0;
  bool is_combiner_ = false;
};

}  // namespace libra
