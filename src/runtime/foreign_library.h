#pragma once

namespace libra {

// Throws if the process has loaded another MPI library, whose callers would pass its handles to Libra's functions.
// The loader audit library refuses the same names, but agents use it only for some programs.
void reject_foreign_mpi_library();

}  // namespace libra
