// Program code that no MPI error interrupts, for the check of fencing.
#pragma once

#include <filesystem>
#include <string>
#include <thread>

namespace audit {

// Appends `ATTEMPT UNIX_TIME` to `path` at once, and then every 20 ms from a thread that blocks all signals.
// All attempts of a rank share `path`, so the order of its lines needs no clock.
std::jthread start_output_writer(const std::filesystem::path& path, const std::string& attempt);

// The same for a rank that images restore and move, whose attempt is unknown. A line is `INDEX UNIX_TIME HOST PID`.
std::jthread start_heartbeat_writer(const std::filesystem::path& path);

}  // namespace audit
