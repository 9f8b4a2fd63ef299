#pragma once

#include "launcher/host_list.h"

namespace libra {

// Returns the hosts and slots of the PBS, LSF or SGE job that this process runs in, if any. If its host file cannot be
// read, as in a container, it prints a warning and returns none.
std::vector<Host> list_batch_hosts();

}  // namespace libra
