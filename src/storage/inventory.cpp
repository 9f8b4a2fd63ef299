#include "storage/inventory.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "storage/first_save.h"
#include "storage/removal_record.h"

namespace libra::storage {
namespace {

// The rollbacks count together with the void range: a decision that did not know of an interrupted rollback cancels it.
void merge_decision(SeriesInventory& series, const VoidRange& range, const RollbackHistory& rollbacks,
                    std::int64_t rollback_time_ns) {
  if (std::tuple(range.horizon, range.base, rollbacks.get_horizon(), rollback_time_ns) <=
      std::tuple(series.void_range.horizon, series.void_range.base, series.rollbacks.get_horizon(),
                 series.rollback_time_ns))
    return;
  series.void_range = range;
  series.rollbacks = rollbacks;
  series.rollback_time_ns = rollback_time_ns;
}

// Call it before merge_decision(). A finish beside the later decision replaces one that this decision has given up.
void merge_finished_version(SeriesInventory& series, Version version, const VoidRange& range,
                            const RollbackHistory& rollbacks) {
  Version& own_version = series.finished_version;
  const bool is_higher_given_up =
      version < own_version
          ? version != 0 && range.horizon >= series.void_range.horizon && rollbacks.contains(own_version)
          : own_version != 0 && series.void_range.horizon >= range.horizon && series.rollbacks.contains(version);
  own_version = is_higher_given_up ? std::min(own_version, version) : std::max(own_version, version);
}

template <typename Key>
void merge_times(std::map<Key, std::int64_t>& times, const std::map<Key, std::int64_t>& other) {
  for (const auto& [key, time_ns] : other) times[key] = std::max(times[key], time_ns);
}

bool has_all_shard_files(const std::vector<std::string>& names, const CommitRecord& checkpoint) {
  const auto is_shard_name = [&](const std::string& name) {
    const std::optional<FileId> file = checkpoint.find_file(name);
    return file && file->is_shard();
  };
  std::size_t file_count = checkpoint.shards.size();
  for (const auto& [layer, base] : checkpoint.layering.bases) file_count += base.files.size();
  return std::cmp_equal(std::ranges::count_if(names, is_shard_name), file_count);
}

void scan_checkpoint(Disk& disk, const std::string& path, SeriesId id, Version version, SeriesInventory& series) {
  const std::vector<std::string> names = disk.list_directory(path);
  for (const std::string& name : names) {
    if (const std::optional<Generation> generation = parse_seal_name(name)) series.seals.emplace(version, *generation);
    if (const auto attempt = parse_unseal_name(name); attempt && attempt->first > get_generation(version)) {
      series.attempts.insert(*attempt);
      series.max_generation = std::max(series.max_generation, attempt->first);
    }
    if (const auto attempt = parse_unseal_name(name)) series.unsealing_job_ids.insert(attempt->second);
    if (const auto digest = parse_finish_name(name)) series.finished_commands.insert(*digest);
    if (const std::optional<Generation> generation = parse_rollback_name(name)) {
      series.last_rollback = std::max(series.last_rollback, {*generation, version});
      series.max_generation = std::max(series.max_generation, *generation);
    }
    if (name == kConfirmationFileName) {
      series.confirmed_versions.insert(version);
      series.last_marked_version = std::max(series.last_marked_version, version);
    }
  }
  if (std::find(names.begin(), names.end(), kCommitFileName) == names.end()) {
    series.uncommitted_versions.insert(version);
    if (std::ranges::count(names, kGivenUpCommitFileName) == 0) return;
    capture_failure([&] {
      series.given_up_commits.emplace(version, read_commit_record(disk, path, id, version, kGivenUpCommitFileName));
    });
  } else if (const Outcome failure =
                 capture_failure([&] { series.add_commit(read_commit_record(disk, path, id, version)); })) {
    series.damaged_commits.emplace(version, failure->text);
  } else if (!has_all_shard_files(names, series.commits.at(version))) {
    series.incomplete_versions.insert(version);
  }
}

// An attempt that was interrupted at its start has a directory without a record.
void scan_attempt(Disk& disk, const std::string& path, SeriesId id, Generation generation, SeriesInventory& series) {
  const auto read_record = [&] { series.add_attempt(read_attempt_record(disk, path, id, generation)); };
  if (!capture_failure(read_record)) return;
  capture_failure([&] {
    if (std::ranges::count(disk.list_directory(path), kAttemptFileName) == 0) return;
    // A running job may have published the record since the first read.
    if (const Outcome failure = capture_failure(read_record))
      series.damaged_attempts.emplace(generation, failure->text);
  });
}

void scan_series(Disk& disk, const std::string& path, SeriesId id, SeriesInventory& series) {
  if (series.example_path.empty()) series.example_path = path;
  for (const std::string& name : disk.list_directory(path)) {
    Generation generation = 0;
    if (const std::optional<Version> version = parse_checkpoint_name(name)) {
      generation = get_generation(*version);
      scan_checkpoint(disk, join_path(path, name), id, *version, series);
    } else if (const std::optional<Generation> attempt = parse_attempt_name(name)) {
      generation = *attempt;
      scan_attempt(disk, join_path(path, name), id, generation, series);
      if (find_unpublished_first_save_file(disk, path, generation))
        series.interrupted_versions.insert(compose_version(generation, 1));
    } else if (name == kDiscardTimesFileName) {
      merge_times(series.discard_times, read_discard_times(disk, path));
    }
    series.max_generation = std::max(series.max_generation, generation);
  }
}

bool has_commit_record(Disk& disk, const std::string& series_path, SeriesId id) {
  SeriesInventory series;
  scan_series(disk, series_path, id, series);
  return !series.commits.empty();
}

void merge_series(SeriesInventory& series, SeriesInventory other) {
  if (series.example_path.empty()) series.example_path = std::move(other.example_path);
  series.job_ids.merge(other.job_ids);
  series.max_generation = std::max(series.max_generation, other.max_generation);
  merge_finished_version(series, other.finished_version, other.void_range, other.rollbacks);
  merge_decision(series, other.void_range, other.rollbacks, other.rollback_time_ns);
  merge_times(series.decision_times_ns, other.decision_times_ns);
  series.started_job_ids.merge(other.started_job_ids);
  series.sealed_archives.merge(other.sealed_archives);
  series.missing_archives.merge(other.missing_archives);
  series.incomplete_versions.merge(other.incomplete_versions);
  series.seals.merge(other.seals);
  series.unsealing_job_ids.merge(other.unsealing_job_ids);
  series.damaged_attempts.merge(other.damaged_attempts);
  series.discarded_series.merge(other.discarded_series);
  series.pending_discards.merge(other.pending_discards);
  for (const auto& [generation, is_set] : other.may_have_confirmed) series.may_have_confirmed[generation] |= is_set;
  for (auto& [version, record] : other.commits) series.add_commit(std::move(record));
  series.damaged_commits.merge(other.damaged_commits);
  series.given_up_commits.merge(other.given_up_commits);
  series.uncommitted_versions.merge(other.uncommitted_versions);
  series.confirmed_versions.merge(other.confirmed_versions);
  series.finished_commands.merge(other.finished_commands);
  series.last_marked_version = std::max(series.last_marked_version, other.last_marked_version);
  merge_times(series.discard_times, other.discard_times);
  series.last_rollback = std::max(series.last_rollback, other.last_rollback);
  series.interrupted_versions.merge(other.interrupted_versions);
  series.attempts.merge(other.attempts);
  merge(series.conflict, std::move(other.conflict));
}

}  // namespace

void SeriesInventory::add_attempt(const AttemptRecord& record) {
  attempts.emplace(record.generation, record.job_id);
  job_ids.insert(record.job_id);
  max_generation = std::max(max_generation, record.generation);
  merge_finished_version(*this, record.finished_version, record.void_range, record.rollbacks);
  merge_decision(*this, record.void_range, record.rollbacks, record.rollback_time_ns);
  merge_times(decision_times_ns,
              {{{record.generation, record.job_id, record.void_range.base}, record.decision_time_ns}});
  if (get_generation(record.void_range.horizon) == record.generation) started_job_ids.insert(record.job_id);
  if (!record.sealed_archive.empty()) sealed_archives.emplace(record.sealed_archive, record.generation);
  missing_archives.insert(record.missing_archives.begin(), record.missing_archives.end());
  discarded_series.insert(record.discarded_series.begin(), record.discarded_series.end());
  merge_times(discard_times, record.discard_times);
  pending_discards.insert(record.pending_discards.begin(), record.pending_discards.end());
  may_have_confirmed[record.generation] |= record.may_have_confirmed;
}

void SeriesInventory::add_commit(CommitRecord record) {
  attempts.emplace(get_generation(record.version), record.job_id);
  job_ids.insert(record.job_id);
  started_job_ids.insert(record.job_id);
  const auto existing = commits.find(record.version);
  if (existing == commits.end()) {
    commits.emplace(record.version, std::move(record));
  } else if (!existing->second.has_same_contents(record)) {
    conflict = Failure{ErrorClass::kIo,
                       format_text("conflicting job ids: jobs {:016x} and {:016x} have each written a {}, of steps {} "
                                   "and {}; keep one continuation, and move {} away wherever it holds the other",
                                   existing->second.job_id, record.job_id, format_checkpoint_name(record.version),
                                   existing->second.step, record.step, format_series_name(record.series))};
  } else if (record.revision > existing->second.revision) {
    existing->second = std::move(record);
  }
}

void SeriesInventory::restore_given_up_commits(std::int64_t step) {
  for (const auto& [version, record] : given_up_commits) {
    if (record.step == step) add_commit(record);
  }
}

bool SeriesInventory::may_be_confirmed(Version version) const {
  if (interrupted_versions.contains(version)) return false;
  const auto entry = may_have_confirmed.find(get_generation(version));
  return !is_void(version) && (entry == may_have_confirmed.end() || entry->second);
}

std::vector<Version> SeriesInventory::list_valid_versions() const {
  std::vector<Version> versions;
  for (const auto& [version, record] : commits) {
    if (!is_void(version)) versions.push_back(version);
  }
  std::reverse(versions.begin(), versions.end());
  return versions;
}

Version SeriesInventory::get_last_version() const {
  const std::vector<Version> versions = list_valid_versions();
  return versions.empty() ? 0 : versions.front();
}

Generation SeriesInventory::get_decided_generation() const {
  return get_generation(std::max(void_range.horizon, get_last_version()));
}

std::int64_t SeriesInventory::find_last_decision_time_ns() const {
  std::int64_t last_time_ns = 0;
  for (const auto& [decision, time_ns] : decision_times_ns) last_time_ns = std::max(last_time_ns, time_ns);
  return last_time_ns;
}

// A job that knows of the rollback has a higher generation.
bool SeriesInventory::has_continued_after_rollback(const CommitRecord& checkpoint) const {
  if (rollback_time_ns == 0 || !rollbacks.contains(checkpoint.version)) return false;
  const auto is_later_use = [&](const auto& entry) {
    const auto& [generation, job_id, base] = entry.first;
    const bool has_saved = generation == get_generation(checkpoint.version) && job_id == checkpoint.job_id;
    return entry.second > rollback_time_ns && generation <= get_generation(rollbacks.get_horizon()) &&
           (has_saved || base == checkpoint.version);
  };
  return checkpoint.get_unix_time_ns() > rollback_time_ns || std::ranges::any_of(decision_times_ns, is_later_use);
}

std::set<Version> SeriesInventory::list_retained_versions() const {
  if (get_last_version() > rollbacks.get_horizon() || void_range.base > rollbacks.get_horizon()) return {};
  return rollbacks.retained_versions;
}

std::optional<KeptCheckpoint> SeriesInventory::find_previous_checkpoint(const CommitRecord& checkpoint) const {
  std::vector<KeptCheckpoint> earlier_checkpoints;
  for (const Version version : list_valid_versions()) {
    if (version < checkpoint.version) earlier_checkpoints.push_back({version, commits.at(version).step});
  }
  return select_previous_checkpoint(checkpoint.step, earlier_checkpoints);
}

// A confirmed save has a commit record on every node, so a node that has its shards without one proves it unconfirmed.
Version SeriesInventory::find_lost_version() const {
  std::set<Version> versions = confirmed_versions;
  for (const auto& [version, text] : damaged_commits) {
    if (!uncommitted_versions.contains(version)) versions.insert(version);
  }
  std::erase_if(versions, [this](Version version) { return is_void(version); });
  return versions.empty() || *versions.rbegin() <= get_last_version() ? 0 : *versions.rbegin();
}

std::optional<std::string> SeriesInventory::find_lost_commit() const {
  const Version version = find_lost_version();
  if (version == 0) return std::nullopt;
  if (damaged_commits.contains(version)) return damaged_commits.at(version);
  return format_text("{} holds an incomplete checkpoint: {}/{} is missing", example_path,
                     format_checkpoint_name(version), kCommitFileName);
}

void Inventory::scan_node_directory(Disk& disk, const std::string& directory) {
  const bool is_archive = directory.ends_with(join_path("", kArchiveName));
  const std::vector<std::string> names = disk.list_directory(directory);
  for (const std::string& name : names) {
    if (const std::optional<SeriesId> discarding_id = parse_removal_name(name)) {
      for (const SeriesId id : read_removal_record(disk, directory, *discarding_id)) {
        const std::string series_name = format_series_name(id);
        if (std::ranges::count(names, series_name) > 0 &&
            has_commit_record(disk, join_path(directory, series_name), id))
          undone_removals.emplace(*discarding_id, id);
      }
    }
    const std::optional<SeriesId> id = parse_series_name(name);
    if (!id) continue;
    SeriesInventory& entry = series[*id];
    scan_series(disk, join_path(directory, name), *id, entry);
    // Deleting a checkpoint's whole directory on every node gives it up.
    for (const Version version : {entry.void_range.base, entry.finished_version}) {
      if (!is_archive && entry.uncommitted_versions.contains(version)) entry.confirmed_versions.insert(version);
    }
  }
}

std::set<SeriesId> Inventory::list_discarded_series() const {
  std::set<SeriesId> ids;
  for (const auto& [id, entry] : series) ids.insert(entry.discarded_series.begin(), entry.discarded_series.end());
  return ids;
}

DiscardTimes Inventory::list_discard_times() const {
  DiscardTimes times;
  for (const auto& [id, entry] : series) merge_times(times, entry.discard_times);
  return times;
}

bool Inventory::has_continued_after_discard(SeriesId id) const {
  const Version version = series.contains(id) ? series.at(id).get_last_version() : 0;
  if (version == 0) return false;
  const DiscardTimes times = list_discard_times();
  const SeriesInventory& entry = series.at(id);
  return times.contains(id) &&
         std::max(entry.commits.at(version).get_unix_time_ns(), entry.find_last_decision_time_ns()) > times.at(id);
}

std::set<SeriesId> Inventory::list_restored_series(const std::set<SeriesId>& discarded_ids) const {
  std::set<SeriesId> ids;
  for (const auto& [discarding_id, id] : undone_removals) {
    if (series.contains(discarding_id) && !discarded_ids.contains(discarding_id)) ids.insert(id);
  }
  return ids;
}

void merge(Inventory& inventory, Inventory other) {
  inventory.undone_removals.merge(other.undone_removals);
  inventory.series.merge(other.series);
  for (auto& [id, series] : other.series) merge_series(inventory.series[id], std::move(series));
}

}  // namespace libra::storage
