// The srun commands that start one relay on each host, with all of the allocation's cores and GPUs there.
//
// A step inherits the job's request, and Slurm applies it to the step's tasks: under --cpus-per-task a relay would get
// the CPUs and memory of one task, under --gpus-per-task=1 one GPU, and under --gpus an arbitrary share. So a step
// omits the request and names its GPUs. Slurm accepts no more per node than the job has on every node, so each host
// with more gets a step of its own.
#pragma once

#include <string>
#include <vector>

#include "process/environment.h"

namespace libra {

// Returns the commands. Throws Error if the job has GPUs and scontrol does not list them.
std::vector<std::vector<std::string>> plan_job_steps(const std::vector<std::string>& host_names);

// Returns an srun command, without the program, for one task on each host. The step outlives the loss of a node.
std::vector<std::string> create_step_command(const std::vector<std::string>& host_names, const std::string& options);

// Returns the variables of this process that the steps omit, and that the ranks must get.
Environment list_task_request_variables();

}  // namespace libra
