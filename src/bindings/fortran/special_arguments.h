// Fortran has no address constants. MPI_IN_PLACE and its relatives are variables of a common block, which an entry
// point recognizes by their addresses.
#pragma once

#include <mpi.h>

#include <cstdint>

// The layout of the common block mpi_special_arguments_, which mpi.h declares.
struct MPI_ABI_Special_arguments {
  int bottom;
  int in_place;
  int buffer_automatic;
  int unweighted;
  int weights_empty;
  int errcodes_ignore;
  MPI_Status status_ignore;
  MPI_Status statuses_ignore;
};

namespace libra::bindings::fortran {

inline void* to_buffer(void* address) {
  auto& special = mpi_special_arguments_;
  const auto offset = reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(&special);
  if (offset >= sizeof special) [[likely]] {
    return address;
  }
  if (address == &special.in_place) return MPI_IN_PLACE;
  return address == &special.buffer_automatic ? MPI_BUFFER_AUTOMATIC : MPI_BOTTOM;
}

// A status has the same layout in C, in an integer array and in TYPE(MPI_Status). Programs mix up the two constants.
inline MPI_Status* to_status(MPI_Status* status) {
  const auto& special = mpi_special_arguments_;
  return status == &special.status_ignore || status == &special.statuses_ignore ? MPI_STATUS_IGNORE : status;
}

inline int* to_weight(int* weights) {
  if (weights == &mpi_special_arguments_.unweighted) return MPI_UNWEIGHTED;
  return weights == &mpi_special_arguments_.weights_empty ? MPI_WEIGHTS_EMPTY : weights;
}

}  // namespace libra::bindings::fortran
