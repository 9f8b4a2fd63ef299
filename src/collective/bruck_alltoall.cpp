#include "collective/bruck_alltoall.h"

#include <algorithm>

namespace libra {
namespace {

constexpr int kRadix = Hierarchy::kRadix;
constexpr int kMaxPairwiseRankCount = 2 * kRadix;
constexpr std::int64_t kMaxBlockBytes = 256;
// A leader copies its bundle array in every step, so a larger one is divided among more leaders.
constexpr std::int64_t kMaxBundleArrayBytes = 1 * kMiB;

int select_max_unit_size(const Plan& plan, std::int64_t block_bytes) {
  if (plan.is_single_node()) return 1;
  const RankOrder& order = plan.get_order();
  const std::int64_t row_bytes = std::max<std::int64_t>(block_bytes, 1) * order.get_size();
  int unit_size =
      static_cast<int>(std::clamp<std::int64_t>(kMaxBundleArrayBytes / row_bytes, 1, order.get_max_node_size()));
  // Nodes that are smaller than a unit add padding.
  while (unit_size > 1 && block_bytes * unit_size * unit_size * order.get_node_count() > kMaxBundleArrayBytes)
    unit_size /= 2;
  return unit_size;
}

// A member's row has its blocks in the order [distance][member of the other unit], and the bundle array has the order
// [distance][source member][destination member].
class BruckAlltoall {
 public:
  BruckAlltoall(Call& call, std::int64_t block_bytes)
      : call_(call),
        partition_(call.get_order(), select_max_unit_size(call.get_plan(), block_bytes)),
        unit_(partition_.find_unit(call.get_hierarchy().get_position())),
        unit_count_(partition_.get_unit_count()),
        members_(partition_.get_positions(unit_)),
        unit_size_(partition_.get_max_unit_size()),
        block_bytes_(block_bytes),
        bundle_bytes_(block_bytes * unit_size_ * unit_size_),
        row_bytes_(block_bytes * unit_size_ * unit_count_) {}

  Routine run(const BlockBuffer& input, const BlockBuffer& output) {
    const bool is_leader = call_.get_hierarchy().get_position() == members_.begin;
    rows_ = allocate_zeroed(row_bytes_ * (is_leader ? members_.get_size() : 1));
    visit_row(1, [&](int rank, std::byte* data) {
      call_.copy_block(call_.get_rank(), input.get_block(rank), wrap_bytes(data, block_bytes_));
    });
    if (is_leader) {
      co_await exchange_rows();
    } else {
      call_.send(partition_.get_leader_rank(unit_), get_row(0));
      call_.receive(partition_.get_leader_rank(unit_), get_row(0));
      co_await call_.wait_for_all();
    }
    visit_row(-1, [&](int rank, std::byte* data) { call_.unpack(data, output.get_block(rank)); });
  }

 private:
  // Padding is sent, so it must not hold earlier contents of the heap.
  std::byte* allocate_zeroed(std::int64_t byte_count) {
    return static_cast<std::byte*>(std::memset(call_.allocate(byte_count), 0, byte_count));
  }
  TypedBuffer get_row(int member) const { return wrap_bytes(rows_ + member * row_bytes_, row_bytes_); }
  int get_member_rank(int member) const { return call_.get_order().get_rank(members_.begin + member); }

  // Calls visit(rank, address) for each block of this rank's row. `direction` is 1 for destinations and -1 for sources.
  template <typename Visit>
  void visit_row(int direction, Visit visit) const {
    for (int distance = 0; distance < unit_count_; ++distance) {
      const Interval positions = partition_.get_positions(partition_.shift_unit(unit_, direction * distance));
      for (int member = 0; member < positions.get_size(); ++member) {
        visit(call_.get_order().get_rank(positions.begin + member),
              rows_ + (distance * unit_size_ + member) * block_bytes_);
      }
    }
  }

  Routine exchange_rows() {
    for (int member = 1; member < members_.get_size(); ++member)
      call_.receive(get_member_rank(member), get_row(member));
    co_await call_.wait_for_all();
    bundles_ = allocate_zeroed(unit_count_ * bundle_bytes_);
    copy_rows_to_bundles();
    std::byte* outgoing = call_.allocate(unit_count_ * bundle_bytes_);
    std::byte* incoming = call_.allocate(unit_count_ * bundle_bytes_);
    for (int weight = 1; weight < unit_count_; weight *= kRadix) {
      post_step(weight, outgoing, incoming);
      co_await call_.wait_for_all();
      const std::byte* next = incoming;
      for (int digit = 1; digit < kRadix; ++digit) {
        visit_bundles(weight, digit, [&](std::byte* bundle) {
          copy_bytes(std::exchange(next, next + bundle_bytes_), bundle, bundle_bytes_);
        });
      }
    }
    copy_bundles_to_rows();
    for (int member = 1; member < members_.get_size(); ++member) call_.send(get_member_rank(member), get_row(member));
  }

  template <typename Visit>
  void visit_bundles(int weight, int digit, Visit visit) const {
    for (int distance = digit * weight; distance < unit_count_; ++distance) {
      if (distance / weight % kRadix == digit) visit(bundles_ + distance * bundle_bytes_);
    }
  }

  void post_step(int weight, std::byte* outgoing, std::byte* incoming) {
    std::int64_t end = 0;
    for (int digit = 1; digit < kRadix && digit * weight < unit_count_; ++digit) {
      const std::int64_t begin = end;
      visit_bundles(weight, digit, [&](std::byte* bundle) {
        copy_bytes(bundle, outgoing + std::exchange(end, end + bundle_bytes_), bundle_bytes_);
      });
      call_.receive(partition_.get_leader_rank(partition_.shift_unit(unit_, -digit * weight)),
                    wrap_bytes(incoming + begin, end - begin));
      call_.send(partition_.get_leader_rank(partition_.shift_unit(unit_, digit * weight)),
                 wrap_bytes(outgoing + begin, end - begin));
    }
  }

  void copy_rows_to_bundles() const {
    const std::int64_t run_bytes = unit_size_ * block_bytes_;
    for (int member = 0; member < members_.get_size(); ++member) {
      for (int distance = 0; distance < unit_count_; ++distance) {
        copy_bytes(rows_ + member * row_bytes_ + distance * run_bytes,
                   bundles_ + distance * bundle_bytes_ + member * run_bytes, run_bytes);
      }
    }
  }

  void copy_bundles_to_rows() const {
    for (int member = 0; member < members_.get_size(); ++member) {
      for (int index = 0; index < unit_count_ * unit_size_; ++index) {
        copy_bytes(bundles_ + (index * unit_size_ + member) * block_bytes_,
                   rows_ + member * row_bytes_ + index * block_bytes_, block_bytes_);
      }
    }
  }

  Call& call_;
  const Partition partition_;
  const int unit_;
  const int unit_count_;
  const Interval members_;
  const int unit_size_;
  const std::int64_t block_bytes_;
  const std::int64_t bundle_bytes_;
  const std::int64_t row_bytes_;
  std::byte* rows_ = nullptr;
  std::byte* bundles_ = nullptr;
};

}  // namespace

bool should_use_bruck_alltoall(Call& call, std::int64_t block_byte_count) {
  return block_byte_count <= kMaxBlockBytes &&
         (!call.get_plan().is_single_node() || call.get_size() > kMaxPairwiseRankCount);
}

Routine run_bruck_alltoall(Call& call, const BlockBuffer& input, const BlockBuffer& output) {
  BruckAlltoall alltoall(call, output.get_byte_count(0));
  co_await alltoall.run(input, output);
}

}  // namespace libra
