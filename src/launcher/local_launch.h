// The launch modes in which every agent of this command is its child. Each function returns the exit status of the job.
#pragma once

#include "launcher/agent_process.h"
#include "launcher/job_plan.h"

namespace libra {

// Runs all nodes, spares included, on this machine.
int run_local_job(const JobDescription& job, rlim_t rank_descriptor_limit);
// Runs the node that --node-index selects.
int run_join_node(JobPlan plan, const CommandLine& command, rlim_t rank_descriptor_limit);
int run_single_agent(const JobDescription& job, AgentOptions options);

}  // namespace libra
