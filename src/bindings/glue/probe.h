#pragma once

#include <mpi.h>

#include "communicator/communicator.h"
#include "datatype/typed_buffer.h"

namespace libra::bindings {

void wait_probe(int source, int tag, Communicator& communicator, MPI_Status* status);
bool test_probe(int source, int tag, Communicator& communicator, MPI_Status* status);
void wait_matched_probe(int source, int tag, Communicator& communicator, MPI_Message& message, MPI_Status* status);
bool test_matched_probe(int source, int tag, Communicator& communicator, MPI_Message& message, MPI_Status* status);

void receive_matched_message(const TypedBuffer& buffer, MPI_Message& message, MPI_Status* status);
void start_matched_receive(const TypedBuffer& buffer, MPI_Message& message, MPI_Request& request);

}  // namespace libra::bindings
