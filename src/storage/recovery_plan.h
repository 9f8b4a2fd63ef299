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
  std::set<Command> commands;  // hosts that join by themselves may differ in paths and arguments
  Version confirmed_version = 0;
  Inventory inventory;

  LIBRA_FIELDS(failure, modes, commands, confirmed_version, inventory)
};

void merge(Survey& survey, Survey other);

struct RecoveryPlan {
  AttemptRecord attempt;  // with the void range found on disk
  std::optional<CommitRecord> checkpoint;
  std::optional<KeptCheckpoint> previous_checkpoint;
  std::set<SeriesId> obsolete_series;

  std::set<Version> list_kept_versions() const;
};

// Whether the job is known to have a later checkpoint than the nodes have a record of.
bool is_confirmed_checkpoint_missing(const Survey& survey, const NodeOptions& options);
Failure describe_missing_checkpoint(const NodeOptions& options);

// Throws the reason if the attempt must not start.
RecoveryPlan create_recovery_plan(const Survey& survey, const NodeOptions& options);

}  // namespace libra::storage
