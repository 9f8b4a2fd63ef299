#include "storage/shard_fetcher.h"

namespace libra::storage {

void ShardFetcher::start(const CommitRecord& checkpoint, const CopyMap& copies, std::vector<FileId> shards,
                         OutcomeHandler handler) {
  std::erase_if(shards, [this](const FileId& shard) { return prefetched_shards_.erase(shard) > 0; });
  write_shards(checkpoint, copies, shards, [this, handler = std::move(handler)](Outcome failure) {
    merge(failure, writer_.finish_batch(node_index_, {version_, !failure}));
    handler(std::move(failure));
  });
}

void ShardFetcher::start_prefetch(const CommitRecord& checkpoint, const CopyMap& copies,
                                  const std::vector<FileId>& shards, std::function<void()> handler) {
  write_shards(checkpoint, copies, shards, [this, shards, handler = std::move(handler)](const Outcome& failure) {
    if (failure || writer_.has_failure(node_index_)) {
      writer_.finish_batch(node_index_, {version_, false});
    } else {
      prefetched_shards_.insert(shards.begin(), shards.end());
    }
    handler();
  });
}

void ShardFetcher::discard_prefetched_shards() {
  if (!std::exchange(prefetched_shards_, {}).empty()) writer_.finish_batch(node_index_, {version_, false});
}

void ShardFetcher::write_shards(const CommitRecord& checkpoint, const CopyMap& copies,
                                const std::vector<FileId>& shards, OutcomeHandler handler) {
  LIBRA_ASSERT(prefetched_shards_.empty());
  version_ = checkpoint.version;
  stripes_.start(
      checkpoint, copies, shards,
      [this](const FileId& shard, ByteView block) { writer_.append_bytes(node_index_, shard, block); },
      std::move(handler));
}

}  // namespace libra::storage
