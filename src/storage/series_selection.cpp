#include "storage/series_selection.h"

#include <algorithm>

#include "storage/discards.h"

namespace libra::storage {
namespace {

constexpr std::size_t kMaxCommandTextLength = 200;
constexpr const char* kStartOptionHint = "pass --resume to continue from it or --discard-checkpoints to delete it";

std::string describe_series(const SeriesInventory& series) {
  const std::vector<Version> versions = series.list_valid_versions();
  if (versions.empty()) return series.example_path;
  return format_text("{} in {}", series.commits.at(versions.front()).describe(), series.example_path);
}

// Returns the option, with its value, below which the series was found.
std::string describe_location(const SeriesInventory& series, const NodeOptions& options) {
  const bool is_archived =
      !options.archive_directory.empty() && series.example_path.starts_with(options.archive_directory + '/');
  return is_archived ? "--archive-dir " + options.archive_directory : "--checkpoint-dir " + options.directory;
}

// Whether the job that saved `checkpoint` in one directory was unknown to the jobs that continued in the `other`.
bool is_on_other_branch(const CommitRecord& checkpoint, const SeriesInventory& other, const CommitRecord& last) {
  if (other.job_ids.contains(checkpoint.job_id) || last.is_descendant_of(checkpoint).value_or(false)) return false;
  if (checkpoint.unix_time_s && last.unix_time_s && checkpoint.unix_time_s > last.unix_time_s) return true;
  return std::ranges::any_of(other.list_valid_versions(), [&](Version version) {
    return get_generation(version) == get_generation(checkpoint.version);
  });
}

// The last save in D may be one that was interrupted, which no job has to continue. Resume evidence puts that one
// into confirmed_versions too.
Version find_last_confirmed_version(const SeriesInventory& local) {
  for (const Version version : local.list_valid_versions()) {
    if (version <= std::max({local.last_marked_version, local.finished_version, local.void_range.base})) return version;
  }
  return 0;
}

SeriesId select_series_to_resume(const ScanResult& scan, const Inventory& inventory,
                                 const std::set<SeriesId>& candidates, const NodeOptions& options) {
  const std::string directory =
      options.directory + (options.archive_directory.empty() ? "" : " with --archive-dir " + options.archive_directory);
  if (candidates.empty()) throw_error(ErrorClass::kIo, "--resume: --checkpoint-dir {} holds no checkpoint", directory);
  if (candidates.size() > 1) {
    throw_error(
        ErrorClass::kIo,
        "cannot resume: conflicting job ids in --checkpoint-dir {}: {} and {}; remove one of the two from every node{}",
        directory, describe_series(inventory.series.at(*candidates.begin())),
        describe_series(inventory.series.at(*candidates.rbegin())), describe_discards(scan, candidates));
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
bool has_job_finished(const SeriesInventory& series, Version version, const ScanResult& scan) {
  if (version > series.finished_version || series.rollbacks.contains(series.finished_version)) return false;
  return !series.commits.at(version).command.empty() || series.finished_commands.empty() ||
         std::ranges::any_of(scan.commands, [&](const auto& entry) {
           return series.finished_commands.contains(compute_command_digest(entry.first));
         });
}

// A checkpoint that records neither its job's command nor its end passes.
void check_is_same_unfinished_job(const SeriesInventory& series, const ScanResult& scan, const NodeOptions& options) {
  const std::vector<Version> versions = series.list_valid_versions();
  if (versions.empty()) return;
  const CommitRecord& checkpoint = series.commits.at(versions.front());
  const Command& command = checkpoint.command;
  const bool has_same_command =
      command.empty() || std::ranges::any_of(scan.commands, [&](const auto& entry) {
        return is_same_command(command, checkpoint.argument_targets, entry.first, entry.second);
      });
  if (has_same_command && !has_job_finished(series, versions.front(), scan)) return;
  throw_error(
      ErrorClass::kIo, "--resume-or-start: {} holds a checkpoint ({}) of {}: {}", describe_location(series, options),
      describe_series(series),
      has_same_command ? "a job that has finished" : format_text("another command, '{}'", format_command(command)),
      kStartOptionHint);
}

}  // namespace

// Applies the start mode. Directories of other series that hold no checkpoint are obsolete.
void plan_new_job(const ScanResult& scan, const Inventory& inventory, const NodeOptions& options, RecoveryPlan& plan) {
  if (scan.modes.size() != 1) {
    throw_error(ErrorClass::kArgument,
                "the nodes of a new job differ in --resume, --resume-or-start or --discard-checkpoints");
  }
  if (scan.rollback_requests.size() > 1)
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
    plan.attempt.series = select_series_to_resume(scan, inventory, live_series, options);
    check_is_not_discarded(scan, plan.attempt.series, options);
    if (options.mode == StartMode::kResumeOrStart)
      check_is_same_unfinished_job(inventory.series.at(plan.attempt.series), scan, options);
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

// Jobs may have continued one checkpoint in D and in A independently, for example after D was restored from a backup.
// The order of the versions then says nothing, and the resume would delete one of the branches.
void check_has_one_branch(const ScanResult& scan, const RecoveryPlan& plan, const NodeOptions& options) {
  const auto local = scan.inventory.series.find(plan.attempt.series);
  const auto archived = scan.archive.series.find(plan.attempt.series);
  const Version last_version = plan.series.get_last_version();
  if (local == scan.inventory.series.end() || archived == scan.archive.series.end() || last_version == 0) return;
  const auto is_at_risk = [&](Version version) {
    return version != 0 && version != last_version && !plan.series.rollbacks.contains(version);
  };
  const auto has_other_branch = [&](const SeriesInventory& series, Version confirmed_version,
                                    const SeriesInventory& other) {
    if (!other.commits.contains(last_version)) return false;
    const CommitRecord& last = other.commits.at(last_version);
    const Version version = series.get_last_version();
    if (is_at_risk(version) && is_on_other_branch(series.commits.at(version), other, last)) return true;
    const bool is_being_given_up = plan.rollback.is_set() && confirmed_version > last_version;
    return version != last_version && is_at_risk(confirmed_version) && !is_being_given_up &&
           !last.is_descendant_of(series.commits.at(confirmed_version)).value_or(true);
  };
  if (!has_other_branch(local->second, find_last_confirmed_version(local->second), archived->second) &&
      !has_other_branch(archived->second, archived->second.get_last_version(), local->second))
    return;
  throw_error(ErrorClass::kIo,
              "cannot resume: conflicting job ids: different jobs have continued to {} and to {}; pass an empty "
              "--archive-dir instead of {} or an empty --checkpoint-dir instead of {}",
              describe_series(local->second), describe_series(archived->second), options.archive_directory,
              options.directory);
}

}  // namespace libra::storage
