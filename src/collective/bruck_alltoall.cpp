#include "collective/bruck_alltoall.h"

#include <algorithm>

namespace libra {
namespace {

constexpr int kMaxPairwiseRankCount = 2 * Hierarchy::kRadix;
constexpr std::int64_t kMaxBlockBytes = 256;
// Between nodes, the messages that a bundle saves rise with the node's size.
constexpr std::int64_t kMaxBlockBytesPerNodeMember = 128;
constexpr std::int64_t kMaxBlockBytesOnDenseNodes = 2 * kKiB;

// The arrays have these orders, padded to the largest unit and lane. A distance is that of the other unit.
//   a rank's input      [lane][distance][member of that lane]
//   a leader's input    [source member][distance][member of the lane]
//   its bundles         [distance][member of the lane][source member]
//   its output          [member of the lane][distance][source member]
class BruckAlltoall {
 public:
  BruckAlltoall(Call& call, const AlltoallLayout& layout)
      : call_(call),
        layout_(layout),
        units_(layout_.get_units()),
        position_(units_.get_order().get_position(call.get_rank())),
        unit_(units_.find_unit(position_)),
        unit_count_(units_.get_unit_count()),
        members_(units_.get_positions(unit_)),
        lane_(layout_.find_lane(unit_, position_)),
        lane_members_(layout_.get_lane_positions(unit_, lane_)),
        slice_bytes_(layout_.get_slice_byte_count()),
        lane_input_bytes_(slice_bytes_ * layout_.get_max_lane_size() * unit_count_),
        run_bytes_(slice_bytes_ * layout_.get_max_unit_size()),
        bundle_bytes_(run_bytes_ * layout_.get_max_lane_size()) {
    input_ = allocate_zeroed(lane_input_bytes_ * layout_.get_lane_count());
    output_ = input_;
    if (!is_leader()) return;
    bundles_ = allocate_zeroed(bundle_bytes_ * unit_count_);
    output_ = call.allocate(bundle_bytes_ * unit_count_);
    incoming_ = call.allocate(bundle_bytes_ * unit_count_);
  }

  Routine run(const BlockBuffer& input, const BlockBuffer& output) {
    const std::int64_t block_bytes = output.get_byte_count(0);
    call_.check_byte_count(call_.get_rank(), input.get_byte_count(0), block_bytes);
    std::int64_t offset = 0;
    do {
      const std::int64_t byte_count = std::min(slice_bytes_, block_bytes - offset);
      if (!call_.has_failed()) pack_slices(input, offset, byte_count);
      post_input();
      co_await call_.wait_for_all();
      if (is_leader()) {
        co_await exchange_bundles();
      } else {
        call_.receive(get_leader_rank(unit_, lane_), get_output(0));
      }
      co_await call_.wait_for_all();
      if (!call_.has_failed()) unpack_slices(output, offset, byte_count);
      offset += slice_bytes_;
    } while (offset < block_bytes);
  }

 private:
  bool is_leader() const { return position_ == lane_members_.begin; }
  int get_rank(int position) const { return units_.get_order().get_rank(position); }
  int get_leader_rank(int unit, int lane) const { return get_rank(layout_.get_lane_positions(unit, lane).begin); }
  std::byte* get_output_data(int lane_member) const { return output_ + run_bytes_ * unit_count_ * lane_member; }
  TypedBuffer get_output(int lane_member) const {
    return wrap_bytes(get_output_data(lane_member), run_bytes_ * unit_count_);
  }

  // Padding is sent, so it must not hold earlier contents of the heap.
  std::byte* allocate_zeroed(std::int64_t byte_count) {
    return static_cast<std::byte*>(std::memset(call_.allocate(byte_count), 0, byte_count));
  }

  void pack_slices(const BlockBuffer& input, std::int64_t offset, std::int64_t byte_count) const {
    std::byte* run = input_;
    for (int lane = 0; lane < layout_.get_lane_count(); ++lane) {
      for (int distance = 0; distance < unit_count_; ++distance, run += slice_bytes_ * layout_.get_max_lane_size()) {
        const Interval positions = layout_.get_lane_positions(units_.shift_unit(unit_, distance), lane);
        for (int member = 0; member < positions.get_size(); ++member) {
          input.get_block(get_rank(positions.begin + member))
              .pack(offset, MutableByteView(run + member * slice_bytes_, byte_count));
        }
      }
    }
  }

  void unpack_slices(const BlockBuffer& output, std::int64_t offset, std::int64_t byte_count) const {
    for (int distance = 0; distance < unit_count_; ++distance) {
      const Interval positions = units_.get_positions(units_.shift_unit(unit_, -distance));
      for (int member = 0; member < positions.get_size(); ++member) {
        output.get_block(get_rank(positions.begin + member))
            .unpack(offset, ByteView(output_ + distance * run_bytes_ + member * slice_bytes_, byte_count));
      }
    }
  }

  // The members start with different lanes, so that they do not all write to one mailbox.
  void post_input() {
    for (int member = 0; is_leader() && member < members_.get_size(); ++member) {
      std::byte* data = incoming_ + member * lane_input_bytes_;
      if (members_.begin + member == position_) {
        copy_bytes(input_ + lane_ * lane_input_bytes_, data, lane_input_bytes_);
      } else {
        call_.receive(get_rank(members_.begin + member), wrap_bytes(data, lane_input_bytes_));
      }
    }
    for (int distance = is_leader() ? 1 : 0; distance < layout_.get_lane_count(); ++distance) {
      const int lane = (lane_ + distance) % layout_.get_lane_count();
      call_.send(get_leader_rank(unit_, lane), wrap_bytes(input_ + lane * lane_input_bytes_, lane_input_bytes_));
    }
  }

  Routine exchange_bundles() {
    copy_input_to_bundles();
    for (std::int64_t weight = 1; weight < unit_count_; weight *= layout_.get_radix()) {
      co_await run_step(static_cast<int>(weight));
    }
    for (int member = 0; member < lane_members_.get_size(); ++member) {
      for (int distance = 0; distance < unit_count_; ++distance) {
        copy_bytes(bundles_ + distance * bundle_bytes_ + member * run_bytes_,
                   get_output_data(member) + distance * run_bytes_, run_bytes_);
      }
      if (member > 0) call_.send(get_rank(lane_members_.begin + member), get_output(member));
    }
  }

  void copy_input_to_bundles() const {
    const std::byte* slice = incoming_;
    for (int source = 0; source < members_.get_size(); ++source) {
      for (int index = 0; index < unit_count_ * layout_.get_max_lane_size(); ++index, slice += slice_bytes_) {
        copy_bytes(slice, bundles_ + index * run_bytes_ + source * slice_bytes_, slice_bytes_);
      }
    }
  }

  // The outgoing messages use the space of the output.
  Routine run_step(int weight) {
    const int digit_count = std::min(layout_.get_radix(), (unit_count_ - 1) / weight + 1);
    std::byte* outgoing = output_;
    std::byte* incoming = incoming_;
    for (int digit = 1; digit < digit_count; ++digit) {
      const std::byte* const first_incoming = incoming;
      const std::byte* const first_outgoing = outgoing;
      const int source_unit = units_.shift_unit(unit_, -digit * weight);
      visit_bundles(source_unit, weight, digit, [&](std::byte* /*bundle*/, std::int64_t size) { incoming += size; });
      visit_bundles(unit_, weight, digit, [&](const std::byte* bundle, std::int64_t size) {
        copy_bytes(bundle, std::exchange(outgoing, outgoing + size), size);
      });
      call_.receive(get_leader_rank(source_unit, lane_), wrap_bytes(first_incoming, incoming - first_incoming));
      call_.send(get_leader_rank(units_.shift_unit(unit_, digit * weight), lane_),
                 wrap_bytes(first_outgoing, outgoing - first_outgoing));
      co_await call_.wait_for_window(2 * Call::kWindowSize);
    }
    co_await call_.wait_for_all();
    incoming = incoming_;
    for (int digit = 1; digit < digit_count; ++digit) {
      visit_bundles(units_.shift_unit(unit_, -digit * weight), weight, digit,
                    [&](std::byte* bundle, std::int64_t size) {
                      copy_bytes(std::exchange(incoming, incoming + size), bundle, size);
                    });
    }
  }

  // Calls visit(address in this rank's array, byte count) for each bundle of one message of `source_unit`.
  template <typename Visit>
  void visit_bundles(int source_unit, int weight, int digit, Visit visit) const {
    layout_.visit_bundles(source_unit, lane_, weight, digit, [&](int distance, int block_count) {
      visit(bundles_ + distance * bundle_bytes_, block_count * slice_bytes_);
    });
  }

  Call& call_;
  const AlltoallLayout& layout_;
  const Partition& units_;
  const int position_;
  const int unit_;
  const int unit_count_;
  const Interval members_;
  const int lane_;
  const Interval lane_members_;
  const std::int64_t slice_bytes_;
  const std::int64_t lane_input_bytes_;  // from one member to one leader
  const std::int64_t run_bytes_;         // from one unit to one rank
  const std::int64_t bundle_bytes_;
  std::byte* input_;
  std::byte* output_;  // Only a leader's is apart from its input.
  std::byte* bundles_ = nullptr;
  std::byte* incoming_ = nullptr;
};

}  // namespace

bool should_use_bruck_alltoall(Call& call, std::int64_t block_byte_count) {
  if (call.get_plan().is_single_node())
    return block_byte_count <= kMaxBlockBytes && call.get_size() > kMaxPairwiseRankCount;
  const std::int64_t mean_node_size = call.get_size() / call.get_order().get_node_count();
  return block_byte_count <=
         std::clamp(kMaxBlockBytesPerNodeMember * mean_node_size, kMaxBlockBytes, kMaxBlockBytesOnDenseNodes);
}

Routine run_bruck_alltoall(Call& call, AlltoallLayout layout, const BlockBuffer& input, const BlockBuffer& output) {
  BruckAlltoall alltoall(call, layout);
  co_await alltoall.run(input, output);
}

}  // namespace libra
