// Chooses the series that an attempt continues or starts, and those that it discards.
#pragma once

#include "storage/recovery_plan.h"

namespace libra::storage {

// `inventory` has the records of D and A.
void plan_new_job(const ScanResult& scan, const Inventory& inventory, const NodeOptions& options, RecoveryPlan& plan);
void plan_restart(const Inventory& inventory, SeriesId id, RecoveryPlan& plan);
void check_has_one_branch(const ScanResult& scan, const RecoveryPlan& plan, const NodeOptions& options);

}  // namespace libra::storage
