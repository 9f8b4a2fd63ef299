// Runs one ssh session. The bootstrap has the job key and the launcher's environment, and a terminal or a login script
// would echo or execute it. So the session gets it only after the relay's greeting.
#pragma once

#include <string>
#include <vector>

namespace libra {

// The command line is "mpiexec --remote-shell COMMAND...", with the bootstrap on stdin.
inline constexpr const char* kRemoteShellOption = "--remote-shell";
// The command line of the relay at the other end is "mpiexec --relay --greet".
inline constexpr const char* kGreetOption = "--greet";

// Forwards the rest of the command's output, and returns its exit status.
int run_remote_shell(const std::vector<std::string>& command);

// Runs in the relay. Throws Error if stdin is a terminal.
void request_bootstrap();

}  // namespace libra
