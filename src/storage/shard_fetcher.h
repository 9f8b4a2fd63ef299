// Rebuilds shards in this node's directory.
#pragma once

#include "storage/batch_writer.h"
#include "storage/stripe_fetcher.h"

namespace libra::storage {

class ShardFetcher {
 public:
  using OutcomeHandler = StripeFetcher::OutcomeHandler;

  ShardFetcher(const Environment& environment, FileServer& local_server, BatchWriter& writer)
      : node_index_(environment.options.node_index), stripes_(environment, local_server), writer_(writer) {}

  // `copies` has sources for `shards`. `handler` runs, never from this call, once the shards are durable.
  void start(const CommitRecord& checkpoint, const CopyMap& copies, std::vector<FileId> shards, OutcomeHandler handler);
  // The same, but the shards stay temporary files, which the next start() publishes instead of fetching them. It must
  // ask for all of them. After a failure there are none.
  void start_prefetch(const CommitRecord& checkpoint, const CopyMap& copies, const std::vector<FileId>& shards,
                      std::function<void()> handler);
  void discard_prefetched_shards();
  void handle_reply(const ReadReply& reply, ByteView payload) { stripes_.handle_reply(reply, payload); }

 private:
  void write_shards(const CommitRecord& checkpoint, const CopyMap& copies, const std::vector<FileId>& shards,
                    OutcomeHandler handler);

  int node_index_;
  StripeFetcher stripes_;
  BatchWriter& writer_;
  Version version_ = 0;
  std::set<FileId> prefetched_shards_;
};

}  // namespace libra::storage
