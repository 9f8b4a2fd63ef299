#include "storage/node_store.h"

#include "storage/failure.h"
#include "storage/first_save.h"
#include "storage/inventory.h"
#include "storage/removal_record.h"
#include "storage/space_reserve.h"

namespace libra::storage {
namespace {

bool is_temporary_name(const std::string& name) { return name.ends_with(kTemporarySuffix); }

template <typename Filter>
std::vector<std::string> list_paths(Disk& disk, const std::string& directory, const Filter& accepts_name) {
  std::vector<std::string> paths;
  for (const std::string& name : disk.list_directory(directory)) {
    if (accepts_name(name)) paths.push_back(join_path(directory, name));
  }
  return paths;
}

}  // namespace

NodeStore::NodeStore(const Environment& environment, AgentCache& cache)
    : disk_(environment.disk),
      scheduler_(environment.scheduler),
      options_(environment.options),
      adoption_checks_(environment.adoption_checks),
      cache_(cache),
      directories_{options_.get_node_directory()} {}

bool NodeStore::is_replaced() const { return has_successor_claim(directories_.front()); }

bool NodeStore::has_successor_claim(const std::string& directory) const {
  std::vector<std::string> names;
  capture_failure([&] { names = disk_.list_directory(directory); });
  return std::ranges::any_of(names, std::bind_front(&NodeStore::is_successor_name, this));
}

void NodeStore::take_over_directory() {
  capture_failure([this] { remove_stale_temporary_files(directories_.front()); });  // They may have filled the disk.
  claim_own_directory();
}

// A successor claims the directory before it creates a file, so the listing has none of its files if the check passes.
void NodeStore::remove_stale_temporary_files(const std::string& directory) {
  std::vector<std::string> paths;
  std::set<std::string> evidence_paths;  // the scan needs their names
  for (const std::string& series_path : list_paths(disk_, directory, parse_series_name)) {
    for (const std::string& name : disk_.list_directory(series_path)) {
      const std::optional<Generation> generation = parse_attempt_name(name);
      if (!generation) continue;
      std::ranges::move(list_paths(disk_, join_path(series_path, name), is_temporary_name), std::back_inserter(paths));
      if (const auto path = find_unpublished_first_save_file(disk_, series_path, *generation))
        evidence_paths.insert(*path);
    }
  }
  check_has_no_successor();
  // A successor has not claimed this node's own directory if that did not exist yet.
  if (has_successor_claim(directory)) return;
  for (const std::string& path : paths)
    evidence_paths.contains(path) ? disk_.write_file(path, {}, Durability::kVolatile) : disk_.remove_path(path);
}

// Another job succeeds this one only if it has taken it for dead, which needs a file system without locks.
void NodeStore::check_has_no_successor() const {
  if (is_replaced()) throw_error(ErrorClass::kOther, "a later attempt has taken over {}", directories_.front());
  if (!cache_.attempt || is_claimed(directories_.front())) return;
  for (const std::string& name : disk_.list_directory(directories_.front())) {
    const auto owner = parse_owner_name(name);
    if (!owner || owner->first == options_.job_id) continue;
    Inventory inventory;
    inventory.scan_node_directory(disk_, directories_.front());
    const SeriesInventory& series = inventory.series[get_attempt().series];
    if (series.started_job_ids.contains(owner->first) &&
        get_generation(series.void_range.horizon) > get_attempt().generation)
      throw_error(ErrorClass::kOther, "another job has resumed in {} while this one was suspended",
                  directories_.front());
  }
}

void NodeStore::remove_stale_rank_files() {
  const auto is_earlier_attempt = [&](const std::string& name) {
    return parse_attempt_name(name).value_or(get_attempt().generation) < get_attempt().generation;
  };
  const auto is_stale = [this](const std::string& name) {
    return name != kAttemptFileName && !is_in_use_by_rank(name);
  };
  for (const std::string& directory : directories_) {
    for (const std::string& attempt_path : list_paths(disk_, get_series_path(directory), is_earlier_attempt)) {
      for (const std::string& path : list_paths(disk_, attempt_path, is_stale)) remove_committed_directory(disk_, path);
    }
  }
}

// Ranks that continue from a move keep the directories that they have created in earlier attempts.
bool NodeStore::is_in_use_by_rank(const std::string& name) const {
  return options_.trusts_stored_files && name.starts_with(kRankDirectoryPrefix);
}

void NodeStore::claim_own_directory() {
  check_has_no_successor();
  create_subdirectory(options_.directory, format_node_name(options_.get_node_number()));
  claim_directory(directories_.front());
}

// Each epoch has a file of its own, so that a predecessor which continues after a pause cannot overwrite the claim.
void NodeStore::claim_directory(const std::string& directory) {
  const std::string own_name = format_owner_name(options_.job_id, options_.epoch);
  disk_.write_file(join_path(directory, own_name), {}, Durability::kVolatile);
  const auto is_predecessor_name = [&](const std::string& name) {
    return parse_owner_name(name) && name != own_name && !is_successor_name(name);
  };
  for (const std::string& path : list_paths(disk_, directory, is_predecessor_name)) disk_.remove_path(path);
  capture_failure([&] { remove_stale_temporary_files(directory); });
}

// Of the nodes that share a file system the one with the lowest index adopts, so that each directory is read once.
void NodeStore::adopt_unclaimed_directories() {
  std::set<int> node_indices;
  for (const std::string& name : disk_.list_directory(options_.directory)) {
    if (const std::optional<int> node_index = parse_node_name(name)) node_indices.insert(*node_index);
    if (options_.epoch <= 1 && name == kArchiveName &&
        !list_paths(disk_, join_path(options_.directory, name), parse_series_name).empty())
      throw_error(ErrorClass::kOther, "--checkpoint-dir {} is an archive; pass it as --archive-dir",
                  options_.directory);
  }
  node_indices.erase(options_.get_node_number());
  // A restart takes an unusable directory for lost. In a new job it may hold a later checkpoint than the others.
  const auto skip_directory = [this](const std::string& reason) {
    if (options_.epoch <= 1)
      throw_error(ErrorClass::kOther, "cannot use --checkpoint-dir {}: {}", options_.directory, reason);
  };
  std::map<int, std::string> unclaimed_directories;
  for (const int node_index : node_indices) {
    const std::string directory = join_path(options_.directory, format_node_name(node_index));
    if (!adoption_checks_.is_responsive(node_index)) {
      skip_directory(directory + " has stalled");
    } else if (!is_claimed(directory)) {
      unclaimed_directories.emplace(node_index, directory);
    } else if (node_index < options_.get_node_number()) {
      return;
    }
  }
  for (const auto& [node_index, directory] : unclaimed_directories) {
    const Outcome failure = capture_failure(std::bind_front(adoption_checks_.check_is_usable, node_index));
    failure ? skip_directory(failure->text) : directories_.push_back(directory);
    // The agent that the job has continued without may only be paused.
    if (!failure && options_.epoch > 1) capture_failure(std::bind_front(&NodeStore::claim_directory, this, directory));
  }
}

void NodeStore::write_attempt_record(AttemptRecord record) {
  check_has_no_successor();
  cache_.attempt = std::move(record);
  create_subdirectory(directories_.front(), format_series_name(get_attempt().series));
  create_subdirectory(get_series_path(directories_.front()), format_attempt_name(get_attempt().generation));
  disk_.write_file(get_temporary_path(kAttemptFileName), encode_record(get_attempt()), Durability::kDurable);
  update_discard_times(disk_, get_series_path(directories_.front()), get_attempt().discard_times);
  move_temporary_files({kAttemptFileName}, get_attempt_path());
}

void NodeStore::write_void_range(const VoidRange& range) {
  AttemptRecord record = get_attempt();
  record.void_range = range;
  record.may_have_confirmed &= get_generation(range.base) == record.generation;
  write_attempt_record(std::move(record));
}

void NodeStore::record_possible_confirmation() {
  if (get_attempt().may_have_confirmed) return;
  update_attempt_record([](AttemptRecord& record) { record.may_have_confirmed = true; });
}

void NodeStore::record_job_finish(const CommitRecord& checkpoint) {
  if (checkpoint.command.empty()) {
    const std::string name = format_finish_name(compute_command_digest(options_.command));
    capture_failure([&] {
      create_temporary_file(name)->close(Durability::kDurable);
      publish_files(checkpoint.version, {name});
    });
  }
  update_final_record([&](AttemptRecord& record) { record.finished_version = checkpoint.version; });
}

void NodeStore::record_possible_seal(const std::string& archive_directory) {
  update_final_record([&](AttemptRecord& record) { record.sealed_archive = archive_directory; });
}

void NodeStore::repair_attempt_directory() {
  if (!disk_.list_directory(get_attempt_path()).empty()) return;
  claim_own_directory();
  write_attempt_record(get_attempt());
}

void NodeStore::prepare_for_files() {
  repair_attempt_directory();
  apply_pending_discards();
}

void NodeStore::apply_pending_discards() {
  const std::set<SeriesId> series_ids = get_attempt().pending_discards;
  if (series_ids.empty()) return;
  update_attempt_record([this](AttemptRecord& record) {
    for (const SeriesId id : record.pending_discards) record.discard_times[id] = scheduler_.get_unix_time_ns();
    record.discarded_series.merge(std::exchange(record.pending_discards, {}));
  });
  remove_series(series_ids);
}

std::string NodeStore::get_attempt_path() const {
  return join_path(get_series_path(directories_.front()), format_attempt_name(get_attempt().generation));
}

std::string NodeStore::get_shard_path(Version version, int rank) const {
  return join_path(get_version_path(version), format_shard_name(rank));
}

std::unique_ptr<WritableFile> NodeStore::create_temporary_file(const std::string& name) {
  return disk_.create_file(get_temporary_path(name));
}

void NodeStore::publish_files(Version version, const std::vector<std::string>& names) {
  create_subdirectory(get_series_path(directories_.front()), format_checkpoint_name(version));
  move_temporary_files(names, get_version_path(version));
}

void NodeStore::adopt_files(Version version, const std::map<std::string, std::string>& paths) {
  std::vector<std::string> names;
  for (const auto& [name, path] : paths) {
    disk_.rename_file(path, get_temporary_path(name));
    names.push_back(name);
  }
  publish_files(version, names);
}

void NodeStore::link_files(Version source_version, Version version, const std::vector<FileLink>& links) {
  const std::string source_directory = get_version_path(source_version);
  const std::int64_t commit_time =
      commit_times_.contains(source_version) ? commit_times_.at(source_version) : INT64_MIN;
  std::vector<std::string> names;
  const Outcome failure = capture_failure([&] {
    for (const auto& [source, layer, byte_count] : links) {
      const std::string path = join_path(source_directory, format_file_name(source, get_attempt().generation));
      if (disk_.open_file(path)->get_byte_count() != byte_count || disk_.read_modification_time(path) > commit_time)
        throw_damage(path, "it has changed since its commit");
      names.push_back(format_file_name({source.rank, source.fragment_index, layer}, get_attempt().generation));
      disk_.link_file(path, get_temporary_path(kLinkPrefix + names.back()));
    }
    create_subdirectory(get_series_path(directories_.front()), format_checkpoint_name(version));
    move_temporary_files(names, get_version_path(version), kLinkPrefix);
  });
  if (!failure) return;
  for (const std::string& name : names) remove_temporary_file(kLinkPrefix + name);
  failure->rethrow();
}

void NodeStore::write_commit_record(const CommitRecord& record) {
  disk_.write_file(get_temporary_path(kCommitFileName), encode_record(record), Durability::kDurable);
  capture_failure([&] {
    commit_times_.emplace(record.version, disk_.read_modification_time(get_temporary_path(kCommitFileName)));
  });
  publish_files(record.version, {kCommitFileName});
}

void NodeStore::mark_confirmed(Version version) { write_marker(version, kConfirmationFileName); }

void NodeStore::mark_rollback(Version version) {
  write_marker(version, format_rollback_name(get_attempt().generation));
}

void NodeStore::write_marker(Version version, const std::string& name) {
  capture_failure([&] {
    disk_.write_file(join_path(get_version_path(version), name), {}, Durability::kVolatile);
    disk_.sync_directory(get_version_path(version));
  });
}

void NodeStore::remove_commit_record(Version version) {
  remove_temporary_file(kCommitFileName);
  remove_shared_files({join_path(get_version_path(version), kCommitFileName)});
  disk_.sync_directory(get_version_path(version));
}

void NodeStore::remove_temporary_file(const std::string& name) {
  capture_failure([&] { disk_.remove_path(get_temporary_path(name)); });
}

// The files leave through a temporary directory, which a successor deletes before it reads or writes any checkpoint. So
// a pause after the check makes the renames fail.
void NodeStore::remove_shared_files(const std::vector<std::string>& paths) {
  const std::string directory = get_temporary_path("removed");
  const bool has_directory = !capture_failure([&] { disk_.create_directory(directory); });
  check_has_no_successor();
  for (const std::string& path : paths) {
    if (has_directory && !capture_failure([&] { disk_.rename_file(path, join_path(directory, "file")); })) continue;
    check_has_no_successor();  // The disk may be full instead.
    disk_.remove_path(path);
  }
  capture_failure([&] { disk_.remove_path(directory); });
}

void NodeStore::remove_checkpoint(Version version) { remove_committed_directory(disk_, get_version_path(version)); }

void NodeStore::evict_checkpoints(const std::set<Version>& versions) {
  for (const std::string& directory : directories_) {
    for (const Version version : versions)
      remove_committed_directory(disk_, get_checkpoint_path(directory, get_attempt().series, version));
  }
}

// A directory with this attempt or a later one belongs to a node, although its claim was not seen.
void NodeStore::remove_adopted_files(Version version) {
  const auto is_current_attempt = [this](const std::string& name) {
    return parse_attempt_name(name).value_or(0) >= get_attempt().generation;
  };
  for (const std::string& directory : std::span(directories_).subspan(1)) {
    capture_failure([&] {
      if (!list_paths(disk_, get_series_path(directory), is_current_attempt).empty()) return;
      remove_shared_files(
          list_paths(disk_, get_checkpoint_path(directory, get_attempt().series, version), parse_file_name));
    });
  }
}

void NodeStore::remove_checkpoint_files(Version version,
                                        const std::function<bool(const std::string& name)>& is_obsolete) {
  capture_failure([&] {
    const std::vector<std::string> paths = list_paths(disk_, get_version_path(version), is_obsolete);
    if (!paths.empty()) remove_shared_files(paths);
  });
}

// The attempt records go last: without them, the shards of an interrupted save look like a damaged checkpoint.
void NodeStore::remove_series(const std::set<SeriesId>& series_ids) {
  for (const std::string& directory : directories_) {
    for (const SeriesId series : series_ids) {
      const std::string series_path = join_path(directory, format_series_name(series));
      capture_failure([&] {
        for (const std::string& path : list_paths(disk_, series_path, parse_checkpoint_name))
          remove_committed_directory(disk_, path);
        disk_.sync_directory(series_path);
        disk_.remove_path(series_path);
      });
      capture_failure([&] { disk_.remove_path(join_path(directory, format_removal_name(series))); });
    }
    update_removal_record(disk_, directory, get_attempt());
  }
}

void NodeStore::remove_obsolete_files(Version horizon, const std::set<Version>& kept_versions) {
  commit_times_.erase(commit_times_.begin(), commit_times_.lower_bound(horizon));
  const auto is_obsolete = [&](const std::string& name) {
    return is_obsolete_name(name, get_attempt().generation, horizon, kept_versions);
  };
  for (const std::string& directory : directories_) {
    capture_failure([&] {
      for (const std::string& path : list_paths(disk_, get_series_path(directory), is_obsolete)) {
        const bool is_in_use = options_.trusts_stored_files &&
                               !list_paths(disk_, path, std::bind_front(&NodeStore::is_in_use_by_rank, this)).empty();
        is_in_use ? disk_.remove_path(join_path(path, kAttemptFileName)) : remove_committed_directory(disk_, path);
      }
    });
  }
}

std::string NodeStore::get_series_path(const std::string& directory) const {
  return join_path(directory, format_series_name(get_attempt().series));
}

std::string NodeStore::get_version_path(Version version) const {
  return get_checkpoint_path(directories_.front(), get_attempt().series, version);
}

std::string NodeStore::get_temporary_path(const std::string& name) const {
  return join_path(get_attempt_path(), name + kTemporarySuffix);
}

// After a failure the cached record is the previous one, so that the change is repeated.
void NodeStore::update_attempt_record(const std::function<void(AttemptRecord&)>& change) {
  const AttemptRecord previous = get_attempt();
  AttemptRecord record = previous;
  change(record);
  if (const Outcome failure = capture_failure([&] { write_attempt_record(std::move(record)); })) {
    cache_.attempt = previous;
    throw failure->convert_to_error();
  }
}

// A program's last output may have filled the disk.
void NodeStore::update_final_record(const std::function<void(AttemptRecord&)>& change) {
  Outcome failure = capture_failure([&] { update_attempt_record(change); });
  if (failure && failure->error_class == ErrorClass::kNoSpace) {
    release_space_reserve(disk_, options_);
    failure = capture_failure([&] { update_attempt_record(change); });
    create_space_reserve(disk_, options_);
  }
  if (failure) throw failure->convert_to_error();
}

bool NodeStore::is_successor_name(const std::string& name) const {
  const auto owner = parse_owner_name(name);
  return owner && owner->first == options_.job_id && owner->second > options_.epoch;
}

bool NodeStore::is_claimed(const std::string& directory) const {
  return !capture_failure(
      [&] { disk_.open_file(join_path(directory, format_owner_name(options_.job_id, options_.epoch))); });
}

void NodeStore::create_subdirectory(const std::string& parent, const std::string& name) {
  disk_.create_directory(join_path(parent, name));
  disk_.sync_directory(parent);
}

void NodeStore::move_temporary_files(const std::vector<std::string>& names, const std::string& destination,
                                     const std::string& temporary_prefix) {
  check_has_no_successor();
  for (const std::string& name : names)
    disk_.rename_file(get_temporary_path(temporary_prefix + name), join_path(destination, name));
  disk_.sync_directory(destination);
}

}  // namespace libra::storage
