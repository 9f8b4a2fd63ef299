#pragma once

#include "launcher/job_plan.h"

namespace libra {

// Starts a relay on each host of `plan`, through ssh or srun, and returns the exit status of the job.
int run_remote_job(JobPlan plan, const std::string& ssh_command);

}  // namespace libra
