#pragma once

#include <ostream>
#include <string>

#include "transport/command_socket.h"

namespace libra {

// Runs `libra save` or `libra stop`, and waits for the checkpoint. `job_id` may be empty if this user has one job on
// this host. Throws Error if no checkpoint was saved.
void run_save_command(ImageRequest request, const std::string& job_id, std::ostream& output);

}  // namespace libra
