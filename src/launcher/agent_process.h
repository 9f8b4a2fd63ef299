#pragma once

#include <sys/types.h>

#include "agent/agent.h"
#include "process/standard_output.h"

namespace libra {

// The launcher's ends of the streams of one agent.
struct AgentHandle {
  int slot = 0;
  std::string host_name;
  pid_t pid = 0;  // 0 if the agent runs on another host
  DuplexDescriptors control;
  OutputDescriptors output;
  std::shared_ptr<LeaseMapping> lease;  // as in AgentOptions
};

// Runs an agent in a child process with a process group of its own. The caller must have no other thread.
AgentHandle fork_agent(const JobDescription& job, AgentOptions options, bool has_merged_output = is_output_merged());

}  // namespace libra
