// The graphs along which agents exchange heartbeats and forward the first view.
#pragma once

#include <vector>

namespace libra::membership {

// Nodes form a ring with chords of length 2, 4, 16, 64, ...: the degree is about log2(nodes) + 2 and the diameter is
// O(log nodes). Each spare is attached to three nodes. The relation is symmetric and the result is sorted.
std::vector<int> list_overlay_neighbors(int member_index, int node_count, int member_count);

// Every member index once. A verdict needs an answer from each member or from one of its neighbors, so in a large job
// the list starts with the spares and every seventh node, which give that. This matters if new connections are slow.
std::vector<int> list_poll_order(int node_count, int member_count);

// The children in a tree of radix 32 whose root is member 0.
std::vector<int> list_tree_children(int member_index, int member_count);

}  // namespace libra::membership
