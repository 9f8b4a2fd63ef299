#include "storage/redundancy_state.h"

namespace libra::storage {
namespace {

// Returns the holders by fragment index, or none if the node has no set or one of another placement or layout.
std::vector<int> list_current_holders(const FragmentSets& sets, const NodeOptions& options, int node_index) {
  const auto entry = sets.find(options.placement.get_first_rank(node_index));
  if (entry == sets.end()) return {};
  const FragmentSet& set = entry->second;
  const HolderPositions& positions = set.holder_positions;
  const RedundancyLayout layout = options.get_layout();
  if (!positions.empty() && std::ranges::max(positions) >= layout.list_holders(node_index).size()) return {};
  std::vector<int> holders = layout.list_holders(node_index, positions);
  const bool is_current = std::ssize(set.encoded_sizes) == options.placement.get_local_rank_count(node_index) &&
                          set.checksums.size() == holders.size() &&
                          static_cast<int>(set.data_count) == layout.get_data_count(node_index, positions);
  return is_current ? holders : std::vector<int>();
}

}  // namespace

std::optional<int> find_assigned_node(const CommitRecord& checkpoint, const NodeOptions& options, const FileId& file) {
  if (file.rank >= options.placement.get_rank_count()) return std::nullopt;
  const int owner = options.placement.get_node_index(file.rank);
  if (file.is_shard()) return owner;
  if (file.rank != options.placement.get_first_rank(owner)) return std::nullopt;
  const std::vector<int> holders = list_current_holders(checkpoint.get_fragment_sets(file.layer), options, owner);
  return holders.empty() ? std::nullopt : std::optional(holders[file.fragment_index]);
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
      int missing_count = 0;
      int fragment_index = 0;
      const std::vector<int> holders = list_current_holders(checkpoint.get_fragment_sets(layer), options, owner);
      for (const int holder : holders.empty() ? layout.list_holders(owner) : holders)
        missing_count += check_file({first_rank, fragment_index++, layer}, holder) ? 0 : 1;
      if (missing_count > 0) state.unprotected_nodes.insert(owner);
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
