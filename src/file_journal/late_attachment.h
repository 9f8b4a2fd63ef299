// The file journal of a rank that a foreign launcher has started. Such a rank exists before its agent, so it preloads
// the journal itself, and records its changes from MPI_Init on.
#pragma once

#include <string>

namespace libra::file_journal {

// Call it from a constructor of the MPI library. Executes the program again with the journal preloaded. Returns if it
// is loaded already, or if code of the program has run, as when the library is loaded by dlopen.
void execute_with_journal(const std::string& library_directory, char** arguments);

// Starts recording into the NodeState of `state_descriptor`, which stays open. Prints what cannot be recorded.
void attach_to_journal(int state_descriptor, int rank);

}  // namespace libra::file_journal
