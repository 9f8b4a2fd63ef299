// MPI_Register_datarep.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <functional>
#include <string_view>

namespace libra::bindings {

// The program's callbacks with their extra state bound. They return an error code.
struct RepresentationCallbacks {
  using Conversion = std::function<int(void* user_buffer, MPI_Datatype type, MPI_Count element_count, void* file_buffer,
                                       MPI_Offset element_index)>;

  Conversion read;   // empty for MPI_CONVERSION_FN_NULL
  Conversion write;  // likewise
  std::function<int(MPI_Datatype type, MPI_Aint* extent)> get_extent;
};

// A conversion gets at most INT_MAX elements at a time.
void register_representation_callbacks(std::string_view name, RepresentationCallbacks callbacks);
[[noreturn]] void throw_null_extent_function();

template <typename Count>
void register_representation(std::string_view name, int (*read)(void*, MPI_Datatype, Count, void*, MPI_Offset, void*),
                             int (*write)(void*, MPI_Datatype, Count, void*, MPI_Offset, void*),
                             MPI_Datarep_extent_function* get_extent, void* extra_state) {
  if (get_extent == nullptr) throw_null_extent_function();
  const auto bind_conversion = [extra_state](auto* function) -> RepresentationCallbacks::Conversion {
    if (function == nullptr) return {};
    return [=](void* user_buffer, MPI_Datatype type, MPI_Count count, void* file_buffer, MPI_Offset index) {
      return function(user_buffer, type, static_cast<Count>(count), file_buffer, index, extra_state);
    };
  };
  register_representation_callbacks(
      name, {bind_conversion(read), bind_conversion(write),
             [=](MPI_Datatype type, MPI_Aint* extent) { return get_extent(type, extent, extra_state); }});
}

}  // namespace libra::bindings
