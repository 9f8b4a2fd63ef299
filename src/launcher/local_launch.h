// The launch modes in which every agent of this command is its child.
#pragma once

#include "launcher/agent_process.h"
#include "launcher/command_line.h"

namespace libra {

// These return the exit status of the job.
// Runs all nodes, spares included, on this machine.
int run_local_job(const JobDescription& job, rlim_t rank_descriptor_limit);
// Runs the node that --node-index selects.
int run_join_node(const JobDescription& job, const CommandLine& command, rlim_t rank_descriptor_limit);

}  // namespace libra
