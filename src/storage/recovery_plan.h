// Decides what an attempt starts from. Every node computes the same plan from the same scan.
#pragma once

#include "storage/retention.h"
#include "storage/scan_result.h"

namespace libra::storage {

struct RecoveryPlan {
  AttemptRecord attempt;  // with the void range found on disk
  std::optional<CommitRecord> checkpoint;
  std::optional<KeptCheckpoint> previous_checkpoint;
  std::set<SeriesId> obsolete_series;

  std::int64_t unix_time_ns = 0;  // of the scan
  RollbackRequest rollback;       // unset in a restart
  std::set<std::string> archives_to_unseal;
  // Those that an earlier job has sealed and whose records the plan does not cover. The decision is never written
  // there.
  std::set<std::string> unscanned_archives;
  std::set<std::string> required_archives;  // those of them whose absence refuses the resume
  std::set<std::string> archives_to_retry;  // those of attempt.missing_archives that this job looks for
  std::set<Version> purged_versions;        // only the archive has them, and it lacks shards
  std::set<Version> evictable_versions;     // kept in D only while the next save has enough space
  std::set<Version> surplus_versions;       // given up, and kept in the archive alone
  // The refusal that applies if D has too few shards to show that the archive's copy of `checkpoint` is the last.
  Outcome unsealed_archive_refusal;
  std::vector<Version> archived_versions;
  SeriesInventory series;               // in D and A
  std::vector<Version> older_versions;  // the valid ones below `checkpoint`, highest first

  std::set<Version> list_kept_versions() const;
  // What an interrupted save leaves beside the kept checkpoints: its uncommitted files, or the checkpoint it replaces.
  std::set<Version> list_interrupted_save_versions(bool has_found_all_shards) const;
  void select_version(Version version);
  // The record that voids all versions above `checkpoint`.
  AttemptRecord create_decision() const;
  // Each throws if no generation is left.
  void raise_generation(std::uint64_t used_generation);
  void skip_unknown_generations();
  // Returns what a refusal of `checkpoint` should add about the way back, if there is one.
  std::string format_rollback_hint() const;
};

// Throws the reason if the attempt must not start.
RecoveryPlan create_recovery_plan(const ScanResult& scan, const NodeOptions& options);

}  // namespace libra::storage
