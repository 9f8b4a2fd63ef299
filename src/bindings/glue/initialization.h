#pragma once

#include <mpi.h>

namespace libra::bindings {

// Returns the provided thread level, which is the required one.
int initialize_library(int required_thread_level = MPI_THREAD_SINGLE);
void finalize_library();
[[noreturn]] void abort_job(int error_code);

bool is_initialized();
bool is_finalized();
int get_thread_level();
bool is_main_thread();

}  // namespace libra::bindings
