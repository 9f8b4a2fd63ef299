// Makes a rank load the libmpi_abi that belongs to this mpiexec.
//
// LD_LIBRARY_PATH is enough for an executable that names the library and has no DT_RPATH. Any other program, such as a
// wrapper script, gets the audit library of src/loader_audit. That is the second choice because under LD_AUDIT glibc
// sizes static thread-local storage before it loads the program's libraries, so a large block needs a second exec.
//
// LD_LIBRARY_PATH names lib/libra, which holds only a link to the library. The directory above it may be shared, as
// /usr/local/lib is, and its other libraries would replace those that the program's run path selects.
#pragma once

#include <string>

#include "process/environment.h"

namespace libra {

void select_mpi_library(const std::string& executable_path, Environment& environment);

// Makes the rank and all its descendants load src/journal_preload. `state_descriptor` is that of the NodeState.
void preload_file_journal(int state_descriptor, int local_index, Environment& environment);

}  // namespace libra
