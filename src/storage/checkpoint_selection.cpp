#include "storage/checkpoint_selection.h"

#include <algorithm>

#include "storage/staleness.h"

namespace libra::storage {
namespace {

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

bool is_in_unsealed_archive(const ScanResult& scan, SeriesId id, Version version) {
  const auto archived = scan.archive.series.find(id);
  return archived != scan.archive.series.end() && !archived->second.is_sealed() &&
         archived->second.commits.contains(version);
}

Failure describe_unsealed_archive(const RecoveryPlan& plan, const NodeOptions& options) {
  const bool is_purged = plan.purged_versions.contains(plan.checkpoint->version);
  return {ErrorClass::kIo,
          format_text("cannot resume: --archive-dir {} is not sealed and --checkpoint-dir {} does not hold the end of "
                      "its job, so a later checkpoint may be lost{}",
                      options.archive_directory, options.directory,
                      is_purged ? plan.format_rollback_hint() : format_step_hint(*plan.checkpoint))};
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
void check_has_no_voided_confirmation(const RecoveryPlan& plan, const ResumeEvidence& evidence) {
  const SeriesInventory& series = plan.series;
  Version version = series.rollbacks.contains(series.last_marked_version) ? 0 : series.last_marked_version;
  for (const ConfirmedSave& save : evidence.spare_saves) {
    if (evidence.series == plan.attempt.series && !series.rollbacks.contains(save.version))
      version = std::max(version, save.version);
  }
  if (!plan.checkpoint || version <= plan.checkpoint->version) return;
  throw_error(ErrorClass::kIo, "cannot resume: {} was confirmed, but a job without its disks has resumed from {}{}",
              format_checkpoint_name(version), plan.checkpoint->describe(), format_step_hint(*plan.checkpoint));
}

// Highest version first. The records of spares have only the fields of a ConfirmedSave.
std::multimap<Version, CommitRecord, std::greater<>> list_confirmed_saves(const RecoveryPlan& plan,
                                                                          const ResumeEvidence& evidence) {
  std::multimap<Version, CommitRecord, std::greater<>> saves;
  for (const auto& [version, record] : plan.series.commits) {
    if (plan.series.confirmed_versions.contains(version)) saves.emplace(version, record);
  }
  if (evidence.series != plan.attempt.series) return saves;
  for (const auto& [version, job_id, step, unix_time_s] : evidence.spare_saves)
    saves.emplace(version,
                  CommitRecord{.version = version, .job_id = job_id, .step = step, .unix_time_s = unix_time_s});
  return saves;
}

// If `last` descends from another job's save in the generation of `other`, its rollbacks were on another branch.
bool may_be_given_up(const SeriesInventory& series, const CommitRecord& last, const CommitRecord& other) {
  if (series.has_continued_after_rollback(other)) return false;
  return series.rollbacks.contains(other.version) && std::ranges::none_of(last.ancestors, [&](const auto& ancestor) {
           return get_generation(ancestor.first) == get_generation(other.version) && ancestor.second != other.job_id;
         });
}

// Jobs on different hosts may have continued one checkpoint independently. The higher version then only belongs to the
// branch with more attempts, and the resume would delete the other one.
void check_has_no_later_branch(const RecoveryPlan& plan, const ResumeEvidence& evidence) {
  if (!plan.checkpoint) return;
  const SeriesInventory& series = plan.series;
  const CommitRecord& last = *plan.checkpoint;
  for (const auto& [version, other] : list_confirmed_saves(plan, evidence)) {
    // A rollback before `last` cannot have given up a later save, although its range may cover that version.
    const bool is_later = (other.step > last.step && !may_be_given_up(series, last, other)) ||
                          (last.unix_time_s && other.unix_time_s > last.unix_time_s);
    if (version > last.version || !is_later || last.is_descendant_of(other).value_or(true)) continue;
    throw_error(ErrorClass::kIo,
                "cannot resume: conflicting job ids: different jobs have continued to step {0} and to step {1}; for "
                "step {0}, move {2} away on the nodes that have {3}{4}",
                other.step, last.step, format_series_name(plan.attempt.series), format_checkpoint_name(last.version),
                format_step_hint(last));
  }
}

// The range of a rollback also covers the versions of a job that has continued on other disks since.
void check_has_no_continuation_after_rollback(const RecoveryPlan& plan, const ResumeEvidence& evidence) {
  if (!plan.checkpoint) return;
  const CommitRecord& last = *plan.checkpoint;
  auto saves = list_confirmed_saves(plan, evidence);
  saves.insert(plan.series.commits.begin(), plan.series.commits.end());  // An archive has no confirmation files.
  for (const auto& [version, other] : saves) {
    if (version <= last.version || !plan.series.has_continued_after_rollback(other)) continue;
    throw_error(ErrorClass::kIo,
                "cannot resume: conflicting job ids: a job has continued with step {0} after another went back to step "
                "{1}; for step {0}, move {2} away wherever it has {3}{4}",
                other.step, last.step, format_series_name(plan.attempt.series),
                format_attempt_name(plan.series.get_decided_generation()), format_step_hint(last));
  }
}

// Until the next save, only the attempt record shows that a job has gone back to an older checkpoint. An attempt that
// has got that far has deleted the earlier attempts' records.
void check_has_last_decision(const ScanResult& scan, const RecoveryPlan& plan) {
  const auto local = scan.inventory.series.find(plan.attempt.series);
  if (plan.older_versions.empty() || local == scan.inventory.series.end()) return;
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

// A rollback marker is written once every node has the decision, so a marker without that decision shows a lost record.
void check_has_last_rollback(const RecoveryPlan& plan) {
  const auto [generation, version] = plan.series.last_rollback;
  if (!plan.checkpoint || generation <= plan.series.get_decided_generation() || version >= plan.checkpoint->version)
    return;
  const auto base = plan.series.commits.find(version);
  throw_error(ErrorClass::kIo,
              "cannot resume: no node has an intact {0}/{1} in {2}, and that attempt has given up step {3}; pass "
              "--resume-from {3}{4}",
              format_attempt_name(generation), kAttemptFileName, plan.series.example_path, plan.checkpoint->step,
              base == plan.series.commits.end() ? "" : format_text(" or --resume-from {}", base->second.step));
}

}  // namespace

void select_checkpoint(const ScanResult& scan, const NodeOptions& options, RecoveryPlan& plan) {
  const SeriesInventory& series = plan.series;
  if (series.conflict) throw series.conflict->convert_to_error();
  const Version version =
      plan.rollback.step ? find_version_of_step(series, *plan.rollback.step) : series.get_last_version();
  if (version != 0) plan.select_version(version);
  check_has_last_commit(options, plan);
  if (is_new_job(scan, options) && !plan.rollback.is_set()) {
    check_has_no_voided_confirmation(plan, options.resume_evidence);
    check_has_no_later_branch(plan, options.resume_evidence);
    check_has_no_continuation_after_rollback(plan, options.resume_evidence);
  }
  if (is_new_job(scan, options) && !plan.rollback.step) {
    check_has_last_decision(scan, plan);
    check_has_last_rollback(plan);
  }
  const bool may_go_back = plan.rollback.is_set() && plan.checkpoint;
  // A running job knows its last checkpoint.
  const bool is_stale = plan.checkpoint && scan.confirmed_version == 0 && may_be_stale(scan, plan.attempt.series);
  if (is_stale && !may_go_back) throw describe_unsealed_archive(plan, options).convert_to_error();
  const bool lacks_hosts = is_new_job(scan, options) && may_unknown_hosts_be_newer(scan, options);
  if (lacks_hosts && !plan.rollback.is_set()) {
    throw_error(ErrorClass::kIo, "cannot resume: {}{}", describe_unknown_hosts(options),
                plan.checkpoint ? format_step_hint(*plan.checkpoint)
                                : "; to start from the beginning, pass --resume-or-start --allow-older-checkpoint");
  }
  if (const auto archived = scan.archive.series.find(plan.attempt.series); archived != scan.archive.series.end())
    plan.archived_versions = archived->second.list_valid_versions();
  if (!may_go_back && is_new_job(scan, options) && is_in_unsealed_archive(scan, plan.attempt.series, version))
    plan.unsealed_archive_refusal = describe_unsealed_archive(plan, options);
  plan.attempt.void_range = series.void_range;
  plan.attempt.rollbacks = series.rollbacks;
  plan.attempt.rollback_time_ns = series.rollback_time_ns;
  plan.attempt.missing_archives = series.missing_archives;
  plan.attempt.generation = series.max_generation;
  plan.attempt.finished_version = series.finished_version;
  if (is_stale || lacks_hosts) plan.attempt.generation += std::min(kUnknownGenerationCount, ~series.max_generation);
}

std::string format_step_hint(const CommitRecord& checkpoint) {
  return format_text("; to go back to {}, pass --allow-older-checkpoint or --resume-from {}", checkpoint.describe(),
                     checkpoint.step);
}

}  // namespace libra::storage
