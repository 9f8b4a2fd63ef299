#pragma once

#include <mpi.h>

#include <cstdio>

namespace coastal {

// World rank 0 writes all output.
inline bool is_root() {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  return rank == 0;
}

}  // namespace coastal

// Prints one line on the root's stderr. It is a macro so that the compiler checks the printf format.
#define COASTAL_LOG(format, ...) \
  static_cast<void>(coastal::is_root() && std::fprintf(stderr, "coastal_model: " format "\n", __VA_ARGS__))
