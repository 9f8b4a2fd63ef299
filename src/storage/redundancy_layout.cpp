#include "storage/redundancy_layout.h"

#include <algorithm>

#include "base/count_text.h"
#include "base/format.h"

namespace libra::storage {

// A group needs kMaxDataCount + loss_count nodes for the longest code.
RedundancyLayout::RedundancyLayout(int node_count, int loss_count)
    : node_count_(node_count),
      loss_count_(std::min(loss_count, node_count - 1)),
      group_count_(std::max(1, node_count / (kMaxDataCount + std::max(loss_count_, kDefaultLossCount)))) {}

int RedundancyLayout::get_data_count(int node_index, const HolderPositions& positions) const {
  if (!positions.empty()) return static_cast<int>(positions.size()) - (loss_count_ - 1);
  return std::min(kMaxDataCount, get_group_size(node_index) - loss_count_);
}

std::vector<int> RedundancyLayout::list_holders(int node_index, const HolderPositions& positions) const {
  if (loss_count_ == 0) return {};
  std::vector<int> holders(get_data_count(node_index) + loss_count_ - 1);
  const int group_index = node_index % group_count_;
  int member_index = node_index / group_count_;
  for (int& holder : holders) holder = group_index + ++member_index % get_group_size(node_index) * group_count_;
  if (positions.empty()) return holders;
  std::vector<int> selected_holders(positions.size());
  std::ranges::transform(positions, selected_holders.begin(), [&](int position) { return holders.at(position); });
  return selected_holders;
}

int RedundancyLayout::get_group_size(int node_index) const {
  return (node_count_ - node_index % group_count_ + group_count_ - 1) / group_count_;
}

std::string describe_redundancy(int loss_count) {
  if (loss_count == 0) return "no redundancy";
  return format_text("survives the loss of {}", format_count(loss_count, "disk"));
}

}  // namespace libra::storage
