// The value of --time-limit, and the time that a batch system still allows.
#pragma once

#include <optional>
#include <string>

namespace libra {

// Stands for a limit that has passed, since zero means none.
inline constexpr double kMinTimeLimitS = 0.001;

// Parses "SECONDS" or "[DAYS-]HOURS:MM:SS". Throws an Error that names `text`.
double parse_time_limit(const std::string& text);

// Asks Slurm, PBS, LSF or SGE, if this process runs in a job of one. Returns seconds, or nothing without a limit.
std::optional<double> query_remaining_time();

}  // namespace libra
