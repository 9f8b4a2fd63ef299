#pragma once

#include "bindings/communicator_handles.h"
#include "bindings/datatype_handles.h"
#include "bindings/window_handles.h"

namespace libra::bindings {

// Every communicator has these attributes. Returns null for any other key.
const int* find_predefined_attribute(int key_id);
AttributeList<MPI_Comm>& get_attributes(MPI_Comm handle);
AttributeList<MPI_Datatype>& get_attributes(MPI_Datatype handle);
inline AttributeList<MPI_Win>& get_attributes(MPI_Win handle) { return read_window_entry(handle).attributes; }

// One of the attributes that every window has, as each language reads it.
struct PredefinedWindowAttribute {
  void* pointer;
  MPI_Aint integer;
};
// Returns nothing for any other key.
std::optional<PredefinedWindowAttribute> find_predefined_attribute(MPI_Win handle, int key_id);

// A getter stores a void* at `output` and returns true if the attribute is set.
void set_communicator_attribute(Communicator& communicator, int key_id, void* value);
bool get_communicator_attribute(Communicator& communicator, int key_id, void* output);
void delete_communicator_attribute(Communicator& communicator, int key_id);

void set_datatype_attribute(MPI_Datatype handle, int key_id, void* value);
bool get_datatype_attribute(MPI_Datatype handle, int key_id, void* output);
void delete_datatype_attribute(MPI_Datatype handle, int key_id);

void set_window_attribute(MPI_Win handle, int key_id, void* value);
bool get_window_attribute(MPI_Win handle, int key_id, void* output);
void delete_window_attribute(MPI_Win handle, int key_id);

}  // namespace libra::bindings
