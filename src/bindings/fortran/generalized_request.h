#pragma once

#include <mpi.h>

namespace libra::bindings::fortran {

// The callbacks get the program's `extra_state` variable itself, and may change it.
int start_generalized_request(void* query_procedure, void* free_procedure, void* cancel_procedure,
                              MPI_Aint* extra_state, int* request);

}  // namespace libra::bindings::fortran
