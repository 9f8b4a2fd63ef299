#pragma once

#include <ostream>
#include <string>

#include "transport/command_socket.h"

namespace libra {

// Runs `libra save` or `libra stop`, and waits for the checkpoint. `job_id` may be empty if this user has one job on
// this host. Throws Error if no checkpoint was saved.
void run_save_command(ImageRequest request, const std::string& job_id, std::ostream& output);

// Runs `libra drain`, and returns once the hosts have no node. Throws Error like run_save_command.
void run_drain_command(const std::vector<std::string>& host_names, const std::string& job_id, std::ostream& output);

}  // namespace libra
