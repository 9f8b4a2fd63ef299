#pragma once

#include "launcher/command_line.h"

namespace libra {

// Warns about settings for other launchers that would select hosts or networks there.
void report_ignored_settings(const CommandLine& command);

}  // namespace libra
