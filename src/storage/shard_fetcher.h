// Rebuilds shards in this node's directory. It reads from all sources of a shard at
// once, and on into the next shards.
//
// Invariant: at most options.window_size bytes per source of a shard, and one stripe, are requested and not written.
#pragma once

#include <deque>

#include "storage/batch_writer.h"
#include "storage/copy_map.h"
#include "storage/file_server.h"

namespace libra::storage {

class ShardFetcher {
 public:
  using OutcomeHandler = std::function<void(Outcome)>;

  ShardFetcher(const Environment& environment, FileServer& local_server, BatchWriter& writer)
      : environment_(environment), local_server_(local_server), writer_(writer) {}

  // `copies` has sources for `shards`. `handler` runs, never from this call, once the shards are durable.
  void start(const CommitRecord& checkpoint, const CopyMap& copies, const std::vector<FileId>& shards,
             OutcomeHandler handler);
  // The same, but the shards stay temporary files, which the next start() publishes instead of fetching them. It must
  // ask for all of them. After a failure there are none.
  void start_prefetch(const CommitRecord& checkpoint, const CopyMap& copies, const std::vector<FileId>& shards,
                      std::function<void()> handler);
  void discard_prefetched_shards();
  void handle_reply(const ReadReply& reply, ByteView payload);

 private:
  struct Shard {
    FileId id;
    std::vector<FileId> files;
    std::vector<int> source_nodes;  // of the files
    ShardAssembler assembler;
    std::size_t requested_stripe_count = 0;
  };

  struct Stripe {
    std::shared_ptr<Shard> shard;
    Bytes pieces;
    std::size_t missing_piece_count;
  };

  void advance();
  void request_stripe();
  void write_stripe(const Stripe& stripe);

  const Environment& environment_;
  FileServer& local_server_;
  BatchWriter& writer_;
  Version version_ = 0;
  std::deque<std::shared_ptr<Shard>> shards_;  // those with stripes that are not yet requested
  std::deque<Stripe> stripes_;                 // requested and not written
  std::uint64_t first_stripe_id_ = 0;
  std::uint64_t window_byte_count_ = 0;  // one piece of each of stripes_
  Bytes recycled_buffer_;
  Bytes decompression_buffer_;
  bool is_prefetching_ = false;
  std::set<FileId> prefetched_shards_;
  Outcome failure_;
  OutcomeHandler handler_;
};

}  // namespace libra::storage
