// Another user can create a directory with a guessable name first, and so supply or delete a job's checkpoints.
#pragma once

#include <string>

namespace libra::storage {

// Throws if `directory`, its entry `name` or a series in that belongs to another user than this one or root.
void check_directory_owner(const std::string& directory, const std::string& name);

}  // namespace libra::storage
