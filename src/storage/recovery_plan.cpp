#include "storage/recovery_plan.h"

#include <algorithm>
#include <limits>

namespace libra::storage {
namespace {

// Above this count, ids whose directories no node has any more are forgotten.
constexpr std::size_t kMaxDiscardedSeriesCount = 256;
constexpr std::size_t kMaxCommandTextLength = 200;
constexpr const char* kStartOptionHint = "pass --resume to continue from it or --discard-checkpoints to delete it";

std::string describe_series(const SeriesInventory& series) {
  const std::vector<Version> versions = series.list_valid_versions();
  if (versions.empty()) return series.example_path;
  return format_text("step {} in {}", series.commits.at(versions.front()).step, series.example_path);
}

std::optional<SeriesId> find_series_of_job(const Inventory& inventory, std::uint64_t job_id) {
  for (const auto& [id, series] : inventory.series) {
    if (series.job_ids.contains(job_id)) return id;
  }
  return std::nullopt;
}

SeriesId select_series_to_resume(const Inventory& inventory, const std::set<SeriesId>& candidates,
                                 const std::string& directory) {
  if (candidates.empty()) throw_error(ErrorClass::kIo, "--resume: --checkpoint-dir {} holds no checkpoint", directory);
  if (candidates.size() > 1) {
    throw_error(
        ErrorClass::kIo,
        "cannot resume: conflicting job ids in --checkpoint-dir {}: {} and {}; remove one of the two from every node",
        directory, describe_series(inventory.series.at(*candidates.begin())),
        describe_series(inventory.series.at(*candidates.rbegin())));
  }
  return *candidates.begin();
}

// Shards without a commit record come from an interrupted first save or from a checkpoint that has lost its records.
// The attempt records tell the two apart. A void range's base is a checkpoint that an attempt has resumed from.
void check_has_no_incomplete_checkpoint(const SeriesInventory& series) {
  const auto may_be_confirmed = [&](Version version) { return series.may_be_confirmed(version); };
  if (series.void_range.base == 0 && std::ranges::none_of(series.uncommitted_versions, may_be_confirmed)) return;
  throw_error(ErrorClass::kIo,
              "--resume-or-start: {} holds an incomplete checkpoint: restore its files, or pass --discard-checkpoints "
              "to start from the beginning",
              series.example_path);
}

std::string format_command(const Command& command) {
  std::string text;
  for (const std::string& word : command) text += (text.empty() ? "" : " ") + word;
  std::ranges::replace(text, '\n', ' ');
  return text.size() <= kMaxCommandTextLength ? text : text.substr(0, kMaxCommandTextLength) + "...";
}

// A checkpoint that records neither its job's command nor its end passes.
void check_is_same_unfinished_job(const SeriesInventory& series, const Survey& survey, const std::string& directory) {
  const std::vector<Version> versions = series.list_valid_versions();
  if (versions.empty()) return;
  const Command& command = series.commits.at(versions.front()).command;
  const bool is_same_command = command.empty() || survey.commands.contains(command);
  if (is_same_command && versions.front() > series.finished_version) return;
  throw_error(ErrorClass::kIo, "--resume-or-start: --checkpoint-dir {} holds a checkpoint ({}) of {}: {}", directory,
              describe_series(series),
              is_same_command ? "a job that has finished" : format_text("another command, '{}'", format_command(command)),
              kStartOptionHint);
}

// Applies the start mode. Directories of other series that hold no checkpoint are obsolete.
void plan_new_job(const Survey& survey, const NodeOptions& options, RecoveryPlan& plan) {
  if (survey.modes.size() != 1) {
    throw_error(ErrorClass::kArgument,
                "the nodes of a new job differ in --resume, --resume-or-start or --discard-checkpoints");
  }
  std::set<SeriesId> live_series;
  for (const auto& [id, series] : survey.inventory.series) {
    const bool is_live = series.has_checkpoint() && !plan.attempt.discarded_series.contains(id);
    (is_live ? live_series : plan.obsolete_series).insert(id);
  }
  plan.attempt.series = options.job_id;
  if (options.mode == StartMode::kResumeOrStart && live_series.empty()) {
    for (const auto& [id, series] : survey.inventory.series) {
      if (!plan.attempt.discarded_series.contains(id)) check_has_no_incomplete_checkpoint(series);
    }
  } else if (options.mode == StartMode::kResume || options.mode == StartMode::kResumeOrStart) {
    plan.attempt.series = select_series_to_resume(survey.inventory, live_series, options.directory);
    if (options.mode == StartMode::kResumeOrStart)
      check_is_same_unfinished_job(survey.inventory.series.at(plan.attempt.series), survey, options.directory);
  } else if (options.mode == StartMode::kDiscard) {
    plan.attempt.pending_discards = live_series;
  } else if (!live_series.empty()) {
    throw_error(ErrorClass::kIo,
                "--checkpoint-dir {} already holds a checkpoint ({}): {}",
                options.directory, describe_series(survey.inventory.series.at(*live_series.begin())), kStartOptionHint);
  }
}

// A checkpoint of another job, on the disk of a spare for example, is neither used nor deleted.
void plan_restart(const Survey& survey, SeriesId id, RecoveryPlan& plan) {
  plan.attempt.series = id;
  plan.attempt.pending_discards = survey.inventory.series.at(id).pending_discards;
  std::erase_if(plan.attempt.pending_discards,
                [&](SeriesId other) { return plan.attempt.discarded_series.contains(other); });
  for (const SeriesId other : plan.attempt.discarded_series) {
    if (survey.inventory.series.contains(other)) plan.obsolete_series.insert(other);
  }
}

void select_checkpoint(const SeriesInventory& series, RecoveryPlan& plan) {
  if (series.conflict) throw series.conflict->convert_to_error();
  if (const std::optional<std::string> damage = series.find_lost_commit()) {
    throw_error(ErrorClass::kIo, "cannot resume: no node has an intact commit record of the last checkpoint: {}",
                *damage);
  }
  std::vector<KeptCheckpoint> earlier_checkpoints;
  for (const Version version : series.list_valid_versions()) {
    const CommitRecord& record = series.commits.at(version);
    if (plan.checkpoint) earlier_checkpoints.push_back({version, record.step});
    if (!plan.checkpoint) plan.checkpoint = record;
  }
  if (plan.checkpoint) plan.previous_checkpoint = select_previous_checkpoint(plan.checkpoint->step, earlier_checkpoints);
  plan.attempt.void_range = series.void_range;
  plan.attempt.generation = series.max_generation;
  plan.attempt.finished_version = series.finished_version;
}

}  // namespace

void merge(Survey& survey, Survey other) {
  merge(survey.failure, std::move(other.failure));
  survey.modes.merge(other.modes);
  survey.commands.merge(other.commands);
  survey.confirmed_version = std::max(survey.confirmed_version, other.confirmed_version);
  merge(survey.inventory, std::move(other.inventory));
}

std::set<Version> RecoveryPlan::list_kept_versions() const {
  return {checkpoint ? checkpoint->version : 0, previous_checkpoint ? previous_checkpoint->version : 0};
}

bool is_confirmed_checkpoint_missing(const Survey& survey, const NodeOptions& options) {
  const std::optional<SeriesId> id = find_series_of_job(survey.inventory, options.job_id);
  if (!id) return survey.confirmed_version != 0;
  const SeriesInventory& series = survey.inventory.series.at(*id);
  if (series.find_lost_commit()) return false;  // has an error that names the file
  const std::vector<Version> versions = series.list_valid_versions();
  const bool is_resumed_job = *id != options.job_id;
  return versions.empty() ? survey.confirmed_version != 0 || is_resumed_job : versions.front() < survey.confirmed_version;
}

Failure describe_missing_checkpoint(const NodeOptions& options) {
  return {ErrorClass::kIo, format_text("cannot resume: no node has the last confirmed checkpoint in {}; ranks 0-{} are missing",
              options.directory, options.placement.get_rank_count() - 1)};
}

RecoveryPlan create_recovery_plan(const Survey& survey, const NodeOptions& options) {
  if (is_confirmed_checkpoint_missing(survey, options)) throw describe_missing_checkpoint(options).convert_to_error();
  const Inventory& inventory = survey.inventory;
  RecoveryPlan plan{{.job_id = options.job_id, .discarded_series = inventory.list_discarded_series()}};
  if (const std::optional<SeriesId> id = find_series_of_job(inventory, options.job_id)) {
    plan_restart(survey, *id, plan);
  } else {
    plan_new_job(survey, options, plan);
  }
  plan.obsolete_series.erase(plan.attempt.series);
  if (plan.attempt.discarded_series.size() > kMaxDiscardedSeriesCount) {
    std::erase_if(plan.attempt.discarded_series, [&](SeriesId id) { return !inventory.series.contains(id); });
  }
  if (inventory.series.contains(plan.attempt.series)) select_checkpoint(inventory.series.at(plan.attempt.series), plan);
  // The epoch keeps generations distinct even if every disk of the previous attempt is gone.
  const std::uint64_t generation = std::max(std::uint64_t{plan.attempt.generation} + 1, options.epoch);
  if (generation > std::numeric_limits<Generation>::max()) {
    throw_error(ErrorClass::kIo, "generation={} in {} is too high", generation, options.directory);
  }
  plan.attempt.generation = static_cast<Generation>(generation);
  return plan;
}

}  // namespace libra::storage
