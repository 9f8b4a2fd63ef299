#pragma once

#include "bindings/communicator_handles.h"
#include "bindings/datatype_handles.h"

namespace libra::bindings {

// Every communicator has these attributes. Returns null for any other key.
const int* find_predefined_attribute(int key_id);
AttributeList<MPI_Comm>& get_attributes(MPI_Comm handle);
AttributeList<MPI_Datatype>& get_attributes(MPI_Datatype handle);

// A getter stores a void* at `output` and returns true if the attribute is set.
void set_communicator_attribute(Communicator& communicator, int key_id, void* value);
bool get_communicator_attribute(Communicator& communicator, int key_id, void* output);
void delete_communicator_attribute(Communicator& communicator, int key_id);

void set_datatype_attribute(MPI_Datatype handle, int key_id, void* value);
bool get_datatype_attribute(MPI_Datatype handle, int key_id, void* output);
void delete_datatype_attribute(MPI_Datatype handle, int key_id);

}  // namespace libra::bindings
