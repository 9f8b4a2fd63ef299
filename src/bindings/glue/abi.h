#pragma once

#include <tuple>

#include "bindings/handle_table.h"
#include "bindings/info_handles.h"

namespace libra::bindings {

inline std::tuple<int, int> get_abi_version() { return {MPI_ABI_VERSION, MPI_ABI_SUBVERSION}; }
Hints get_abi_info();

// The Fortran types are fixed: those of gfortran with default options. They count as already set, so setting them is an
// error.
Hints get_fortran_info();
void set_fortran_info(const Hints& info);
bool get_fortran_booleans(int logical_size, void* true_value, void* false_value);
void set_fortran_booleans(int logical_size, const void* true_value, const void* false_value);

template <typename Handle>
int convert_to_int(Handle handle) {
  return static_cast<int>(get_handle_value(handle));
}

template <typename Handle>
Handle convert_from_int(int value);

}  // namespace libra::bindings
