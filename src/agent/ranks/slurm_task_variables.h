// Slurm takes an agent for its node's only task. This gives the ranks what srun would give to a task of their own.
#pragma once

#include "process/environment.h"

namespace libra {

struct TaskIdentity {
  int rank = 0;
  int local_index = 0;
  int rank_count = 0;
};

// Sets the task numbers, and narrows the node's GPUs to the task's share. Does nothing outside a Slurm allocation.
void set_slurm_task_variables(const TaskIdentity& task, Environment& environment);

// Reads the count of "2", "a100:2" or "gres/gpu:a100=2". It is 0 if there is none.
int parse_resource_count(const std::string& text);

}  // namespace libra
