// An image can only be restored by the build of mpiexec that has saved it, which its checkpoint directory and its
// archive therefore store. Every later release hands a resume over to that file, with the same arguments.
#pragma once

#include <sys/resource.h>

#include "agent/job_description.h"

namespace libra {

// Returns the path of that file if `job` resumes from an image, and this host can see one. It changes no checkpoint.
std::optional<std::string> find_stored_agent(const JobDescription& job);

// Returns only if this process runs the same build. With `is_remote`, other hosts must find the executable too.
// Throws Error if another user could have changed it.
void hand_over_to_stored_agent(const std::string& stored_path, bool is_remote,
                               const std::vector<std::string>& arguments, rlim_t descriptor_limit);

}  // namespace libra
