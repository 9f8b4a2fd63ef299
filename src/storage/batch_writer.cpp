#include "storage/batch_writer.h"

namespace libra::storage {
namespace {

// Where new pages are expensive, as on a virtual machine that returns free memory to its host, allocating them would
// take half of a save's time (journal/erasure-coding.md). The allowance covers a preemption.
bool is_caching_cheap(std::uint64_t byte_count, Duration write_duration) {
  constexpr double kMinBytesPerSecond = 500e6;
  constexpr double kAllowanceS = 0.05;
  return convert_to_seconds(write_duration) <= kAllowanceS + static_cast<double>(byte_count) / kMinBytesPerSecond;
}

}  // namespace

void BatchWriter::append_bytes(int source, const FileId& file, ByteView bytes) {
  Batch& batch = batches_[source];
  if (batch.failure) return;
  batch.failure = environment_.run_locally([&] {
    if (file != batch.current_file) open_file(batch, file);
    if (batch.is_slow || !is_caching_shards_ || !file.is_shard()) batch.files.back()->disable_caching();
    const TimePoint start_time = environment_.scheduler.get_time();
    batch.files.back()->append_bytes(bytes);
    batch.write_duration += environment_.scheduler.get_time() - start_time;
    batch.byte_count += bytes.size();
    batch.is_slow |= !is_caching_cheap(batch.byte_count, batch.write_duration);
  });
}

Outcome BatchWriter::finish_batch(int source, const BatchEnd& end) {
  Batch batch = std::move(batches_[source]);
  batches_.erase(source);
  if (end.is_complete && !batch.failure && !batch.files.empty()) {
    batch.failure = environment_.run_locally([&] {
      for (const auto& file : batch.files) file->close(Durability::kDurable);
      store_.publish_files(end.version, batch.file_names);
    });
    if (!batch.failure) return std::nullopt;
  }
  batch.files.clear();
  for (const std::string& name : batch.file_names) store_.remove_temporary_file(name);
  return batch.failure;
}

// A fragment can arrive before this node's ranks save, and the space of the discarded files must be free for it.
void BatchWriter::open_file(Batch& batch, const FileId& file) {
  if (batch.file_names.empty()) {
    store_.repair_attempt_directory();
    store_.apply_pending_discards();
  }
  batch.current_file = file;
  batch.file_names.push_back(format_file_name(file, store_.get_attempt().generation));
  batch.files.push_back(store_.create_temporary_file(batch.file_names.back()));
}

}  // namespace libra::storage
