#pragma once

#include "launcher/job_plan.h"

namespace libra {

// Warns about settings for other launchers that would select hosts or networks there.
void report_ignored_settings(const CommandLine& command, LaunchMode mode);

}  // namespace libra
