// The Wait, Test and Request_get_status ("inspect") calls. They set their outputs also when they raise the error of a
// request. After a failure of the job every active request counts as complete, with that failure as its error.
#pragma once

#include <mpi.h>

#include <span>

namespace libra::bindings {

void wait_request(MPI_Request& handle, MPI_Status* status);
void test_request(MPI_Request& handle, int& flag, MPI_Status* status);
void inspect_request(MPI_Request handle, int& flag, MPI_Status* status);

void wait_any(std::span<MPI_Request> handles, int& index, MPI_Status* status);
void test_any(std::span<MPI_Request> handles, int& index, int& flag, MPI_Status* status);
void inspect_any(std::span<const MPI_Request> handles, int& index, int& flag, MPI_Status* status);

void wait_all(std::span<MPI_Request> handles, MPI_Status* statuses);
void test_all(std::span<MPI_Request> handles, int& flag, MPI_Status* statuses);
void inspect_all(std::span<const MPI_Request> handles, int& flag, MPI_Status* statuses);

void wait_some(std::span<MPI_Request> handles, int& count, std::span<int> indices, MPI_Status* statuses);
void test_some(std::span<MPI_Request> handles, int& count, std::span<int> indices, MPI_Status* statuses);
void inspect_some(std::span<const MPI_Request> handles, int& count, std::span<int> indices, MPI_Status* statuses);

}  // namespace libra::bindings
