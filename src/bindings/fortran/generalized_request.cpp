#include "bindings/fortran/generalized_request.h"

#include <memory>

#include "bindings/fortran/handles.h"

namespace libra::bindings::fortran {
namespace {

struct Callbacks {
  void* query_procedure;
  void* free_procedure;
  void* cancel_procedure;
  MPI_Aint* extra_state;
};

template <typename... Arguments>
int call_procedure(void* procedure, Arguments*... arguments) {
  int code = MPI_SUCCESS;
  to_callback<void(Arguments * ..., int*)>(procedure)(arguments..., &code);
  return code;
}

int query_status(void* state, MPI_Status* status) {
  const auto* callbacks = static_cast<Callbacks*>(state);
  return call_procedure(callbacks->query_procedure, callbacks->extra_state, status);
}

int free_state(void* state) {
  const std::unique_ptr<Callbacks> callbacks(static_cast<Callbacks*>(state));
  return call_procedure(callbacks->free_procedure, callbacks->extra_state);
}

int cancel_operation(void* state, int is_complete) {
  const auto* callbacks = static_cast<Callbacks*>(state);
  return call_procedure(callbacks->cancel_procedure, callbacks->extra_state, &is_complete);
}

}  // namespace

int start_generalized_request(void* query_procedure, void* free_procedure, void* cancel_procedure,
                              MPI_Aint* extra_state, int* request) {
  auto* callbacks = new Callbacks{query_procedure, free_procedure, cancel_procedure, extra_state};
  const int code = PMPI_Grequest_start(query_status, free_state, cancel_operation, callbacks,
                                       to_handle_output<MPI_Request>(request));
  if (code != MPI_SUCCESS) delete callbacks;
  return code;
}

}  // namespace libra::bindings::fortran
