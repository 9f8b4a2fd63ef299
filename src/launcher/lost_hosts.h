// SLURM_JOB_NODELIST still names the nodes that Slurm has removed from a running allocation, and srun refuses those.
#pragma once

#include <functional>

#include "launcher/job_plan.h"

namespace libra {

// Asks the controller for the nodes that this allocation has now. Returns none if it does not answer.
std::vector<Host> query_remaining_hosts();

using HostGroups = std::vector<std::vector<std::string>>;
using HostProbe = std::function<std::vector<std::string>(const HostGroups&)>;

// Runs one job step on each group, all at once, and returns the hosts on which a task has run.
std::vector<std::string> run_probe_steps(const HostGroups& groups);

// Returns those of `names` that can start a job step. Slurm notices a dead node only after its SlurmdTimeout.
// A dead host can fail the step of its whole group, so the silent hosts are split until each has failed alone.
std::vector<Host> list_responsive_hosts(const std::vector<std::string>& names,
                                        const HostProbe& probe = run_probe_steps);

// Moves `plan` to `remaining_hosts` with the same rank count: it gives up spares first, and then places the ranks on
// fewer nodes. Returns false if the plan has no lost host or none remains, and otherwise prints a warning.
bool replace_lost_hosts(JobPlan& plan, const std::vector<Host>& remaining_hosts);

}  // namespace libra
