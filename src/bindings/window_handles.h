// The handles of windows. As with a file, a window's error handler and handle are kept as those of its private
// communicator.
#pragma once

#include <mpi.h>

#include "bindings/attribute_list.h"
#include "bindings/handle_table.h"
#include "communicator/communicator.h"
#include "window/error_classes.h"

namespace libra::window {
class Window;
}

namespace libra::bindings {

// It does not need the definition of Window, which only the entry points of one chapter include.
struct WindowEntry {
  window::Window* window = nullptr;
  Ref<RefCounted> window_reference;
  Communicator* communicator = nullptr;
  AttributeList<MPI_Win> attributes;
  // The predefined attributes, whose addresses C gets.
  void* base = nullptr;
  MPI_Aint size = 0;
  int displacement_unit = 0;
  int flavor = 0;
};

inline HandleTable<MPI_Win, WindowEntry, HandleKind::kWindow> window_table;

inline WindowEntry& read_window_entry(MPI_Win handle) { return window_table.get(handle, window::kWindowError, "win"); }
inline window::Window& read_window(MPI_Win handle, const char* parameter) {
  return *window_table.get(handle, window::kWindowError, parameter).window;
}

}  // namespace libra::bindings
