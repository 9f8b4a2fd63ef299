#include "storage/batch_writer.h"

#include <algorithm>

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

BatchWriter::BatchWriter(const Environment& environment, BatchWriter& main_writer)
    : environment_(environment),
      store_(main_writer.store_),
      lane_(LaneState{main_writer, main_writer.get_generation(), store_.get_attempt_path()}),
      is_caching_shards_(true) {}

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
  Batch batch = take_batch(source, end);
  finish_batches({&batch, 1});
  return batch.failure;
}

void BatchWriter::post_batch_end(int source, const BatchEnd& end, std::function<void(const Outcome&)> handler) {
  const auto batch = std::make_shared<Batch>(take_batch(source, end));
  batch->handler = std::move(handler);
  if (!lane_) return post_ended_batch(std::move(*batch));
  batch->handler = [this, handler = std::move(batch->handler)](const Outcome& failure) {
    environment_.scheduler.post_task([handler, failure] { handler(failure); });
  };
  BatchWriter& main_writer = lane_->main_writer;
  main_writer.environment_.scheduler.post_task(
      [&main_writer, batch] { main_writer.post_ended_batch(std::move(*batch)); });
}

void BatchWriter::post_ended_batch(Batch batch) {
  ended_batches_.push_back(std::move(batch));
  if (ended_batches_.size() > 1) return;
  environment_.scheduler.post_task([this] {
    std::vector<Batch> batches = std::exchange(ended_batches_, {});
    finish_batches(batches);
    for (const Batch& batch : batches) batch.handler(batch.failure);
  });
}

BatchWriter::Batch BatchWriter::take_batch(int source, const BatchEnd& end) {
  Batch batch = std::move(batches_[source]);
  batches_.erase(source);
  batch.end = end;
  return batch;
}

void BatchWriter::finish_batches(std::span<Batch> batches) {
  std::map<Version, std::vector<Batch*>> groups;
  for (Batch& batch : batches) {
    if (batch.end.is_complete && !batch.failure && !batch.files.empty()) groups[batch.end.version].push_back(&batch);
  }
  for (const auto& group : groups) {
    const Outcome failure = environment_.run_locally([&] {
      sync_files(group.second);
      std::vector<std::string> names;
      for (const Batch* batch : group.second) std::ranges::copy(batch->file_names, std::back_inserter(names));
      store_.publish_files(group.first, names);
    });
    for (Batch* batch : group.second) batch->failure = failure;
  }
  for (Batch& batch : batches) {
    batch.files.clear();
    if (batch.end.is_complete && !batch.failure) continue;
    for (const std::string& name : batch.file_names) store_.remove_temporary_file(name);
  }
}

// Syncs that overlap share the file system's commits and the disk's cache flushes.
void BatchWriter::sync_files(const std::vector<Batch*>& batches) const {
  std::vector<WritableFile*> files;
  for (const Batch* batch : batches) {
    for (const auto& file : batch->files) files.push_back(file.get());
  }
  for (WritableFile* file : files) file->start_writeback();
  Scheduler& scheduler = environment_.scheduler;
  scheduler.run_in_parallel(static_cast<int>(files.size()), scheduler.get_thread_count(),
                            [&](int index) { files[index]->close(Durability::kDurable); });
}

// A fragment can arrive before this node's ranks save, and the space of the discarded files must be free for it.
void BatchWriter::open_file(Batch& batch, const FileId& file) {
  if (batch.file_names.empty() && !lane_) store_.prepare_for_files();
  if (batch.files.size() >= environment_.options.max_unsynced_file_count) {
    sync_files({&batch});
    batch.files.clear();
  }
  batch.current_file = file;
  const std::string& name = batch.file_names.emplace_back(format_file_name(file, get_generation()));
  batch.files.push_back(lane_ ? environment_.disk.create_file(join_path(lane_->attempt_path, name + kTemporarySuffix))
                              : store_.create_temporary_file(name));
}

}  // namespace libra::storage
