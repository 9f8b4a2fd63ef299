#pragma once

#include <mpi.h>

#include <span>
#include <string>
#include <tuple>

#include "communicator/communicator.h"

namespace libra::bindings {

// Fills `ranks` with the lowest failed world ranks, and returns the number of all of them.
int get_failed_ranks(std::span<int> ranks);

inline std::tuple<int, int> get_standard_version() { return {MPI_VERSION, MPI_SUBVERSION}; }
std::string get_library_version();
std::string get_processor_name();
// No hardware resource types are reported.
inline Hints get_hardware_info() { return {}; }
// No job is spawned by another.
inline Ref<Communicator> get_parent_communicator() { return {}; }

double get_time();
double get_time_resolution();

void* allocate_memory(MPI_Aint byte_count, const Hints& info);
void free_memory(void* address);

// The standard leaves the effect to profiling libraries.
inline void set_profiling_level(int /*level*/) {}

inline MPI_Aint add_address(std::uintptr_t base, std::uintptr_t offset) { return static_cast<MPI_Aint>(base + offset); }
inline MPI_Aint subtract_address(std::uintptr_t end, std::uintptr_t begin) {
  return static_cast<MPI_Aint>(end - begin);
}

}  // namespace libra::bindings
