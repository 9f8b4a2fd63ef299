// Decides what an attempt starts from. Every node computes the same plan from the same survey.
#pragma once

#include "storage/environment.h"
#include "storage/inventory.h"
#include "storage/retention.h"

namespace libra::storage {

// What all nodes have found and remember.
struct Survey {
  Outcome failure;
  std::set<StartMode> modes;
  std::set<RollbackRequest> rollback_requests;
  // Hosts that join by themselves may differ in paths and arguments.
  std::set<std::pair<Command, ArgumentPaths>> commands;
  Version confirmed_version = 0;
  std::string archive_directory;  // as node 0 names it
  Inventory inventory;            // of D
  Inventory archive;              // empty unless needs_archive_survey()

  LIBRA_FIELDS(failure, modes, rollback_requests, commands, confirmed_version, archive_directory, inventory, archive)
};

void merge(Survey& survey, Survey other);

struct RecoveryPlan {
  AttemptRecord attempt;  // with the void range found on disk
  std::optional<CommitRecord> checkpoint;
  std::optional<KeptCheckpoint> previous_checkpoint;
  std::set<SeriesId> obsolete_series;

  RollbackRequest rollback;  // unset in a restart
  std::set<std::string> archives_to_unseal;
  // Those that an earlier job has sealed and whose records the plan does not cover. The decision is never written
  // there.
  std::set<std::string> unsurveyed_archives;
  std::set<std::string> required_archives;  // those of them whose absence refuses the resume
  std::set<Version> surplus_versions;       // given up, and kept in the archive alone
  // The refusal that applies if D has too few shards to show that the archive's copy of `checkpoint` is the last.
  Outcome unsealed_archive_refusal;
  std::vector<Version> archived_versions;
  SeriesInventory series;               // in D and A
  std::vector<Version> older_versions;  // the valid ones below `checkpoint`, highest first

  std::set<Version> list_kept_versions() const;
  void select_version(Version version);
  // The record that voids all versions above `checkpoint`.
  AttemptRecord create_decision() const;
  // Each throws if no generation is left.
  void raise_generation(std::uint64_t used_generation);
  void skip_unknown_generations();
  // Returns what a refusal of `checkpoint` should add about the way back, if there is one.
  std::string format_rollback_hint() const;
};

// Whether no attempt of this job has decided yet what it starts from.
bool is_new_job(const Survey& survey, const NodeOptions& options);
// Adds to the survey of a new job what the hosts of its first attempt have shown.
void add_resume_evidence(Survey& survey, const NodeOptions& options);
RollbackRequest get_rollback_request(const Survey& survey, const NodeOptions& options);
// A restart for which D has the commit record does not read the archive's records.
bool needs_archive_survey(const Survey& survey, const NodeOptions& options);
// Whether the job is known to have a later checkpoint than the nodes have a record of.
bool is_confirmed_checkpoint_missing(const Survey& survey, const NodeOptions& options);
Failure describe_missing_checkpoint(const NodeOptions& options);

// Throws the reason if the attempt must not start.
RecoveryPlan create_recovery_plan(const Survey& survey, const NodeOptions& options);

}  // namespace libra::storage
