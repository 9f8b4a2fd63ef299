#pragma once

#include "agent/agent.h"
#include "membership/job.h"

namespace libra {

// Covers the host name, the id in the file at `id_path` if it has one, and the network namespace. Needs /proc.
std::optional<std::uint64_t> compute_machine_id(const std::string& id_path);

JobOptions create_membership_options(const JobDescription& job, const AgentOptions& agent);

}  // namespace libra
