#include "storage/retention.h"

namespace libra::storage {

bool has_excess_bytes(const CommitRecord& previous, const CommitRecord& last, const Placement& placement) {
  const int rank_count = placement.get_rank_count();
  if (previous.get_rank_count() != rank_count || last.get_rank_count() != rank_count) return false;
  if (previous.has_skipped_holders() || last.has_skipped_holders()) return true;
  if (previous.layering.bases.empty() && last.layering.bases.empty()) return false;
  std::vector<std::int64_t> excess_counts(placement.get_node_count());
  for (int rank = 0; rank < rank_count; ++rank) {
    std::int64_t& excess_count = excess_counts[placement.get_node_index(rank)];
    std::vector<ShardDigest> digests;
    for (const CommitRecord* checkpoint : {&previous, &last}) {
      excess_count -= static_cast<std::int64_t>(checkpoint->shards[rank].byte_count);
      for (const FileId& file : checkpoint->list_shard_files(rank)) {
        const ShardDigest digest = checkpoint->get_digest(file);
        const bool is_shared = file.layer != kTopLayer && std::ranges::count(digests, digest) > 0;
        if (!is_shared) excess_count += static_cast<std::int64_t>(digest.byte_count);
        digests.push_back(digest);
      }
    }
  }
  return std::ranges::max(excess_counts) > 0;
}

}  // namespace libra::storage
