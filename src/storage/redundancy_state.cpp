#include "storage/redundancy_state.h"

namespace libra::storage {
namespace {

// Returns the holders by fragment index, or none if `set` is of another layout.
std::vector<int> list_set_holders(const FragmentSet& set, const RedundancyLayout& layout, int node_index) {
  const HolderPositions& positions = set.holder_positions;
  if (!positions.empty() && std::ranges::max(positions) >= layout.list_holders(node_index).size()) return {};
  std::vector<int> holders = layout.list_holders(node_index, positions);
  const bool is_current = set.checksums.size() == holders.size() &&
                          static_cast<int>(set.data_count) == layout.get_data_count(node_index, positions);
  return is_current ? holders : std::vector<int>();
}

// Returns the holders of the node's sets by first rank, or nothing unless all are of the current placement and layout.
std::map<int, std::vector<int>> list_current_holders(const FragmentSets& sets, const NodeOptions& options,
                                                     int node_index) {
  const int end_rank = options.placement.get_first_rank(node_index + 1);
  std::map<int, std::vector<int>> holders;
  for (int rank = options.placement.get_first_rank(node_index); rank != end_rank;) {
    const auto entry = sets.find(rank);
    if (rank > end_rank || entry == sets.end() || entry->second.lane_index != holders.size()) return {};
    holders[rank] = list_set_holders(entry->second, options.get_layout(), node_index);
    if (holders[rank].empty()) return {};
    rank += static_cast<int>(entry->second.encoded_sizes.size());
  }
  return holders;
}

}  // namespace

std::optional<int> find_assigned_node(const CommitRecord& checkpoint, const NodeOptions& options, const FileId& file) {
  if (file.rank >= options.placement.get_rank_count()) return std::nullopt;
  const int owner = options.placement.get_node_index(file.rank);
  if (file.is_shard()) return owner;
  const auto holders = list_current_holders(checkpoint.get_fragment_sets(file.layer), options, owner);
  return holders.contains(file.rank) ? std::optional(holders.at(file.rank)[file.fragment_index]) : std::nullopt;
}

RedundancyState assess_redundancy(const CommitRecord& checkpoint, const NodeOptions& options, const CopyMap& copies) {
  const Placement& placement = options.placement;
  const RedundancyLayout layout = options.get_layout();
  RedundancyState state{layout.get_loss_count()};
  std::vector<int> file_counts(placement.get_node_count());
  const auto check_file = [&](const FileId& file, int node_index) {
    const bool is_in_place = copies.is_in_place(file);
    if (is_in_place) ++file_counts[node_index];
    if (!is_in_place) state.incomplete_nodes.try_emplace(node_index);
    return is_in_place;
  };
  for (const FileId& shard : checkpoint.list_shard_files(0, placement.get_rank_count()))
    check_file(shard, placement.get_node_index(shard.rank));
  for (int owner = 0; owner < placement.get_node_count(); ++owner) {
    const int first_rank = placement.get_first_rank(owner);
    for (const int layer : checkpoint.list_layers(first_rank, placement.get_first_rank(owner + 1))) {
      auto holder_lists = list_current_holders(checkpoint.get_fragment_sets(layer), options, owner);
      if (holder_lists.empty()) holder_lists[first_rank] = layout.list_holders(owner);
      for (const auto& [rank, holders] : holder_lists) {
        int missing_count = 0;
        int fragment_index = 0;
        for (const int holder : holders) missing_count += check_file({rank, fragment_index++, layer}, holder) ? 0 : 1;
        if (missing_count > 0) state.unprotected_nodes.insert(owner);
      }
    }
  }
  // Fragments of another layout protect their shards until the repair has replaced them.
  for (const int owner : state.unprotected_nodes) {
    for (const FileId& shard :
         checkpoint.list_shard_files(placement.get_first_rank(owner), placement.get_first_rank(owner + 1)))
      state.tolerated_loss_count = std::min({state.tolerated_loss_count, layout.get_loss_count() - 1,
                                             copies.count_tolerated_node_losses(checkpoint, shard, owner)});
  }
  for (const auto& [file, file_copies] : copies.files) {
    if (file_copies.source && !file_copies.is_in_place) ++file_counts[*file_copies.source];
  }
  for (auto& [node_index, file_count] : state.incomplete_nodes) file_count = file_counts[node_index];
  return state;
}

}  // namespace libra::storage
