#include "storage/recovery_plan.h"

#include <algorithm>
#include <limits>

#include "storage/staleness.h"

namespace libra::storage {
namespace {

// Above this count, ids whose directories no node has any more are forgotten.
constexpr std::size_t kMaxDiscardedSeriesCount = 256;
constexpr std::size_t kMaxCommandTextLength = 200;
// An unsealed archive does not know the last generation, whose checkpoints may return on an old disk.
constexpr Generation kUnknownGenerationCount = 100000;
constexpr const char* kStartOptionHint = "pass --resume to continue from it or --discard-checkpoints to delete it";

std::string describe_series(const SeriesInventory& series) {
  const std::vector<Version> versions = series.list_valid_versions();
  if (versions.empty()) return series.example_path;
  return format_text("step {} in {}", series.commits.at(versions.front()).step, series.example_path);
}

// Returns the option, with its value, below which the series was found.
std::string describe_location(const SeriesInventory& series, const NodeOptions& options) {
  const bool is_archived =
      !options.archive_directory.empty() && series.example_path.starts_with(options.archive_directory + '/');
  return is_archived ? "--archive-dir " + options.archive_directory : "--checkpoint-dir " + options.directory;
}

// Shards without a commit record in the archive say nothing about a save's confirmation.
Inventory combine_inventories(const Survey& survey) {
  Inventory inventory = survey.inventory;
  Inventory archive = survey.archive;
  for (auto& [id, series] : archive.series) {
    if (!inventory.series.contains(id)) continue;
    series.uncommitted_versions.clear();
    void_saves_above_seal(series, inventory.series.at(id));
  }
  merge(inventory, std::move(archive));
  return inventory;
}

// A job records its discards in the archive as pending when it starts. They count once D shows that they took effect.
// On a full archive, its id in the name of the former seal is the only record.
std::set<SeriesId> list_archive_discards(const Survey& survey) {
  std::set<SeriesId> ids = survey.archive.list_discarded_series();
  for (const auto& [id, series] : survey.archive.series) {
    const auto local = survey.inventory.series.find(id);
    if (local == survey.inventory.series.end()) continue;
    std::ranges::set_intersection(series.pending_discards, local->second.discarded_series,
                                  std::inserter(ids, ids.end()));
  }
  for (const auto& [id, series] : survey.inventory.series) {
    const auto is_job_of_series = [&](std::uint64_t job_id) { return job_id == id || series.job_ids.contains(job_id); };
    for (const SeriesId other : series.discarded_series) {
      const auto archived = survey.archive.series.find(other);
      if (archived != survey.archive.series.end() && archived->second.seals.empty() &&
          std::ranges::any_of(archived->second.unsealing_job_ids, is_job_of_series))
        ids.insert(other);
    }
  }
  return ids;
}

// A discard acts only in the directory that records it: the discarding job may not have named the other one.
std::set<SeriesId> list_effective_discards(const Survey& survey) {
  const std::set<SeriesId> local_ids = survey.inventory.list_discarded_series();
  const std::set<SeriesId> archived_ids = list_archive_discards(survey);
  std::set<SeriesId> ids;
  for (const SeriesId id : local_ids) {
    if (archived_ids.contains(id) || !survey.archive.has_checkpoint(id)) ids.insert(id);
  }
  for (const SeriesId id : archived_ids) {
    if (!survey.inventory.has_checkpoint(id)) ids.insert(id);
  }
  return ids;
}

// The directory that has discarded the series would take its next checkpoints for obsolete.
void check_is_not_discarded(const Survey& survey, SeriesId id, const NodeOptions& options) {
  if (const std::optional<int> slot = options.resume_evidence.discarding_slot) {
    throw_error(
        ErrorClass::kIo,
        "cannot resume: conflicting job ids: another job has discarded {} on the spare with --node-index {}; give "
        "that job's hosts the lowest indices to resume it, or empty --checkpoint-dir on them",
        format_series_name(options.resume_evidence.series), *slot);
  }
  const bool is_local = survey.inventory.list_discarded_series().contains(id);
  if (!is_local && !list_archive_discards(survey).contains(id)) return;
  throw_error(ErrorClass::kIo,
              "cannot resume: conflicting job ids: another job has discarded {0} in {1} {2}; pass an empty {1}",
              format_series_name(id), is_local ? "--checkpoint-dir" : "--archive-dir",
              is_local ? options.directory : options.archive_directory);
}

// Whether the job that saved `checkpoint` in one directory was unknown to the jobs that continued in the `other`.
bool is_on_other_branch(const CommitRecord& checkpoint, const SeriesInventory& other, const CommitRecord& last) {
  if (other.job_ids.contains(checkpoint.job_id)) return false;
  if (checkpoint.unix_time_s && last.unix_time_s && checkpoint.unix_time_s > last.unix_time_s) return true;
  return std::ranges::any_of(other.list_valid_versions(), [&](Version version) {
    return get_generation(version) == get_generation(checkpoint.version);
  });
}

// Jobs may have continued one checkpoint in D and in A independently, for example after D was restored from a backup.
// The order of the versions then says nothing, and the resume would delete one of the branches.
void check_has_one_branch(const Survey& survey, const RecoveryPlan& plan, const NodeOptions& options) {
  const auto local = survey.inventory.series.find(plan.attempt.series);
  const auto archived = survey.archive.series.find(plan.attempt.series);
  const Version last_version = plan.series.get_last_version();
  if (local == survey.inventory.series.end() || archived == survey.archive.series.end() || last_version == 0) return;
  const auto has_other_branch = [&](const SeriesInventory& series, const SeriesInventory& other) {
    const Version version = series.get_last_version();
    return version != 0 && version != last_version && !plan.series.rollbacks.contains(version) &&
           other.commits.contains(last_version) &&
           is_on_other_branch(series.commits.at(version), other, other.commits.at(last_version));
  };
  if (!has_other_branch(local->second, archived->second) && !has_other_branch(archived->second, local->second)) return;
  throw_error(ErrorClass::kIo,
              "cannot resume: conflicting job ids: different jobs have continued to {} and to {}; pass an empty "
              "--archive-dir instead of {} or an empty --checkpoint-dir instead of {}",
              describe_series(local->second), describe_series(archived->second), options.archive_directory,
              options.directory);
}

std::string format_step_hint(const CommitRecord& checkpoint) {
  return format_text("; to go back to step {0}, pass --allow-older-checkpoint or --resume-from {0}", checkpoint.step);
}

std::optional<SeriesId> find_series_of_job(const Inventory& inventory, std::uint64_t job_id) {
  for (const auto& [id, series] : inventory.series) {
    if (series.job_ids.contains(job_id)) return id;
  }
  return std::nullopt;
}

std::string describe_discards(const Survey& survey, const std::set<SeriesId>& candidates) {
  std::string text;
  const auto append_discards = [&](const std::set<SeriesId>& ids, const char* option) {
    for (const SeriesId id : candidates) {
      if (ids.contains(id)) text += format_text("; {} records that {} was discarded", option, format_series_name(id));
    }
  };
  append_discards(survey.inventory.list_discarded_series(), "--checkpoint-dir");
  append_discards(list_archive_discards(survey), "--archive-dir");
  return text;
}

SeriesId select_series_to_resume(const Survey& survey, const Inventory& inventory, const std::set<SeriesId>& candidates,
                                 const NodeOptions& options) {
  const std::string directory =
      options.directory + (options.archive_directory.empty() ? "" : " with --archive-dir " + options.archive_directory);
  if (candidates.empty()) throw_error(ErrorClass::kIo, "--resume: --checkpoint-dir {} holds no checkpoint", directory);
  if (candidates.size() > 1) {
    throw_error(
        ErrorClass::kIo,
        "cannot resume: conflicting job ids in --checkpoint-dir {}: {} and {}; remove one of the two from every node{}",
        directory, describe_series(inventory.series.at(*candidates.begin())),
        describe_series(inventory.series.at(*candidates.rbegin())), describe_discards(survey, candidates));
  }
  return *candidates.begin();
}

// Shards without a commit record come from an interrupted first save or from a checkpoint that has lost its records.
// The attempt records tell the two apart. A void range's base is a checkpoint that an attempt has resumed from.
void check_has_no_incomplete_checkpoint(const SeriesInventory& series) {
  const auto may_be_confirmed = [&](Version version) { return series.may_be_confirmed(version); };
  if (series.void_range.base == 0 && std::ranges::none_of(series.uncommitted_versions, may_be_confirmed)) return;
  throw_error(ErrorClass::kIo,
              "{} holds an incomplete checkpoint: restore its files, or pass --discard-checkpoints "
              "to start from the beginning",
              series.example_path);
}

std::string format_command(const Command& command) {
  std::string text;
  for (const std::string& word : command) text += (text.empty() ? "" : " ") + word;
  std::ranges::replace(text, '\n', ' ');
  return text.size() <= kMaxCommandTextLength ? text : text.substr(0, kMaxCommandTextLength) + "...";
}

// A checkpoint of format version 1 has no command, so only the command that has finished with it has finished its job.
bool has_job_finished(const SeriesInventory& series, Version version, const Survey& survey) {
  if (version > series.finished_version || series.rollbacks.contains(series.finished_version)) return false;
  return !series.commits.at(version).command.empty() || series.finished_commands.empty() ||
         std::ranges::any_of(survey.commands, [&](const auto& entry) {
           return series.finished_commands.contains(compute_command_digest(entry.first));
         });
}

// A checkpoint that records neither its job's command nor its end passes.
void check_is_same_unfinished_job(const SeriesInventory& series, const Survey& survey, const NodeOptions& options) {
  const std::vector<Version> versions = series.list_valid_versions();
  if (versions.empty()) return;
  const Command& command = series.commits.at(versions.front()).command;
  const bool has_same_command = command.empty() || std::ranges::any_of(survey.commands, [&](const auto& entry) {
                                  return is_same_command(command, entry.first, entry.second);
                                });
  if (has_same_command && !has_job_finished(series, versions.front(), survey)) return;
  throw_error(
      ErrorClass::kIo, "--resume-or-start: {} holds a checkpoint ({}) of {}: {}", describe_location(series, options),
      describe_series(series),
      has_same_command ? "a job that has finished" : format_text("another command, '{}'", format_command(command)),
      kStartOptionHint);
}

// Applies the start mode. Directories of other series that hold no checkpoint are obsolete.
void plan_new_job(const Survey& survey, const Inventory& inventory, const NodeOptions& options, RecoveryPlan& plan) {
  if (survey.modes.size() != 1) {
    throw_error(ErrorClass::kArgument,
                "the nodes of a new job differ in --resume, --resume-or-start or --discard-checkpoints");
  }
  if (survey.rollback_requests.size() > 1)
    throw_error(ErrorClass::kArgument, "the nodes of a new job differ in --resume-from or --allow-older-checkpoint");
  std::set<SeriesId> live_series;
  for (const auto& [id, series] : inventory.series) {
    const bool is_live = series.has_checkpoint() && !plan.attempt.discarded_series.contains(id);
    (is_live ? live_series : plan.obsolete_series).insert(id);
  }
  plan.attempt.series = options.job_id;
  if ((options.mode == StartMode::kFresh || options.mode == StartMode::kResumeOrStart) && live_series.empty()) {
    for (const auto& [id, series] : inventory.series) {
      if (id != options.job_id && !plan.attempt.discarded_series.contains(id))
        check_has_no_incomplete_checkpoint(series);
    }
  } else if (options.mode == StartMode::kResume || options.mode == StartMode::kResumeOrStart) {
    plan.attempt.series = select_series_to_resume(survey, inventory, live_series, options);
    check_is_not_discarded(survey, plan.attempt.series, options);
    if (options.mode == StartMode::kResumeOrStart)
      check_is_same_unfinished_job(inventory.series.at(plan.attempt.series), survey, options);
  } else if (options.mode == StartMode::kDiscard) {
    plan.attempt.pending_discards = live_series;
    std::ranges::set_difference(options.resume_evidence.pending_discards, plan.attempt.discarded_series,
                                std::inserter(plan.attempt.pending_discards, plan.attempt.pending_discards.end()));
  } else if (!live_series.empty()) {
    const SeriesInventory& series = inventory.series.at(*live_series.begin());
    throw_error(ErrorClass::kIo, "{} already holds a checkpoint ({}): {}", describe_location(series, options),
                describe_series(series), kStartOptionHint);
  }
}

// A checkpoint of another job, on the disk of a spare for example, is neither used nor deleted.
void plan_restart(const Inventory& inventory, SeriesId id, RecoveryPlan& plan) {
  plan.attempt.series = id;
  plan.attempt.pending_discards = inventory.series.at(id).pending_discards;
  std::erase_if(plan.attempt.pending_discards,
                [&](SeriesId other) { return inventory.series.at(id).discarded_series.contains(other); });
  std::erase_if(plan.attempt.discarded_series,
                [&](SeriesId other) { return other == id || plan.attempt.pending_discards.contains(other); });
  for (const SeriesId other : plan.attempt.discarded_series) {
    if (inventory.series.contains(other)) plan.obsolete_series.insert(other);
  }
}

Version find_version_of_step(const SeriesInventory& series, std::int64_t step) {
  std::set<Version> versions = series.list_retained_versions();
  std::ranges::copy(series.list_valid_versions(), std::inserter(versions, versions.end()));
  Version selected_version = 0;
  std::string steps;
  for (const auto& [version, record] : series.commits) {
    if (!versions.contains(version)) continue;
    if (record.step == step) selected_version = version;
    steps += format_text("{}{}", steps.empty() ? "" : ", ", record.step);
  }
  if (selected_version != 0) return selected_version;
  throw_error(ErrorClass::kArgument, "--resume-from={} is not the step of a kept checkpoint; those are: {}", step,
              steps.empty() ? "none" : steps);
}

bool is_in_unsealed_archive(const Survey& survey, SeriesId id, Version version) {
  const auto archived = survey.archive.series.find(id);
  return archived != survey.archive.series.end() && !archived->second.is_sealed() &&
         archived->second.commits.contains(version);
}

Failure describe_unsealed_archive(const CommitRecord& checkpoint, const NodeOptions& options) {
  return {ErrorClass::kIo,
          format_text("cannot resume: --archive-dir {} is not sealed and --checkpoint-dir {} does not hold the end of "
                      "its job, so a later checkpoint may be lost{}",
                      options.archive_directory, options.directory, format_step_hint(checkpoint))};
}

// A restart waits for the host that had the last checkpoint, even with --allow-older-checkpoint.
void check_has_last_commit(const NodeOptions& options, const RecoveryPlan& plan) {
  const std::optional<std::string> damage = plan.series.find_lost_commit();
  if (!damage) return;
  const bool may_host_return = options.epoch > 1 && plan.series.damaged_commits.empty() &&
                               plan.series.find_lost_version() == options.resume_evidence.summary.last_version;
  if (plan.checkpoint && (plan.rollback.step || (plan.rollback.allows_older && !may_host_return))) return;
  std::string hint = plan.checkpoint ? format_step_hint(*plan.checkpoint) : "";
  if (!plan.checkpoint && options.epoch <= 1) hint = "; restore its files, or pass --discard-checkpoints";
  throw_error(ErrorClass::kIo, "cannot resume: no node has an intact commit record of the last checkpoint: {}{}",
              *damage, hint);
}

// A job that had only old or empty disks has voided checkpoints that it could not know of.
void check_has_no_voided_confirmation(const RecoveryPlan& plan) {
  const SeriesInventory& series = plan.series;
  const Version version = series.last_marked_version;
  if (!plan.checkpoint || version <= plan.checkpoint->version || series.rollbacks.contains(version)) return;
  throw_error(ErrorClass::kIo,
              "cannot resume: {} was confirmed, but a job without its disks has resumed from step {}{}",
              format_checkpoint_name(version), plan.checkpoint->step, format_step_hint(*plan.checkpoint));
}

// Until the next save, only the attempt record shows that a job has gone back to an older checkpoint. An attempt that
// has got that far has deleted the earlier attempts' records.
void check_has_last_decision(const Survey& survey, const RecoveryPlan& plan) {
  const auto local = survey.inventory.series.find(plan.attempt.series);
  if (plan.older_versions.empty() || local == survey.inventory.series.end()) return;
  const SeriesInventory& series = local->second;
  const auto damaged = series.damaged_attempts.upper_bound(plan.series.get_decided_generation());
  const bool has_intact_record =
      series.may_have_confirmed.lower_bound(series.get_decided_generation()) != series.may_have_confirmed.end();
  if (damaged == series.damaged_attempts.end() || has_intact_record) return;
  throw_error(ErrorClass::kIo,
              "cannot resume: no node has an intact record of the last attempt, which may have given up step {0}: {1}; "
              "pass --resume-from {0} or --resume-from {2}",
              plan.checkpoint->step, damaged->second, plan.series.commits.at(plan.older_versions.front()).step);
}

void select_checkpoint(const Survey& survey, const NodeOptions& options, RecoveryPlan& plan) {
  const SeriesInventory& series = plan.series;
  if (series.conflict) throw series.conflict->convert_to_error();
  const Version version =
      plan.rollback.step ? find_version_of_step(series, *plan.rollback.step) : series.get_last_version();
  if (version != 0) plan.select_version(version);
  check_has_last_commit(options, plan);
  if (is_new_job(survey, options) && !plan.rollback.is_set()) check_has_no_voided_confirmation(plan);
  if (is_new_job(survey, options) && !plan.rollback.step) check_has_last_decision(survey, plan);
  const bool may_go_back = plan.rollback.is_set() && plan.checkpoint;
  // A running job knows its last checkpoint.
  const bool is_stale = plan.checkpoint && survey.confirmed_version == 0 && may_be_stale(survey, plan.attempt.series);
  if (is_stale && !may_go_back) throw describe_unsealed_archive(*plan.checkpoint, options).convert_to_error();
  const bool lacks_hosts = is_new_job(survey, options) && may_unknown_hosts_be_newer(survey, options);
  if (lacks_hosts && !plan.rollback.is_set()) {
    throw_error(ErrorClass::kIo, "cannot resume: {}{}", describe_unknown_hosts(options),
                plan.checkpoint ? format_step_hint(*plan.checkpoint)
                                : "; to start from the beginning, pass --resume-or-start --allow-older-checkpoint");
  }
  if (const auto archived = survey.archive.series.find(plan.attempt.series); archived != survey.archive.series.end())
    plan.archived_versions = archived->second.list_valid_versions();
  if (!may_go_back && is_new_job(survey, options) && is_in_unsealed_archive(survey, plan.attempt.series, version))
    plan.unsealed_archive_refusal = describe_unsealed_archive(*plan.checkpoint, options);
  plan.attempt.void_range = series.void_range;
  plan.attempt.rollbacks = series.rollbacks;
  plan.attempt.generation = series.max_generation;
  plan.attempt.finished_version = series.finished_version;
  if (is_stale || lacks_hosts) plan.attempt.generation += std::min(kUnknownGenerationCount, ~series.max_generation);
}

// A job that continues the series without an earlier archive makes that one stale. A discard does not.
void select_archives_to_unseal(const Survey& survey, const NodeOptions& options, RecoveryPlan& plan) {
  AttemptRecord& attempt = plan.attempt;
  if (const auto local = survey.inventory.series.find(attempt.series); local != survey.inventory.series.end()) {
    for (const auto& [directory, generation] : local->second.sealed_archives) {
      plan.unsurveyed_archives.insert(directory);
      // A later job has removed that seal, or was allowed to leave it. An archive that is named and sealed has moved.
      if (generation >= local->second.get_decided_generation() && plan.series.seals.empty())
        plan.required_archives.insert(directory);
    }
  }
  if (survey.archive.series.contains(attempt.series)) plan.unsurveyed_archives.erase(options.archive_directory);
  for (const auto& [id, series] : survey.archive.series) {
    if (id == attempt.series || attempt.pending_discards.contains(id) || attempt.discarded_series.contains(id))
      plan.archives_to_unseal.insert(options.archive_directory);
  }
  // D may get the archive's checkpoint, although this job then fails to remove the seal.
  if (!plan.series.seals.empty()) attempt.sealed_archive = options.archive_directory;
}

// D has space for two checkpoints beside the one that is being written.
std::set<Version> list_surplus_versions(const Survey& survey, const RecoveryPlan& plan) {
  const auto local = survey.inventory.series.find(plan.attempt.series);
  const auto archived = survey.archive.series.find(plan.attempt.series);
  if (!plan.rollback.step || local == survey.inventory.series.end() || archived == survey.archive.series.end() ||
      local->second.commits.contains(plan.checkpoint->version))
    return {};
  std::set<Version> versions = plan.create_decision().rollbacks.retained_versions;
  std::erase_if(versions, [&](Version version) { return !local->second.commits.contains(version); });
  if (versions.size() < 2) return {};
  std::erase_if(versions, [&](Version version) { return !archived->second.commits.contains(version); });
  return versions;
}

}  // namespace

void merge(Survey& survey, Survey other) {
  merge(survey.failure, std::move(other.failure));
  survey.modes.merge(other.modes);
  survey.rollback_requests.merge(other.rollback_requests);
  survey.commands.merge(other.commands);
  survey.confirmed_version = std::max(survey.confirmed_version, other.confirmed_version);
  if (survey.archive_directory.empty()) survey.archive_directory = std::move(other.archive_directory);
  merge(survey.inventory, std::move(other.inventory));
  merge(survey.archive, std::move(other.archive));
}

std::set<Version> RecoveryPlan::list_kept_versions() const {
  SeriesInventory decided_series = series;
  decided_series.add_attempt(create_decision());
  std::set<Version> versions = decided_series.list_retained_versions();
  std::erase_if(versions, [this](Version version) { return surplus_versions.contains(version); });
  versions.insert({checkpoint ? checkpoint->version : 0, previous_checkpoint ? previous_checkpoint->version : 0});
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
  if (!rollback.is_set() || !checkpoint) return record;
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
  return older_versions.empty() ? "" : format_step_hint(series.commits.at(older_versions.front()));
}

bool is_new_job(const Survey& survey, const NodeOptions& options) {
  const auto has_started = [&](const auto& entry) { return entry.second.started_job_ids.contains(options.job_id); };
  return survey.confirmed_version == 0 && std::ranges::none_of(survey.inventory.series, has_started);
}

// The nodes' own records tell whether a damaged commit record counts.
void add_resume_evidence(Survey& survey, const NodeOptions& options) {
  const ResumeEvidence& evidence = options.resume_evidence;
  if (evidence.series == 0 || !is_new_job(survey, options)) return;
  SeriesInventory series{.example_path = join_path(options.directory, "node-*/" + format_series_name(evidence.series)),
                         .max_generation = evidence.summary.max_generation,
                         .void_range = {evidence.summary.void_base, evidence.summary.void_horizon},
                         .discarded_series = evidence.discarded_series,
                         .finished_version = evidence.summary.finished_version};
  if (!survey.inventory.series[evidence.series].damaged_commits.contains(evidence.summary.last_version))
    series.confirmed_versions.insert(evidence.summary.last_version);
  merge(survey.inventory, Inventory{{{evidence.series, std::move(series)}}});
}

RollbackRequest get_rollback_request(const Survey& survey, const NodeOptions& options) {
  if (survey.rollback_requests.empty() || !is_new_job(survey, options)) return {};
  return *survey.rollback_requests.rbegin();
}

bool needs_archive_survey(const Survey& survey, const NodeOptions& options) {
  if (options.archive_directory.empty()) return false;
  const std::optional<SeriesId> id = find_series_of_job(survey.inventory, options.job_id);
  return is_new_job(survey, options) || is_confirmed_checkpoint_missing(survey, options) ||
         (id && survey.inventory.series.at(*id).find_lost_commit());
}

bool is_confirmed_checkpoint_missing(const Survey& survey, const NodeOptions& options) {
  const Inventory inventory = combine_inventories(survey);
  const std::optional<SeriesId> id = find_series_of_job(inventory, options.job_id);
  if (!id) return survey.confirmed_version != 0;
  const SeriesInventory& series = inventory.series.at(*id);
  if (series.find_lost_commit()) return false;  // has an error that names the file
  const std::vector<Version> versions = series.list_valid_versions();
  const bool is_resumed_job = *id != options.job_id;
  return versions.empty() ? survey.confirmed_version != 0 || is_resumed_job
                          : versions.front() < survey.confirmed_version;
}

Failure describe_missing_checkpoint(const NodeOptions& options) {
  return {ErrorClass::kIo,
          format_text("cannot resume: no node has the last confirmed checkpoint in {}; ranks 0-{} are missing",
                      options.directory, options.placement.get_rank_count() - 1)};
}

RecoveryPlan create_recovery_plan(const Survey& survey, const NodeOptions& options) {
  if (is_confirmed_checkpoint_missing(survey, options)) throw describe_missing_checkpoint(options).convert_to_error();
  const Inventory inventory = combine_inventories(survey);
  RecoveryPlan plan{{.job_id = options.job_id, .discarded_series = list_effective_discards(survey)}};
  if (const std::optional<SeriesId> id = find_series_of_job(inventory, options.job_id)) {
    plan_restart(inventory, *id, plan);
  } else {
    plan_new_job(survey, inventory, options, plan);
  }
  plan.obsolete_series.erase(plan.attempt.series);
  if (plan.attempt.discarded_series.size() > kMaxDiscardedSeriesCount) {
    std::erase_if(plan.attempt.discarded_series, [&](SeriesId id) { return !inventory.series.contains(id); });
  }
  plan.rollback = get_rollback_request(survey, options);
  if (inventory.series.contains(plan.attempt.series)) plan.series = inventory.series.at(plan.attempt.series);
  if (is_new_job(survey, options)) check_has_one_branch(survey, plan, options);
  if (plan.rollback.step) plan.series.restore_given_up_commits(*plan.rollback.step);
  select_checkpoint(survey, options, plan);
  if (is_new_job(survey, options)) select_archives_to_unseal(survey, options, plan);
  // The epoch keeps generations distinct even if every disk of the previous attempt is gone.
  const std::uint64_t generation = std::max(std::uint64_t{plan.attempt.generation} + 1, options.epoch);
  if (generation > std::numeric_limits<Generation>::max()) {
    throw_error(ErrorClass::kIo, "generation={} in {} is too high", generation, options.directory);
  }
  plan.attempt.generation = static_cast<Generation>(generation);
  plan.surplus_versions = list_surplus_versions(survey, plan);
  return plan;
}

}  // namespace libra::storage
