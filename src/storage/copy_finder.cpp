#include "storage/copy_finder.h"

#include "base/phase_log.h"
#include "storage/early_recovery.h"
#include "storage/redundancy_state.h"

namespace libra::storage {

// A new job leaves the disks as they are until it knows that it can resume.
void CopyFinder::start(const CommitRecord& checkpoint, std::vector<StoredCopy> copies,
                       std::function<void(CopyMap)> handler) {
  checkpoint_ = &checkpoint;
  handler_ = std::move(handler);
  const bool should_prefetch = options_.epoch > 1 && !options_.trusts_stored_files &&
                               checkpoint.get_rank_count() == options_.placement.get_rank_count();
  open_part_count_ = should_prefetch ? 2 : 1;
  if (should_prefetch)
    context_.reducer.start_round(record_copies(copies), [this](const CopyMap& listing) { prefetch_shards(listing); });
  verifier_.start(checkpoint, std::move(copies), [this](std::vector<StoredCopy> verified_copies) {
    verified_copies_ = std::move(verified_copies);
    record_phase("verified");
    finish_part();
  });
}

void CopyFinder::record_copy(const StoredCopy& copy, CopyMap& map) {
  if (copy.damage) return map.add_copies(copy.file, {.damage = copy.damage});
  context_.server.add_file(copy.file, join_path(copy.checkpoint_path, checkpoint_->get_file_name(copy.file)));
  const bool is_assigned = find_assigned_node(*checkpoint_, options_, copy.file) == options_.node_index;
  map.add_copies(copy.file,
                 {.source = options_.node_index, .count = 1, .is_in_place = copy.is_in_own_directory && is_assigned});
}

CopyMap CopyFinder::record_copies(const std::vector<StoredCopy>& copies) {
  context_.server.clear();
  CopyMap map;
  for (const StoredCopy& copy : copies) record_copy(copy, map);
  return map;
}

void CopyFinder::prefetch_shards(const CopyMap& listing) {
  record_phase("listed");
  std::vector<FileId> shards = checkpoint_->list_shard_files(options_.get_first_rank(), options_.get_end_rank());
  std::erase_if(shards, [&](const FileId& shard) {
    return listing.is_in_place(shard) ||
           find_early_shard(context_.environment, context_.store.get_cache(), *checkpoint_, shard);
  });
  if (shards.empty() || !listing.list_lost_files(*checkpoint_).empty()) return finish_part();
  context_.fetcher.start_prefetch(*checkpoint_, listing, shards, [this] {
    record_phase("fetched");
    finish_part();
  });
}

void CopyFinder::finish_part() {
  if (--open_part_count_ == 0) std::exchange(handler_, nullptr)(record_copies(std::exchange(verified_copies_, {})));
}

}  // namespace libra::storage
