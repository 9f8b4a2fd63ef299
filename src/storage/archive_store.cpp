#include "storage/archive_store.h"

#include <limits>

#include "storage/removal_record.h"
#include "storage/retention.h"

namespace libra::storage {
namespace {

constexpr const char* kRemovalSuffix = ".being-removed";
constexpr Generation kMaxGeneration = std::numeric_limits<Generation>::max();
constexpr Version kMaxVersion = std::numeric_limits<Version>::max();

// It differs from the temporary path that the storage thread uses for the same file.
std::string get_temporary_path(const std::string& directory, const std::string& name) {
  return join_path(directory, "copy-" + name + kTemporarySuffix);
}

bool has_commit_file(const SeriesInventory& series) {
  return !series.commits.empty() || !series.damaged_commits.empty() || !series.given_up_commits.empty();
}

// Whether `series` records a discard that `attempt` does not, or may be about to discard the series of `attempt`.
bool has_other_discards(const SeriesInventory& series, const AttemptRecord& attempt) {
  return series.pending_discards.contains(attempt.series) ||
         !std::ranges::includes(attempt.discarded_series, series.discarded_series);
}

// `path` is the directory of a checkpoint or of a series.
bool contains_commit_file(Disk& disk, const std::string& path) {
  return std::ranges::any_of(disk.list_directory(path), [&](const std::string& name) {
    return name == kCommitFileName ||
           (parse_checkpoint_name(name) && contains_commit_file(disk, join_path(path, name)));
  });
}

// Another job may commit in `path` at any time, but not once it has its temporary name. `path` may already have that,
// after an interrupted call. Ignores errors.
void remove_unless_committed(Disk& disk, const std::string& path) {
  const bool is_renamed = path.ends_with(kRemovalSuffix);
  const std::string original_path = is_renamed ? path.substr(0, path.rfind(kRemovalSuffix)) : path;
  const std::string temporary_path = original_path + kRemovalSuffix;
  // Some file systems need space for the new name.
  const bool is_in_place = !is_renamed && capture_failure([&] { disk.rename_file(path, temporary_path); });
  capture_failure([&] {
    const std::string& current_path = is_in_place ? path : temporary_path;
    if (!contains_commit_file(disk, current_path)) return disk.remove_path(current_path);
    if (!is_in_place) disk.rename_file(temporary_path, original_path);
    disk.sync_directory(path.substr(0, path.rfind('/')));
  });
}

// The checkpoints that stay while `version` is copied.
std::set<Version> list_kept_versions(const SeriesInventory& series, Version version) {
  std::set<Version> kept_versions;
  for (const auto& [other, text] : series.damaged_commits) kept_versions.insert(other);
  const std::vector<Version> valid_versions = series.list_valid_versions();
  const auto last = std::ranges::find_if(valid_versions, [&](Version other) { return other < version; });
  if (last != valid_versions.end()) {
    const auto previous = series.find_previous_checkpoint(series.commits.at(*last));
    kept_versions.insert({*last, previous.value_or(KeptCheckpoint()).version});
  }
  return kept_versions;
}

[[noreturn]] void throw_concurrent_use() {
  throw_error(ErrorClass::kOther, "another job has resumed from it since this job read it");
}

}  // namespace

Inventory ArchiveStore::scan_records() const {
  Inventory inventory;
  inventory.scan_node_directory(disk_, directory_);
  return inventory;
}

void ArchiveStore::check_exists() const {
  if (!disk_.list_directory(directory_).empty()) return;
  throw DamageError(format_text("an earlier job has sealed {}, which is now deleted or not mounted", directory_));
}

void ArchiveStore::remove_stale_seal(const AttemptRecord& attempt) {
  check_exists();
  if (scan_records().series[attempt.series].is_sealed())
    remove_seals({attempt.series, attempt.generation, attempt.job_id}, true);
}

void ArchiveStore::check_has_no_later_checkpoint(const AttemptRecord& attempt) const {
  const SeriesInventory series = scan_records().series[attempt.series];
  const Version version = series.get_last_version();
  if (version <= attempt.void_range.base || attempt.rollbacks.contains(version)) return;
  throw_error(ErrorClass::kIo, "it holds the later checkpoint of {}, which needs that option",
              series.commits.at(version).describe());
}

void ArchiveStore::remove_seals(const AttemptRecord& attempt, bool was_sealed) {
  const Inventory inventory = scan_records();
  const auto entry = inventory.series.find(attempt.series);
  const SeriesInventory own_series = entry == inventory.series.end() ? SeriesInventory() : entry->second;
  // The job has already been here, under another spelling of the path.
  if (!was_sealed && own_series.max_generation == attempt.generation &&
      own_series.attempts.contains({attempt.generation, attempt.job_id}))
    return;
  if (own_series.max_generation >= attempt.generation || (was_sealed && own_series.seals.empty()))
    throw_concurrent_use();
  bool is_affected = false;
  int seal_count = 0;
  for (const auto& [id, series] : inventory.series) {
    if (id != attempt.series && !attempt.pending_discards.contains(id) && !attempt.discarded_series.contains(id))
      continue;
    is_affected = true;
    for (const std::string& name : disk_.list_directory(get_series_path(id))) {
      if (parse_checkpoint_name(name)) seal_count += rename_seals(attempt, join_path(get_series_path(id), name));
    }
  }
  if (was_sealed && seal_count == 0) throw_concurrent_use();
  for (const auto& [id, series] : inventory.series) {
    if (id != attempt.series && series.pending_discards.contains(attempt.series) && !has_commit_file(series))
      remove_attempt_records(id);
  }
  if (!is_affected || !capture_failure([&] { write_attempt_record(attempt); })) return;
  // Without that record, the checkpoints that the job has given up would remain valid.
  for (const auto& [version, record] : own_series.commits) {
    if (!attempt.rollbacks.contains(version)) continue;
    const std::string path = get_checkpoint_path(directory_, attempt.series, version);
    disk_.rename_file(join_path(path, kCommitFileName), join_path(path, kGivenUpCommitFileName));
    disk_.sync_directory(path);
  }
}

void ArchiveStore::remove_attempt_records(SeriesId series) {
  for (const std::string& name : disk_.list_directory(get_series_path(series))) {
    if (!parse_attempt_name(name)) continue;
    const std::string path = join_path(get_series_path(series), name);
    disk_.remove_path(join_path(path, kAttemptFileName));
    disk_.sync_directory(path);
  }
}

// Of several jobs that rename one file, exactly one succeeds.
int ArchiveStore::rename_seals(const AttemptRecord& attempt, const std::string& checkpoint_path) {
  int seal_count = 0;
  for (const std::string& name : disk_.list_directory(checkpoint_path)) {
    if (!parse_unseal_name(name) && !parse_seal_name(name)) continue;
    on_progress_();
    const Outcome failure = capture_failure([&] {
      disk_.rename_file(join_path(checkpoint_path, name),
                        join_path(checkpoint_path, format_unseal_name(attempt.generation, attempt.job_id)));
    });
    if (failure && std::ranges::count(disk_.list_directory(checkpoint_path), name) == 0) throw_concurrent_use();
    // Some file systems need space for the new name.
    if (failure) disk_.remove_path(join_path(checkpoint_path, name));
    disk_.sync_directory(checkpoint_path);
    if (parse_seal_name(name)) ++seal_count;
  }
  return seal_count;
}

void ArchiveStore::fetch_shard(const CommitRecord& checkpoint, const FileId& shard,
                               const std::string& temporary_directory, const std::string& destination) {
  const std::string path = get_checkpoint_path(directory_, checkpoint.series, checkpoint.version);
  const std::string name = checkpoint.get_file_name(shard);
  const Outcome failure = capture_failure(
      [&] { copy_shard(open_stored_file(disk_, path, checkpoint, shard), name, temporary_directory, destination); });
  if (!failure) return;
  if (std::ranges::count(disk_.list_directory(path), name) == 0) throw DamageError(failure->text);
  failure->rethrow();
}

void ArchiveStore::store_shard(const AttemptRecord& attempt, const CommitRecord& checkpoint, const FileId& shard,
                               std::shared_ptr<const ReadableFile> contents,
                               const std::optional<CommitRecord>& link_source) {
  if (is_intact(checkpoint, shard) || (link_source && link_shard(attempt, checkpoint, shard, *link_source))) return;
  on_progress_();
  copy_shard({std::move(contents), checkpoint.get_digest(shard), checkpoint.block_size},
             checkpoint.get_file_name(shard), create_attempt_directory(attempt),
             get_checkpoint_path(directory_, checkpoint.series, checkpoint.version));
}

bool ArchiveStore::is_intact(const CommitRecord& checkpoint, const FileId& shard) {
  const std::string path = get_checkpoint_path(directory_, checkpoint.series, checkpoint.version);
  return !capture_failure([&] {
    for (BlockReader reader = open_stored_file(disk_, path, checkpoint, shard); !reader.is_at_end(); on_progress_())
      reader.read_block();
  });
}

// The archive has no redundancy, so it reads the earlier file before another checkpoint depends on that.
bool ArchiveStore::link_shard(const AttemptRecord& attempt, const CommitRecord& checkpoint, const FileId& shard,
                              const CommitRecord& link_source) {
  if (shard.layer == kTopLayer) return false;
  const std::vector<FileId> candidates = link_source.list_shard_files(shard.rank);
  const auto source = std::ranges::find(candidates, checkpoint.get_digest(shard),
                                        std::bind_front(&CommitRecord::get_digest, &link_source));
  if (source == candidates.end() || !is_intact(link_source, *source)) return false;
  const std::string name = checkpoint.get_file_name(shard);
  return !capture_failure([&] {
    const std::string temporary_path =
        join_path(create_attempt_directory(attempt), kLinkPrefix + name + kTemporarySuffix);
    disk_.remove_path(temporary_path);
    disk_.link_file(join_path(get_checkpoint_path(directory_, link_source.series, link_source.version),
                              link_source.get_file_name(*source)),
                    temporary_path);
    publish_file(temporary_path, get_checkpoint_path(directory_, checkpoint.series, checkpoint.version), name);
  });
}

void ArchiveStore::check_is_current(const AttemptRecord& attempt) const {
  Inventory inventory = scan_records();
  if (inventory.list_discarded_series().contains(attempt.series))
    throw_error(ErrorClass::kIo, "another job has taken {} with --discard-checkpoints", directory_);
  AttemptRecord record = attempt;
  capture_failure(
      [&] { record = read_attempt_record(disk_, get_attempt_path(attempt), attempt.series, attempt.generation); });
  const Generation decided_generation = get_generation(inventory.series[attempt.series].void_range.horizon);
  if (decided_generation > attempt.generation ||
      (decided_generation == attempt.generation && record.job_id != attempt.job_id))
    throw_error(ErrorClass::kIo, "another job has resumed from {}", directory_);
}

AttemptRecord ArchiveStore::remove_foreign_discards(AttemptRecord attempt) const {
  const Inventory inventory = scan_records();
  std::set<SeriesId> recorded_ids = inventory.list_discarded_series();
  for (const auto& [id, series] : inventory.series) {
    recorded_ids.insert(series.pending_discards.begin(), series.pending_discards.end());
    if (series.unsealing_job_ids.contains(attempt.job_id)) recorded_ids.insert(id);
  }
  std::erase_if(attempt.discarded_series,
                [&](SeriesId id) { return inventory.has_checkpoint(id) && !recorded_ids.contains(id); });
  return attempt;
}

void ArchiveStore::free_space(const AttemptRecord& attempt, Version version) {
  Inventory inventory = scan_records();
  SeriesInventory& own_series = inventory.series[attempt.series];
  own_series.add_attempt(attempt);
  remove_unneeded_files(attempt.series, attempt.generation, version, list_kept_versions(own_series, version));
  const std::set<SeriesId> restored_ids = read_removal_record(disk_, directory_, attempt.series);
  for (const auto& [id, series] : inventory.series) {
    if (id == attempt.series) continue;
    if (has_commit_file(series)) {
      // The commit of this copy deletes all of it, but an interrupted copy may have left too little space for that.
      if (attempt.discarded_series.contains(id) && !restored_ids.contains(id))
        remove_unneeded_files(id, kMaxGeneration, kMaxVersion, list_kept_versions(series, kMaxVersion));
      continue;
    }
    for (const std::string& name : disk_.list_directory(get_series_path(id))) {
      if (parse_checkpoint_name(name) || name.ends_with(kRemovalSuffix))
        remove_unless_committed(disk_, join_path(get_series_path(id), name));
    }
    remove_unneeded_files(id, kMaxGeneration, 0, {});
  }
  for (const std::string& name : disk_.list_directory(directory_)) {
    if (name.ends_with(kRemovalSuffix) && parse_series_name(name.substr(0, name.rfind(kRemovalSuffix))))
      remove_unless_committed(disk_, join_path(directory_, name));
  }
}

// The attempt records stay, since they may void checkpoints or discard other series.
void ArchiveStore::remove_unneeded_files(SeriesId series, Generation generation, Version horizon,
                                         const std::set<Version>& kept_versions) {
  for (const std::string& name : disk_.list_directory(get_series_path(series))) {
    if (!is_obsolete_name(name, generation, horizon, kept_versions)) continue;
    const std::string path = join_path(get_series_path(series), name);
    if (parse_checkpoint_name(name)) remove_committed_directory(disk_, path);
    for (const std::string& entry : disk_.list_directory(path)) {
      if (entry.ends_with(kTemporarySuffix)) disk_.remove_path(join_path(path, entry));
    }
  }
}

void ArchiveStore::write_attempt_record(const AttemptRecord& attempt) {
  write_record(attempt, encode_record(attempt), create_attempt_directory(attempt), kAttemptFileName);
  update_discard_times(disk_, get_series_path(attempt.series), attempt.discard_times);
}

// A network file system may answer a listing from its cache, but not an open.
void ArchiveStore::write_commit_record(const AttemptRecord& attempt, const CommitRecord& checkpoint) {
  const std::string path = get_checkpoint_path(directory_, checkpoint.series, checkpoint.version);
  for (const FileId& shard : checkpoint.list_shard_files()) {
    on_progress_();
    if (const Outcome failure = capture_failure([&] { open_stored_file(disk_, path, checkpoint, shard); }))
      throw_error(ErrorClass::kIo, "{}; all nodes must share --archive-dir", failure->text);
  }
  write_record(attempt, encode_record(checkpoint), path, kCommitFileName);
}

// A seal counts only if its generation is the highest.
void ArchiveStore::write_seal(const AttemptRecord& attempt, Version version) {
  if (scan_records().series[attempt.series].max_generation > attempt.generation) {
    throw_error(ErrorClass::kIo,
                "{} stays unsealed, since another job has resumed this run meanwhile, perhaps from a copy of "
                "--checkpoint-dir; to continue this job instead, pass --allow-older-checkpoint once",
                directory_);
  }
  const std::string path = get_checkpoint_path(directory_, attempt.series, version);
  write_record(attempt, {}, path, format_seal_name(attempt.generation));
  // Another job may have moved the directory away just before the commit, and a write creates it again.
  const Outcome failure = capture_failure([&] {
    for (const std::string& name : {std::string(kCommitFileName), format_shard_name(0)})
      disk_.open_file(join_path(path, name));
  });
  if (!failure) return;
  capture_failure([&] { disk_.remove_path(join_path(path, format_seal_name(attempt.generation))); });
  throw_error(ErrorClass::kIo, "{}; give each job an --archive-dir of its own", failure->text);
}

void ArchiveStore::remove_incomplete_copies(const AttemptRecord& attempt, Version version) {
  const SeriesInventory series = scan_records().series[attempt.series];
  if (series.max_generation > attempt.generation) return;  // A later attempt may be copying the same version.
  for (const Version other : series.uncommitted_versions) {
    if (other <= version) remove_committed_directory(disk_, get_checkpoint_path(directory_, attempt.series, other));
  }
}

void ArchiveStore::remove_obsolete_files(const AttemptRecord& attempt, const std::optional<CommitRecord>& checkpoint) {
  Inventory inventory = scan_records();
  remove_other_series(attempt, inventory);
  if (!checkpoint) return;
  const SeriesInventory& series = inventory.series[attempt.series];
  const std::optional<KeptCheckpoint> previous = series.find_previous_checkpoint(*checkpoint);
  const std::string path = get_series_path(attempt.series);
  for (const std::string& name : disk_.list_directory(path)) {
    if (is_obsolete_name(name, attempt.generation, checkpoint->version, {previous ? previous->version : 0}))
      remove_committed_directory(disk_, join_path(path, name));
  }
}

void ArchiveStore::remove_other_series(const AttemptRecord& attempt, const Inventory& inventory) {
  const std::set<SeriesId> restored_ids = read_removal_record(disk_, directory_, attempt.series);
  for (const auto& [id, series] : inventory.series) {
    if (id == attempt.series || restored_ids.contains(id)) continue;
    const bool is_discarded = attempt.discarded_series.contains(id);
    if (!is_discarded && (has_commit_file(series) || has_other_discards(series, attempt))) continue;
    (is_discarded ? remove_committed_directory : remove_unless_committed)(disk_, get_series_path(id));
    disk_.remove_path(join_path(directory_, format_removal_name(id)));
  }
  update_removal_record(disk_, directory_, attempt);
}

std::string ArchiveStore::get_attempt_path(const AttemptRecord& attempt) const {
  return join_path(get_series_path(attempt.series), format_attempt_name(attempt.generation));
}

std::string ArchiveStore::create_attempt_directory(const AttemptRecord& attempt) {
  std::string path = get_attempt_path(attempt);
  for (const std::string& directory : {directory_, get_series_path(attempt.series), path}) create_directory(directory);
  return path;
}

void ArchiveStore::create_directory(const std::string& path) {
  disk_.create_directory(path);
  disk_.sync_directory(path.substr(0, path.rfind('/')));
}

void ArchiveStore::copy_shard(BlockReader reader, const std::string& name, const std::string& temporary_directory,
                              const std::string& destination) {
  const std::string temporary_path = get_temporary_path(temporary_directory, name);
  const Outcome failure = capture_failure([&] {
    const std::unique_ptr<WritableFile> file = disk_.create_file(temporary_path);
    file->disable_caching();
    for (; !reader.is_at_end(); on_progress_()) file->append_bytes(reader.read_block());
    file->close(Durability::kDurable);
    publish_file(temporary_path, destination, name);
  });
  if (!failure) return;
  capture_failure([&] { disk_.remove_path(temporary_path); });
  failure->rethrow();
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
