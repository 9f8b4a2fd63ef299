#include "storage/archive_store.h"

#include "storage/retention.h"

namespace libra::storage {
namespace {

// It differs from the temporary path that the storage thread uses for the same file.
std::string get_temporary_path(const std::string& directory, const std::string& name) {
  return join_path(directory, "copy-" + name + kTemporarySuffix);
}

}  // namespace

Inventory ArchiveStore::scan_records() const {
  Inventory inventory;
  inventory.scan_node_directory(disk_, directory_);
  return inventory;
}

void ArchiveStore::check_has_no_later_checkpoint(const AttemptRecord& attempt) const {
  const SeriesInventory series = scan_records().series[attempt.series];
  const Version version = series.get_last_version();
  if (version <= attempt.void_range.base || attempt.rollbacks.contains(version)) return;
  throw_error(ErrorClass::kIo, "it holds the later checkpoint of step {}, which needs that option",
              series.commits.at(version).step);
}

void ArchiveStore::remove_seals(const AttemptRecord& attempt) {
  const Inventory inventory = scan_records();
  for (const auto& [id, series] : inventory.series) {
    if (id != attempt.series && !attempt.pending_discards.contains(id)) continue;
    for (const auto& [version, generation] : series.seals) {
      const std::string path = get_checkpoint_path(directory_, id, version);
      on_progress_();
      disk_.remove_path(join_path(path, format_seal_name(generation)));
      disk_.sync_directory(path);
    }
  }
  if (!inventory.series.contains(attempt.series) || !capture_failure([&] { write_attempt_record(attempt); })) return;
  // Without that record, the checkpoints that the job has given up would remain valid.
  for (const auto& [version, record] : inventory.series.at(attempt.series).commits) {
    if (!attempt.rollbacks.contains(version)) continue;
    const std::string path = get_checkpoint_path(directory_, attempt.series, version);
    disk_.remove_path(join_path(path, kCommitFileName));
    disk_.sync_directory(path);
  }
}

void ArchiveStore::fetch_shard(const CommitRecord& checkpoint, int rank, const std::string& temporary_directory,
                               const std::string& destination) {
  const std::string path = get_checkpoint_path(directory_, checkpoint.series, checkpoint.version);
  copy_shard(open_stored_file(disk_, path, checkpoint, {rank}), rank, temporary_directory, destination);
}

void ArchiveStore::store_shard(const AttemptRecord& attempt, const CommitRecord& checkpoint, int rank,
                               std::shared_ptr<const ReadableFile> shard) {
  const std::string path = get_checkpoint_path(directory_, checkpoint.series, checkpoint.version);
  const Outcome damage = capture_failure([&] {
    for (BlockReader reader = open_stored_file(disk_, path, checkpoint, {rank}); !reader.is_at_end(); on_progress_())
      reader.read_block();
  });
  if (!damage) return;
  on_progress_();
  copy_shard({std::move(shard), checkpoint.shards[rank], checkpoint.block_size}, rank,
             create_attempt_directory(attempt), path);
}

void ArchiveStore::write_attempt_record(const AttemptRecord& attempt) {
  write_record(attempt, encode_record(attempt), create_attempt_directory(attempt), kAttemptFileName);
}

// A network file system may answer a listing from its cache, but not an open.
void ArchiveStore::write_commit_record(const AttemptRecord& attempt, const CommitRecord& checkpoint) {
  const std::string path = get_checkpoint_path(directory_, checkpoint.series, checkpoint.version);
  for (int rank = 0; rank < checkpoint.get_rank_count(); ++rank) {
    on_progress_();
    if (const Outcome failure = capture_failure([&] { open_stored_file(disk_, path, checkpoint, {rank}); }))
      throw_error(ErrorClass::kIo, "{}; all nodes must share --archive-dir", failure->text);
  }
  write_record(attempt, encode_record(checkpoint), path, kCommitFileName);
}

void ArchiveStore::write_seal(const AttemptRecord& attempt, Version version) {
  write_record(attempt, {}, get_checkpoint_path(directory_, attempt.series, version),
               format_seal_name(attempt.generation));
}

void ArchiveStore::remove_incomplete_copies(const AttemptRecord& attempt, Version version) {
  const SeriesInventory series = scan_records().series[attempt.series];
  if (series.max_generation > attempt.generation) return;  // A later attempt may be copying the same version.
  for (const Version other : series.uncommitted_versions) {
    if (other <= version) remove_committed_directory(disk_, get_checkpoint_path(directory_, attempt.series, other));
  }
}

void ArchiveStore::remove_obsolete_files(const AttemptRecord& attempt, const std::optional<CommitRecord>& checkpoint) {
  for (const SeriesId id : attempt.discarded_series) remove_committed_directory(disk_, get_series_path(id));
  if (!checkpoint) return;
  const SeriesInventory series = scan_records().series[attempt.series];
  const std::optional<KeptCheckpoint> previous = series.find_previous_checkpoint(*checkpoint);
  const std::string path = get_series_path(attempt.series);
  for (const std::string& name : disk_.list_directory(path)) {
    if (is_obsolete_name(name, attempt.generation, checkpoint->version, {previous ? previous->version : 0}))
      remove_committed_directory(disk_, join_path(path, name));
  }
}

std::string ArchiveStore::create_attempt_directory(const AttemptRecord& attempt) {
  std::string path = join_path(get_series_path(attempt.series), format_attempt_name(attempt.generation));
  for (const std::string& directory : {directory_, get_series_path(attempt.series), path}) create_directory(directory);
  return path;
}

void ArchiveStore::create_directory(const std::string& path) {
  disk_.create_directory(path);
  disk_.sync_directory(path.substr(0, path.rfind('/')));
}

void ArchiveStore::copy_shard(BlockReader reader, int rank, const std::string& temporary_directory,
                              const std::string& destination) {
  const std::string temporary_path = get_temporary_path(temporary_directory, format_shard_name(rank));
  const Outcome failure = capture_failure([&] {
    const std::unique_ptr<WritableFile> file = disk_.create_file(temporary_path);
    file->disable_caching();
    for (; !reader.is_at_end(); on_progress_()) file->append_bytes(reader.read_block());
    file->close(Durability::kDurable);
    publish_file(temporary_path, destination, format_shard_name(rank));
  });
  if (!failure) return;
  capture_failure([&] { disk_.remove_path(temporary_path); });
  throw failure->convert_to_error();
}

void ArchiveStore::write_record(const AttemptRecord& attempt, ByteView record, const std::string& destination,
                                const std::string& name) {
  const std::string temporary_path = get_temporary_path(create_attempt_directory(attempt), name);
  disk_.write_file(temporary_path, record, Durability::kDurable);
  publish_file(temporary_path, destination, name);
}

void ArchiveStore::publish_file(const std::string& temporary_path, const std::string& destination,
                                const std::string& name) {
  create_directory(destination);
  on_progress_();
  disk_.rename_file(temporary_path, join_path(destination, name));
  disk_.sync_directory(destination);
}

}  // namespace libra::storage
