#include "storage/copy_map.h"

#include "base/rank_list.h"
#include "storage/layout.h"

namespace libra::storage {

void CopyMap::add_copies(int rank, ShardCopies copies) {
  ShardCopies& merged = shards[rank];
  if (!merged.source) merged.source = copies.source;
  merged.has_primary |= copies.has_primary;
  merged.has_replica |= copies.has_replica;
  merge(merged.damage, std::move(copies.damage));
  if (merged.source) merged.damage.reset();
}

void CopyMap::check_is_complete(int rank_count, std::int64_t step) const {
  if (failure) throw failure->convert_to_error();
  std::vector<int> missing_ranks;
  Outcome damage;
  for (int rank = 0; rank < rank_count; ++rank) {
    const auto copies = shards.find(rank);
    if (copies == shards.end() || !copies->second.source) missing_ranks.push_back(rank);
    if (copies != shards.end()) merge(damage, copies->second.damage);
  }
  if (missing_ranks.empty()) return;
  throw_error(ErrorClass::kIo,
              "cannot resume: the checkpoint of step {} is missing {}, of which no node has an intact copy{}", step,
              format_rank_list(missing_ranks), damage ? "; " + damage->text : "");
}

void merge(CopyMap& map, CopyMap other) {
  merge(map.failure, std::move(other.failure));
  for (auto& [rank, copies] : other.shards) map.add_copies(rank, std::move(copies));
}

std::vector<int> list_stored_ranks(Disk& disk, const std::string& checkpoint_path, int rank_count) {
  std::vector<int> ranks;
  for (const std::string& name : disk.list_directory(checkpoint_path)) {
    const std::optional<int> rank = parse_shard_name(name);
    if (rank && *rank < rank_count) ranks.push_back(*rank);
  }
  return ranks;
}

}  // namespace libra::storage
