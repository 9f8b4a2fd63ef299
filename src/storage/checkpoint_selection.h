// Chooses the checkpoint of the selected series that an attempt starts from.
#pragma once

#include "storage/recovery_plan.h"

namespace libra::storage {

// Throws if a later checkpoint may be lost and no option allows that.
void select_checkpoint(const ScanResult& scan, const NodeOptions& options, RecoveryPlan& plan);
// Returns what a refusal should add about the way back to `checkpoint`.
std::string format_step_hint(const CommitRecord& checkpoint);

}  // namespace libra::storage
