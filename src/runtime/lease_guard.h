// Keeps a rank from running program code while its lease has expired, also if its agent is paused.
//
// Each thread has a timer for the expiry, which a library thread moves forward as the agent renews the lease. If the
// process is paused past the expiry, each thread gets its signal before it executes another instruction of the program.
// The handler stops the process group, and returns only with a valid lease.
//
// The guard starts when the library is loaded, and does nothing in a job without leases.
#pragma once

namespace libra {

// Call it in MPI_Init. It guards this process if that has been forked since the library was loaded, and keeps the lease
// from the programs that the rank starts. Throws Error if the guard cannot start.
void adopt_lease();

}  // namespace libra
