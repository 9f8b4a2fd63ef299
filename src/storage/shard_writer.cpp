#include "storage/shard_writer.h"

namespace libra::storage {

void ShardWriter::write_block(int source, int rank, const EncodedBlock& block) {
  Batch& batch = batches_[source];
  if (batch.failure) return;
  batch.failure = capture_failure([&] {
    if (rank != batch.current_rank) open_shard(batch, rank);
    batch.files.back()->append_bytes(decompress_block(block, decompression_buffer_));
  });
}

Outcome ShardWriter::finish_batch(int source, const BatchEnd& end) {
  Batch batch = std::move(batches_[source]);
  batches_.erase(source);
  if (end.is_complete && !batch.failure) {
    batch.failure = capture_failure([&] {
      for (const auto& file : batch.files) file->close(Durability::kDurable);
      store_.publish_files(end.version, batch.file_names);
    });
    if (!batch.failure) return std::nullopt;
  }
  for (const std::string& name : batch.file_names) store_.remove_temporary_file(name);
  return batch.failure;
}

// A replica can arrive before this node's ranks save, and the space of the discarded files must be free for it.
void ShardWriter::open_shard(Batch& batch, int rank) {
  if (batch.file_names.empty()) {
    store_.repair_attempt_directory();
    store_.apply_pending_discards();
  }
  batch.current_rank = rank;
  batch.file_names.push_back(format_shard_name(rank));
  batch.files.push_back(store_.create_temporary_file(batch.file_names.back()));
  if (!is_caching_) batch.files.back()->disable_caching();
}

}  // namespace libra::storage
