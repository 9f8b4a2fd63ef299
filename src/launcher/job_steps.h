// The srun commands that start one relay on each host, with all of the allocation's cores and GPUs there.
//
// A step inherits the job's GPU request, and Slurm applies it to the step's tasks: under --gpus-per-task=1 a relay
// would get one GPU, and under --gpus an arbitrary share. So a step names its GPUs. Slurm accepts no more per node than
// the job has on every node, so each host with more gets a step of its own.
#pragma once

#include <string>
#include <vector>

#include "process/environment.h"

namespace libra {

// Returns the commands. Throws Error if the job has GPUs and scontrol does not list them.
std::vector<std::vector<std::string>> plan_job_steps(const std::vector<std::string>& host_names);

// Returns the variables of this process that make srun request GPUs or bind them per task.
Environment list_gpu_request_variables();

// Returns a command that runs `command` without those variables.
std::vector<std::string> omit_gpu_request(const std::vector<std::string>& command);

}  // namespace libra
