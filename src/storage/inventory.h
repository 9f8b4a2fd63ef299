// The records that a set of node directories hold. Its size does not grow with the number of directories.
#pragma once

#include <map>
#include <tuple>

#include "storage/failure.h"
#include "storage/records.h"
#include "storage/retention.h"

namespace libra::storage {

struct SeriesInventory {
  std::string example_path;
  std::set<std::uint64_t> job_ids;
  std::set<std::uint64_t> started_job_ids;                  // of the jobs that have decided what they start from
  std::set<std::pair<Generation, std::uint64_t>> attempts;  // with their job ids
  Generation max_generation = 0;
  VoidRange void_range;
  RollbackHistory rollbacks;
  std::int64_t rollback_time_ns = 0;
  // By generation, job id and the base of the void range.
  std::map<std::tuple<Generation, std::uint64_t, Version>, std::int64_t> decision_times_ns;
  std::set<std::pair<std::string, Generation>> sealed_archives;
  std::set<std::string> missing_archives;
  std::set<std::uint64_t> unsealing_job_ids;       // of the jobs that were the last to rename a seal
  std::set<std::pair<Version, Generation>> seals;  // only an archive has any
  std::set<SeriesId> discarded_series;
  DiscardTimes discard_times;
  std::set<SeriesId> pending_discards;
  Version finished_version = 0;
  std::set<std::uint64_t> finished_commands;  // the digests of those that have finished with a checkpoint of format 1
  std::map<Generation, bool> may_have_confirmed;       // for the generations that have an intact attempt record
  std::map<Generation, std::string> damaged_attempts;  // the error of one damaged copy of the record
  std::map<Version, CommitRecord> commits;             // the highest revision of each
  std::map<Version, std::string> damaged_commits;      // the error of one damaged copy
  std::map<Version, CommitRecord> given_up_commits;    // renamed by a rollback on a full archive
  std::set<Version> uncommitted_versions;  // some node has the checkpoint's directory without a commit record
  std::set<Version> interrupted_versions;  // first saves of format 1 that some node has not finished
  std::set<Version> incomplete_versions;   // some directory has the commit record without the shards of all ranks
  // Those that were confirmed or resumed from, by other evidence than a commit record. An archive has none, since it
  // skips versions.
  std::set<Version> confirmed_versions;
  Version last_marked_version = 0;  // the highest one with a confirmation file
  // The highest generation with a rollback marker, and the version to which it has gone back.
  std::pair<Generation, Version> last_rollback;
  Outcome conflict;  // two jobs have committed the same version

  void add_attempt(const AttemptRecord& record);
  void add_commit(CommitRecord record);
  // Makes the given-up commit records of `step` count again, for an option that names this step.
  void restore_given_up_commits(std::int64_t step);

  bool is_void(Version version) const { return void_range.contains(version) || rollbacks.contains(version); }
  // Whether a save with this version, for which no commit record was found, can have been confirmed.
  bool may_be_confirmed(Version version) const;
  // The versions with an intact commit record that is not void, highest first.
  std::vector<Version> list_valid_versions() const;
  Version get_last_version() const;
  // The last one that has decided what it starts from.
  Generation get_decided_generation() const;

  // The Unix time of the last decision, or 0.
  std::int64_t find_last_decision_time_ns() const;
  // Whether a job that did not know of the last rollback has saved or resumed `checkpoint` after that gave it up.
  bool has_continued_after_rollback(const CommitRecord& checkpoint) const;
  // The versions that the last rollback has given up, while no later save is confirmed.
  std::set<Version> list_retained_versions() const;
  std::optional<KeptCheckpoint> find_previous_checkpoint(const CommitRecord& checkpoint) const;
  // Whether the last job ended with the last valid version. It needs the records of one archive alone.
  bool is_sealed() const { return seals.contains({get_last_version(), max_generation}); }
  // The highest version above all valid ones that may have been confirmed and has no intact commit record, or 0.
  Version find_lost_version() const;
  // The error of that record.
  std::optional<std::string> find_lost_commit() const;
  bool has_checkpoint() const { return !list_valid_versions().empty() || find_lost_commit(); }

  LIBRA_FIELDS(example_path, job_ids, started_job_ids, max_generation, void_range, rollbacks, sealed_archives, seals,
               discarded_series, pending_discards, finished_version, may_have_confirmed, commits, damaged_commits,
               given_up_commits, uncommitted_versions, confirmed_versions, last_marked_version, attempts,
               finished_commands, unsealing_job_ids, damaged_attempts, last_rollback, interrupted_versions,
               incomplete_versions, missing_archives, discard_times, rollback_time_ns, decision_times_ns, conflict)
};

struct Inventory {
  std::map<SeriesId, SeriesInventory> series;
  // Each pair is a series and one that it has deleted from a directory, which holds its checkpoints again.
  std::set<std::pair<SeriesId, SeriesId>> undone_removals;

  // Throws only if a directory cannot be listed.
  void scan_node_directory(Disk& disk, const std::string& directory);
  std::set<SeriesId> list_discarded_series() const;
  DiscardTimes list_discard_times() const;
  // Whether series `id` has saved or resumed after its last discard, on disks that did not know of that.
  bool has_continued_after_discard(SeriesId id) const;
  // The discarded series that were put back after their deletion, unless a later discard has followed.
  std::set<SeriesId> list_restored_series(const std::set<SeriesId>& discarded_ids) const;
  bool has_commit(SeriesId id, Version version) const {
    return series.contains(id) && series.at(id).commits.contains(version);
  }
  bool has_checkpoint(SeriesId id) const { return series.contains(id) && series.at(id).has_checkpoint(); }

  LIBRA_FIELDS(series, undone_removals)
};

void merge(Inventory& inventory, Inventory other);

}  // namespace libra::storage
