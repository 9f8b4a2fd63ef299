#include "storage/recovery_plan.h"

#include <algorithm>
#include <limits>

#include "storage/checkpoint_selection.h"
#include "storage/discards.h"
#include "storage/series_selection.h"
#include "storage/staleness.h"

namespace libra::storage {
namespace {

// Above this count, ids whose directories no node has any more are forgotten.
constexpr std::size_t kMaxDiscardedSeriesCount = 256;

// A job that continues the series without an earlier archive makes that one stale. A discard does not.
void select_archives_to_unseal(const ScanResult& scan, const NodeOptions& options, RecoveryPlan& plan) {
  AttemptRecord& attempt = plan.attempt;
  if (const auto local = scan.inventory.series.find(attempt.series); local != scan.inventory.series.end()) {
    for (const auto& [directory, generation] : local->second.sealed_archives) {
      plan.unscanned_archives.insert(directory);
      // A later job has removed that seal, or was allowed to leave it. An archive that is named and sealed has moved.
      if (generation >= local->second.get_decided_generation() && plan.series.seals.empty())
        plan.required_archives.insert(directory);
    }
  }
  if (scan.archive.series.contains(attempt.series)) {
    plan.unscanned_archives.erase(options.archive_directory);
    attempt.missing_archives.erase(options.archive_directory);
  }
  // One that hangs would block the copies to a named archive.
  if (options.archive_directory.empty()) plan.archives_to_retry = attempt.missing_archives;
  for (const auto& [id, series] : scan.archive.series) {
    if (id == attempt.series || attempt.pending_discards.contains(id) || attempt.discarded_series.contains(id))
      plan.archives_to_unseal.insert(options.archive_directory);
  }
  // D may get the archive's checkpoint, although this job then fails to remove the seal.
  if (!plan.series.seals.empty()) attempt.sealed_archive = options.archive_directory;
}

// D has space for two checkpoints beside the one that is being written.
std::set<Version> list_surplus_versions(const ScanResult& scan, const RecoveryPlan& plan) {
  const auto local = scan.inventory.series.find(plan.attempt.series);
  const auto archived = scan.archive.series.find(plan.attempt.series);
  if (!plan.rollback.step || local == scan.inventory.series.end() || archived == scan.archive.series.end() ||
      local->second.commits.contains(plan.checkpoint->version))
    return {};
  std::set<Version> versions = plan.create_decision().rollbacks.retained_versions;
  std::erase_if(versions, [&](Version version) { return !local->second.commits.contains(version); });
  if (versions.size() < 2) return {};
  std::erase_if(versions, [&](Version version) { return !archived->second.commits.contains(version); });
  return versions;
}

// The newest of the other kept checkpoints stays, so that a rollback can be undone in any case.
std::set<Version> list_evictable_versions(const ScanResult& scan, const NodeOptions& options,
                                          const RecoveryPlan& plan) {
  if (!plan.checkpoint) return {};
  std::set<Version> versions = plan.list_kept_versions();
  std::erase_if(versions, [&](Version version) {
    return version == plan.checkpoint->version || !scan.inventory.has_commit(plan.attempt.series, version);
  });
  if (!versions.empty()) versions.erase(std::prev(versions.end()));
  const std::optional<KeptCheckpoint>& previous = plan.previous_checkpoint;
  if (previous && has_excess_bytes(plan.series.commits.at(previous->version), *plan.checkpoint, options.placement))
    versions.insert(previous->version);
  return versions;
}

std::set<Version> list_purged_versions(const ScanResult& scan, SeriesId id) {
  if (!scan.archive.series.contains(id)) return {};
  std::set<Version> versions = scan.archive.series.at(id).incomplete_versions;
  std::erase_if(versions, [&](Version version) { return scan.inventory.has_commit(id, version); });
  return versions;
}

}  // namespace

std::set<Version> RecoveryPlan::list_kept_versions() const {
  SeriesInventory decided_series = series;
  decided_series.add_attempt(create_decision());
  std::set<Version> versions = decided_series.list_retained_versions();
  std::erase_if(versions, [this](Version version) { return surplus_versions.contains(version); });
  versions.insert({checkpoint ? checkpoint->version : 0, previous_checkpoint ? previous_checkpoint->version : 0});
  return versions;
}

// A confirmed save has a commit record on every node. A rollback that is refused must leave every choice.
std::set<Version> RecoveryPlan::list_interrupted_save_versions(bool has_found_all_shards) const {
  if (!checkpoint || rollback.is_set()) return {};
  std::set<Version> versions;
  // An absent node may have a commit record. Until a later attempt copies a shard, only the node that saved it has it,
  // except in format version 1.
  const bool has_read_all_nodes =
      has_found_all_shards && checkpoint->unix_time_s && get_generation(checkpoint->version) == series.max_generation;
  for (const Version version : series.uncommitted_versions) {
    if (has_read_all_nodes && version > checkpoint->version && !series.commits.contains(version) &&
        !series.damaged_commits.contains(version) && !series.given_up_commits.contains(version) &&
        !series.confirmed_versions.contains(version))
      versions.insert(version);
  }
  for (const Version version : older_versions) {
    if (previous_checkpoint && version < previous_checkpoint->version) versions.insert(version);
  }
  return versions;
}

void RecoveryPlan::select_version(Version version) {
  checkpoint = series.commits.at(version);
  previous_checkpoint = series.find_previous_checkpoint(*checkpoint);
  older_versions = series.list_valid_versions();
  std::erase_if(older_versions, [version](Version other) { return other >= version; });
}

AttemptRecord RecoveryPlan::create_decision() const {
  AttemptRecord record = attempt;
  record.sealed_archive.clear();
  record.void_range = {checkpoint ? checkpoint->version : 0, compose_version(attempt.generation, 0)};
  record.decision_time_ns = unix_time_ns;
  if (!rollback.is_set() || !checkpoint) return record;
  // A rollback is later than all records that it has read, whatever the clocks were.
  record.rollback_time_ns = std::max(unix_time_ns, series.find_last_decision_time_ns());
  for (const auto& [version, commit] : series.commits)
    record.rollback_time_ns = std::max(record.rollback_time_ns, commit.get_unix_time_ns());
  std::set<Version> versions = series.list_retained_versions();
  std::ranges::copy(series.list_valid_versions(), std::inserter(versions, versions.end()));
  record.rollbacks.add_range(record.void_range);
  record.rollbacks.retained_versions = {versions.upper_bound(checkpoint->version), versions.end()};
  return record;
}

void RecoveryPlan::raise_generation(std::uint64_t used_generation) {
  if (used_generation >= std::numeric_limits<Generation>::max())
    throw_error(ErrorClass::kIo, "generation={} is too high", used_generation + 1);
  attempt.generation = std::max(attempt.generation, static_cast<Generation>(used_generation + 1));
}

void RecoveryPlan::skip_unknown_generations() {
  raise_generation(std::uint64_t{attempt.generation} + kUnknownGenerationCount);
}

std::string RecoveryPlan::format_rollback_hint() const {
  for (const Version version : older_versions) {
    if (!purged_versions.contains(version)) return format_step_hint(series.commits.at(version));
  }
  if (!checkpoint || rollback.step || !purged_versions.contains(checkpoint->version)) return "";
  return "; --archive-dir has no complete checkpoint: restore its files, or pass --discard-checkpoints";
}

RecoveryPlan create_recovery_plan(const ScanResult& scan, const NodeOptions& options) {
  if (is_confirmed_checkpoint_missing(scan, options)) throw describe_missing_checkpoint(options).convert_to_error();
  const Inventory inventory = combine_inventories(scan);
  RecoveryPlan plan{{.job_id = options.job_id, .discarded_series = list_effective_discards(scan)}};
  if (const std::optional<SeriesId> id = find_series_of_job(inventory, options.job_id)) {
    plan_restart(inventory, *id, plan);
  } else {
    plan_new_job(scan, inventory, options, plan);
  }
  plan.obsolete_series.erase(plan.attempt.series);
  if (plan.attempt.discarded_series.size() > kMaxDiscardedSeriesCount) {
    std::erase_if(plan.attempt.discarded_series, [&](SeriesId id) { return !inventory.series.contains(id); });
  }
  plan.attempt.discard_times = inventory.list_discard_times();
  std::erase_if(plan.attempt.discard_times,
                [&](const auto& entry) { return !plan.attempt.discarded_series.contains(entry.first); });
  plan.unix_time_ns = scan.unix_time_ns;
  plan.rollback = get_rollback_request(scan, options);
  if (inventory.series.contains(plan.attempt.series)) plan.series = inventory.series.at(plan.attempt.series);
  if (is_new_job(scan, options)) check_has_one_branch(scan, plan, options);
  if (plan.rollback.step) plan.series.restore_given_up_commits(*plan.rollback.step);
  plan.purged_versions = list_purged_versions(scan, plan.attempt.series);
  select_checkpoint(scan, options, plan);
  if (is_new_job(scan, options)) select_archives_to_unseal(scan, options, plan);
  // The epoch keeps generations distinct even if every disk of the previous attempt is gone.
  const std::uint64_t generation = std::max(std::uint64_t{plan.attempt.generation} + 1, options.epoch);
  if (generation > std::numeric_limits<Generation>::max()) {
    throw_error(ErrorClass::kIo, "generation={} in {} is too high", generation, options.directory);
  }
  plan.attempt.generation = static_cast<Generation>(generation);
  plan.surplus_versions = list_surplus_versions(scan, plan);
  plan.evictable_versions = list_evictable_versions(scan, options, plan);
  return plan;
}

}  // namespace libra::storage
