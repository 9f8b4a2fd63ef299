// Decides which nodes hold the fragments of a node's shards.
//
// A node keeps its own shards whole. It cuts them into k data and m parity fragments, any k of which restore them, and
// each goes to another node of its group. So a shard is lost only with its node and m + 1 of those holders, and a node
// sends (k + m) / k times its state. Groups are the node indices modulo their count, so consecutive nodes, which share
// racks, are in different groups.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace libra::storage {

// For each fragment, the position of its holder in the layout's list of holders. If it is empty, all are used in order.
using HolderPositions = std::vector<std::uint8_t>;

class RedundancyLayout {
 public:
  static constexpr int kDefaultLossCount = 2;
  static constexpr int kMaxLossCount = 128;
  static constexpr int kMaxDataCount = 8;

  // `loss_count` is the number of disks that a checkpoint can lose. It is reduced to at most node_count - 1.
  RedundancyLayout(int node_count, int loss_count);

  int get_loss_count() const { return loss_count_; }
  // The k of the node's fragments. It needs a positive loss count. Each holder that `positions` skips takes 1 from it.
  int get_data_count(int node_index, const HolderPositions& positions = {}) const;
  // By fragment index. Empty with a loss count of zero.
  std::vector<int> list_holders(int node_index, const HolderPositions& positions = {}) const;

 private:
  int get_group_size(int node_index) const;

  int node_count_;
  int loss_count_;
  int group_count_;
};

// Returns a phrase such as "survives the loss of 2 disks".
std::string describe_redundancy(int loss_count);

}  // namespace libra::storage
