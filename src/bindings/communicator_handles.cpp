#include "bindings/communicator_handles.h"

#include "bindings/error_dispatch.h"

namespace libra::bindings {

CommunicatorState& get_state(Communicator& communicator) {
  Ref<RefCounted>& state = communicator.get_bindings_state();
  if (!state) state = make_ref<CommunicatorState>();
  return static_cast<CommunicatorState&>(*state);
}

Ref<ErrorHandler> get_error_handler(Communicator& communicator) {
  const Ref<ErrorHandler>& handler = get_state(communicator).error_handler;
  return handler ? handler : find_error_handler(MPI_ERRORS_ARE_FATAL);
}

void set_error_handler(Communicator& communicator, Ref<ErrorHandler> handler) {
  handler->check_object_kind(HandleKind::kCommunicator);
  get_state(communicator).error_handler = std::move(handler);
}

void write_communicator(MPI_Comm* output, const Ref<Communicator>& communicator, Ref<ErrorHandler> handler,
                        Communicator* original) {
  *output = MPI_COMM_NULL;
  if (!communicator) return;
  CommunicatorState& state = get_state(*communicator);
  state.handle = communicator_table.insert(Ref(communicator));
  state.error_handler = std::move(handler);
  try {
    if (original != nullptr) {
      state.attributes.copy_from(state.handle, get_state(*original).attributes, get_state(*original).handle);
    }
  } catch (...) {
    communicator_table.erase(state.handle);
    throw;
  }
  *output = state.handle;
}

void free_communicator(MPI_Comm& handle) {
  const MPI_Comm value = handle;
  const Ref<Communicator> communicator = &read_communicator(value, "comm");
  CommunicatorState& state = get_state(*communicator);
  run_on_communicator(communicator.get(), [&] {
    if (value == MPI_COMM_WORLD || value == MPI_COMM_SELF) {
      throw_error(ErrorClass::kCommunicator, "comm is predefined and cannot be freed");
    }
    state.attributes.delete_all(value);
    state.bsend_buffer.flush();
  });
  if (communicator_table.find(value) != nullptr) communicator_table.erase(value);
  handle = MPI_COMM_NULL;
}

const Group& read_group(MPI_Group handle, const char* parameter) {
  static const Group* const kEmptyGroup = make_ref<Group>().release();
  return handle == MPI_GROUP_EMPTY ? *kEmptyGroup : *group_table.get(handle, ErrorClass::kGroup, parameter);
}

void write_group(MPI_Group* output, Ref<const Group> group) {
  *output = group->get_size() == 0 ? MPI_GROUP_EMPTY : group_table.insert(std::move(group));
}

void free_group(MPI_Group& handle) {
  read_group(handle, "group");
  if (handle != MPI_GROUP_EMPTY) group_table.erase(handle);
  handle = MPI_GROUP_NULL;
}

}  // namespace libra::bindings
