// SLURM_JOB_NODELIST still names the nodes that Slurm has removed from a running allocation, and srun refuses those.
#pragma once

#include "launcher/job_plan.h"

namespace libra {

// Asks the controller for the nodes that this allocation has now. Returns none if it does not answer.
std::vector<Host> query_remaining_hosts();

// Returns those of `names` that can start a job step. Slurm notices a dead node only after its SlurmdTimeout.
std::vector<Host> list_responsive_hosts(const std::vector<std::string>& names);

// Moves `plan` to `remaining_hosts` with the same rank count: it gives up spares first, and then places the ranks on
// fewer nodes. Returns false if the plan has no lost host or none remains, and otherwise prints a warning.
bool replace_lost_hosts(JobPlan& plan, const std::vector<Host>& remaining_hosts);

}  // namespace libra
