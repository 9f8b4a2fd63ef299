#include "storage/stripe_fetcher.h"

#include <algorithm>

namespace libra::storage {

void StripeFetcher::start(const CommitRecord& checkpoint, const CopyMap& copies, const std::vector<FileId>& shards,
                          BlockConsumer consume, OutcomeHandler handler) {
  failure_.reset();
  consume_ = std::move(consume);
  handler_ = std::move(handler);
  const int node_index = environment_.options.node_index;
  for (const FileId& shard : shards) {
    const std::vector<FileId> files = copies.select_sources(checkpoint, shard);
    std::vector<int> source_nodes(files.size());
    std::ranges::transform(files, source_nodes.begin(), [&](const FileId& file) {
      return local_server_.has_file(file) ? node_index : *copies.files.at(file).source;
    });
    shards_.push_back(std::make_shared<Shard>(Shard{shard, files, source_nodes, {checkpoint, shard.rank, files}}));
  }
  environment_.scheduler.post_task([this] { advance(); });
}

void StripeFetcher::handle_reply(const ReadReply& reply, ByteView payload) {
  Stripe& stripe = stripes_.at(reply.stripe_id - first_stripe_id_);
  merge(failure_, reply.failure);
  if (!failure_) {
    failure_ = capture_failure([&] {
      const ByteView piece = decompress_block({reply.encoding, payload}, decompression_buffer_);
      LIBRA_ASSERT(piece.size() * stripe.shard->files.size() == stripe.pieces.size());
      std::copy(piece.begin(), piece.end(), stripe.pieces.begin() + reply.piece_index * piece.size());
    });
  }
  --stripe.missing_piece_count;
  advance();
}

// After a failure it only waits for the open requests.
void StripeFetcher::advance() {
  for (; !stripes_.empty() && stripes_.front().missing_piece_count == 0; ++first_stripe_id_) {
    Stripe& stripe = stripes_.front();
    if (!failure_) consume_stripe(stripe);
    window_byte_count_ -= stripe.pieces.size() / stripe.shard->files.size();
    recycled_buffer_ = std::move(stripe.pieces);
    stripes_.pop_front();
  }
  if (failure_) shards_.clear();
  while (!shards_.empty() && window_byte_count_ < environment_.options.window_size) request_stripe();
  if (!stripes_.empty()) return;
  recycled_buffer_ = Bytes();
  std::exchange(handler_, nullptr)(std::move(failure_));
}

void StripeFetcher::request_stripe() {
  const std::shared_ptr<Shard> shard = shards_.front();
  const ByteRange range = shard->assembler.get_range(shard->requested_stripe_count++);
  if (shard->requested_stripe_count == shard->assembler.get_stripe_count()) shards_.pop_front();
  const std::uint64_t stripe_id = first_stripe_id_ + stripes_.size();
  recycled_buffer_.resize(range.byte_count * shard->files.size());
  stripes_.push_back({shard, std::exchange(recycled_buffer_, {}), shard->files.size()});
  window_byte_count_ += range.byte_count;
  for (std::uint32_t piece_index = 0; piece_index < shard->files.size(); ++piece_index) {
    const ReadRequest request{stripe_id, piece_index, shard->files[piece_index], range};
    const int source = shard->source_nodes[piece_index];
    if (source != environment_.options.node_index) {
      send_to_peer(environment_.network, source, request);
      continue;
    }
    environment_.scheduler.post_task([this, source, request] {
      const auto [reply, payload] = local_server_.read_range(source, request);
      handle_reply(reply, payload);
    });
  }
}

void StripeFetcher::consume_stripe(const Stripe& stripe) {
  failure_ = capture_failure([&] {
    stripe.shard->assembler.append_stripe(stripe.pieces, [&](ByteView block) { consume_(stripe.shard->id, block); });
  });
}

}  // namespace libra::storage
