#include "collective/alltoall_layout.h"

namespace libra {
namespace {

constexpr int kMinRadix = 8;

std::int64_t divide_rounding_up(std::int64_t dividend, std::int64_t divisor) { return (dividend - 1) / divisor + 1; }

// The slices of a block have about equal sizes.
std::int64_t select_slice_size(std::int64_t block_byte_count, std::int64_t max_size) {
  if (block_byte_count == 0) return 0;
  return divide_rounding_up(block_byte_count, divide_rounding_up(block_byte_count, max_size));
}

int count_steps(int unit_count, std::int64_t radix) {
  int step_count = 0;
  for (std::int64_t weight = 1; weight < unit_count; weight *= radix) ++step_count;
  return step_count;
}

// Returns the lowest radix from kMinRadix that needs no more steps than `max_radix`.
int select_radix(int unit_count, std::int64_t max_radix) {
  const int step_count = count_steps(unit_count, std::max<std::int64_t>(max_radix, kMinRadix));
  int radix = kMinRadix;
  while (count_steps(unit_count, radix) > step_count) ++radix;
  return radix;
}

}  // namespace

AlltoallLayout::AlltoallLayout(const RankOrder& order, std::int64_t block_byte_count, const AlltoallSizes& sizes)
    : units_(Partition::create_balanced(order)), max_unit_size_(units_.find_max_unit_size()) {
  const std::int64_t block_count = std::int64_t{units_.get_unit_count()} * max_unit_size_;
  slice_byte_count_ = select_slice_size(block_byte_count, std::max<std::int64_t>(sizes.max_row_bytes / block_count, 1));
  const std::int64_t row_byte_count = std::max<std::int64_t>(block_count * slice_byte_count_, 1);
  const std::int64_t array_byte_count =
      std::clamp(sizes.array_bytes_per_member * max_unit_size_, sizes.min_array_bytes, sizes.max_array_bytes);
  const std::int64_t lane_size = std::max<std::int64_t>(array_byte_count / row_byte_count, 1);
  lane_count_ = std::min(static_cast<int>(divide_rounding_up(max_unit_size_, lane_size)), units_.find_min_unit_size());
  radix_ =
      select_radix(units_.get_unit_count(), row_byte_count * max_unit_size_ / lane_count_ / sizes.min_message_bytes);
}

}  // namespace libra
