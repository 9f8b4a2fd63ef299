// Decides what an attempt starts from. Every node computes the same plan from the same survey.
#pragma once

#include "storage/environment.h"
#include "storage/inventory.h"

namespace libra::storage {

// What all nodes have found and remember.
struct Survey {
  Outcome failure;
  std::set<StartMode> modes;
  Version confirmed_version = 0;
  Inventory inventory;

  LIBRA_FIELDS(failure, modes, confirmed_version, inventory)
};

void merge(Survey& survey, Survey other);

struct RecoveryPlan {
  AttemptRecord attempt;  // with the void range found on disk
  std::optional<CommitRecord> checkpoint;
  std::set<Version> kept_versions;
  std::set<SeriesId> obsolete_series;
};

// Throws the reason if the attempt must not start.
RecoveryPlan create_recovery_plan(const Survey& survey, const NodeOptions& options);

}  // namespace libra::storage
