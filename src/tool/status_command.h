#pragma once

#include <ostream>

namespace libra {

// Prints the state of each running job of this user that has an agent on this host. Throws Error if there is none.
void run_status_command(std::ostream& output);

}  // namespace libra
