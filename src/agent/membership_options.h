#pragma once

#include "agent/agent.h"
#include "membership/job.h"

namespace libra {

JobOptions create_membership_options(const JobDescription& job, const AgentOptions& agent);

}  // namespace libra
