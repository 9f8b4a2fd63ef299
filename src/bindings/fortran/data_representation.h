#pragma once

#include <mpi.h>

#include <cstddef>

namespace libra::bindings::fortran {

// The procedures get a copy of `extra_state`. A count of either width can be passed as the address of an MPI_Count.
int register_representation(const char* name, void* read_procedure, void* write_procedure, void* extent_procedure,
                            const MPI_Aint* extra_state, std::size_t name_length);

}  // namespace libra::bindings::fortran
