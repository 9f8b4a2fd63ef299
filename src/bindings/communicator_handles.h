// The handles of communicators and groups.
#pragma once

#include <mpi.h>

#include "bindings/attribute_list.h"
#include "bindings/bsend_buffer.h"
#include "bindings/error_handler.h"
#include "runtime/runtime.h"

namespace libra::bindings {

struct CommunicatorState final : RefCounted {
  MPI_Comm handle = MPI_COMM_NULL;
  Ref<ErrorHandler> error_handler;  // null until one is set or inherited
  AttributeList<MPI_Comm> attributes;
  BsendBuffer bsend_buffer;
};

inline HandleTable<MPI_Comm, Ref<Communicator>, HandleKind::kCommunicator> communicator_table;
inline HandleTable<MPI_Group, Ref<const Group>, HandleKind::kGroup> group_table;

CommunicatorState& get_state(Communicator& communicator);
Ref<ErrorHandler> get_error_handler(Communicator& communicator);
void set_error_handler(Communicator& communicator, Ref<ErrorHandler> handler);

// Returns null for an invalid handle.
inline Communicator* find_communicator_object(MPI_Comm handle) {
  if (handle == MPI_COMM_WORLD) return &get_runtime().get_world();
  if (const Ref<Communicator>* entry = communicator_table.find(handle)) return entry->get();
  return handle == MPI_COMM_SELF ? &get_runtime().get_self() : nullptr;
}

// For calls that use no context. Programs such as mpi4py make them on the result of an incomplete MPI_Comm_idup.
inline Communicator& read_local_communicator(MPI_Comm handle, const char* parameter) {
  Communicator* communicator = find_communicator_object(handle);
  if (communicator == nullptr) throw_invalid_handle(ErrorClass::kCommunicator, parameter, handle);
  return *communicator;
}

inline Communicator& read_communicator(MPI_Comm handle, const char* parameter) {
  Communicator& communicator = read_local_communicator(handle, parameter);
  if (communicator.is_under_construction()) [[unlikely]] {
    throw_error(ErrorClass::kCommunicator, "{} is the result of an MPI_Comm_idup that has not completed", parameter);
  }
  return communicator;
}

// A null communicator gives MPI_COMM_NULL. A duplicate copies the attributes of `original`.
void write_communicator(MPI_Comm* output, const Ref<Communicator>& communicator, Ref<ErrorHandler> handler,
                        Communicator* original = nullptr);
void free_communicator(MPI_Comm& handle);

const Group& read_group(MPI_Group handle, const char* parameter);
// An empty group gives MPI_GROUP_EMPTY.
void write_group(MPI_Group* output, Ref<const Group> group);
void free_group(MPI_Group& handle);

}  // namespace libra::bindings
