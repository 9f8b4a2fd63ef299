// Finds the intact files of a checkpoint on this node. In a restart, nodes fetch their missing shards meanwhile.
//
// That prefetch takes one more round, which lists the unverified files of all nodes. Its sources may be damaged, but
// each rebuilt shard is checked against the commit record. It publishes no file and its failure has no effect, so the
// recovery decides as without it. journal/recovery-prefetch.md has the measurements.
#pragma once

#include "storage/copy_verifier.h"
#include "storage/protocol_context.h"

namespace libra::storage {

class CopyFinder {
 public:
  explicit CopyFinder(ProtocolContext& context)
      : context_(context),
        options_(context.environment.options),
        verifier_(context.environment, context.store.get_cache().verified_files) {}

  // Every node calls it. `checkpoint` stays valid until the next call. `handler` gets the map of this node's files,
  // never from this call, and context.server then serves the intact ones.
  void start(const CommitRecord& checkpoint, std::vector<StoredCopy> copies, std::function<void(CopyMap)> handler);
  // Adds `copy` to `map`, and to context.server unless it is damaged.
  void record_copy(const StoredCopy& copy, CopyMap& map);

 private:
  CopyMap record_copies(const std::vector<StoredCopy>& copies);
  void prefetch_shards(const CopyMap& listing);
  void finish_part();

  ProtocolContext& context_;
  const NodeOptions& options_;
  CopyVerifier verifier_;
  const CommitRecord* checkpoint_ = nullptr;
  std::vector<StoredCopy> verified_copies_;
  int open_part_count_ = 0;  // of the verification and the prefetch
  std::function<void(CopyMap)> handler_;
};

}  // namespace libra::storage
