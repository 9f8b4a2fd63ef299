#include "bindings/glue/request.h"

#include <cstdio>

#include "bindings/generalized_request.h"
#include "runtime/runtime.h"

namespace libra::bindings {
namespace {

Ref<GeneralizedRequest> get_generalized_request(const RequestEntry& entry) {
  return static_cast<GeneralizedRequest*>(entry.request.get());
}

// No call can return the error of a request that the program has freed.
void report_error_at_completion(Request& request) {
  const auto report_error = [&request] {
    if (const std::optional<Error>& error = request.get_completion().error) {
      std::fprintf(stderr, "libra: warning: a request that rank %d freed has failed: %s\n",
                   get_runtime().get_engine().get_rank(), error->what());
    }
  };
  if (!request.try_set_completion_handler(report_error)) report_error();
}

}  // namespace

void start_request(RequestEntry& entry) {
  run_on_communicator(entry.communicator.get(), [&] {
    if (!entry.persistent_operation) throw_error(ErrorClass::kRequest, "request is not persistent");
    if (entry.request) throw_error(ErrorClass::kRequest, "request is already active");
    entry.communicator->get_engine().throw_if_failed();
    entry.request = entry.persistent_operation->start();
  });
}

void start_all(std::span<const MPI_Request> handles) {
  for (MPI_Request handle : handles) start_request(read_request(handle, "array_of_requests"));
}

void cancel_request(RequestEntry& entry) {
  // Another thread may complete and free a generalized request while its callback runs.
  const RequestEntry copy = entry;  // NOLINT(performance-unnecessary-copy-initialization)
  run_on_communicator(copy.communicator.get(), [&] {
    if (!copy.request) throw_error(ErrorClass::kRequest, "request is not active");
    get_runtime().get_engine().cancel(*copy.request);
  });
}

void free_request(MPI_Request& handle) {
  const RequestEntry& entry = read_request(handle, "request");
  const Ref<GeneralizedRequest> generalized = entry.is_generalized() ? get_generalized_request(entry) : nullptr;
  const MPI_Request value = std::exchange(handle, MPI_REQUEST_NULL);
  if (generalized && !generalized->is_complete()) return generalized->abandon();
  if (!generalized && entry.request) report_error_at_completion(*entry.request);
  request_table.erase(value);
  if (generalized) generalized->free_state();
}

void start_generalized_request(MPI_Grequest_query_function* query_function, MPI_Grequest_free_function* free_function,
                               MPI_Grequest_cancel_function* cancel_function, void* extra_state, MPI_Request& handle) {
  const GeneralizedRequest::Callbacks callbacks{query_function, free_function, cancel_function, extra_state};
  handle = request_table.insert({make_ref<GeneralizedRequest>(callbacks)});
}

void complete_generalized_request(MPI_Request handle) {
  const RequestEntry& entry = read_request(handle, "request");
  if (!entry.is_generalized() || entry.request->is_complete() ||
      get_generalized_request(entry)->has_deferred_completion()) {
    throw_error(ErrorClass::kRequest, "request is not an incomplete generalized request");
  }
  const Ref<GeneralizedRequest> request = get_generalized_request(entry);
  request->run_completion([request, handle]() mutable {
    request->mark_complete();
    if (request->is_abandoned()) free_request(handle);
  });
}

}  // namespace libra::bindings
