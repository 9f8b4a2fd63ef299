// Starting, cancelling and freeing requests, and generalized requests.
#pragma once

#include <span>

#include "bindings/request_handles.h"

namespace libra::bindings {

void start_request(RequestEntry& entry);
void start_all(std::span<const MPI_Request> handles);
void cancel_request(RequestEntry& entry);
void free_request(MPI_Request& handle);

void start_generalized_request(MPI_Grequest_query_function* query_function, MPI_Grequest_free_function* free_function,
                               MPI_Grequest_cancel_function* cancel_function, void* extra_state, MPI_Request& handle);
void complete_generalized_request(MPI_Request handle);

}  // namespace libra::bindings
