// Rebuilds shards from the files of other nodes and of this one. It reads from all sources of a shard at once, and on
// into the next shards.
//
// Invariant: at most options.window_size bytes per source of a shard, and one stripe, are requested and not consumed.
#pragma once

#include <deque>

#include "storage/copy_map.h"
#include "storage/file_server.h"

namespace libra::storage {

class StripeFetcher {
 public:
  using BlockConsumer = std::function<void(const FileId& shard, ByteView block)>;
  using OutcomeHandler = std::function<void(Outcome)>;

  StripeFetcher(const Environment& environment, FileServer& local_server)
      : environment_(environment), local_server_(local_server) {}

  // `copies` has sources for `shards`. `consume` gets their blocks in order, and may throw Error. They have the digests
  // of `checkpoint` unless `handler` gets a failure. It runs never from this call.
  void start(const CommitRecord& checkpoint, const CopyMap& copies, const std::vector<FileId>& shards,
             BlockConsumer consume, OutcomeHandler handler);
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
  void consume_stripe(const Stripe& stripe);

  const Environment& environment_;
  FileServer& local_server_;
  std::deque<std::shared_ptr<Shard>> shards_;  // those with stripes that are not yet requested
  std::deque<Stripe> stripes_;                 // requested and not consumed
  std::uint64_t first_stripe_id_ = 0;
  std::uint64_t window_byte_count_ = 0;  // one piece of each of stripes_
  Bytes recycled_buffer_;
  Bytes decompression_buffer_;
  Outcome failure_;
  BlockConsumer consume_;
  OutcomeHandler handler_;
};

}  // namespace libra::storage
