#pragma once

#include <ostream>
#include <string>

namespace libra {

// `libra checkpoints D`: lists the checkpoints in the visible node directories, newest first, and reads every copy of
// their files. It changes nothing. Returns 1 if a file is damaged or --resume would be refused with these directories
// alone although they hold a checkpoint, and 0 otherwise.
int run_checkpoints_command(const std::string& directory, std::ostream& output);

}  // namespace libra
