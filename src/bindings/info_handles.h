#pragma once

#include <mpi.h>

#include "bindings/handle_table.h"
#include "bindings/permanent.h"
#include "communicator/hints.h"

namespace libra::bindings {

inline Permanent<HandleTable<MPI_Info, Hints, HandleKind::kInfo>> info_table;
// The contents of MPI_INFO_ENV, set by MPI_Init.
inline Permanent<Hints> environment_info;

// Rejects MPI_INFO_NULL.
inline const Hints& read_existing_info(MPI_Info handle, const char* parameter) {
  return handle == MPI_INFO_ENV ? *environment_info : info_table->get(handle, ErrorClass::kInfo, parameter);
}

// MPI_INFO_NULL has no keys.
inline Hints read_info(MPI_Info handle, const char* parameter) {
  return handle == MPI_INFO_NULL ? Hints() : read_existing_info(handle, parameter);
}

inline void write_info(MPI_Info* output, Hints hints) { *output = info_table->insert(std::move(hints)); }

}  // namespace libra::bindings
