#include "bindings/glue/completion.h"

#include <algorithm>

#include "bindings/glue/status.h"
#include "bindings/request_batch.h"

namespace libra::bindings {
namespace {

void finish_any(RequestBatch&& batch, int& ready_index, int& flag, MPI_Status* status) {
  std::size_t index = 0;
  while (index < batch.get_size() && !batch.is_ready(index)) ++index;
  const bool is_found = index < batch.get_size();
  ready_index = is_found ? static_cast<int>(index) : MPI_UNDEFINED;
  flag = is_found || !batch.has_active_request() ? 1 : 0;
  if (is_found) batch.finish(index, status);
  if (!batch.has_active_request()) write_empty_status(status);
  batch.throw_first_error();
}

// Programs call MPI_Waitany once per request, so a long array is read only up to its first complete request.
void complete_any(std::span<MPI_Request> handles, Progress progress, int& ready_index, int& flag, MPI_Status* status) {
  constexpr std::size_t kMaxShortCount = 4;
  const auto is_complete = [](MPI_Request handle) {
    if (handle == MPI_REQUEST_NULL) return false;
    const Ref<Request>& request = read_request(handle, "request").request;
    return request && request->is_complete();
  };
  const auto position = handles.size() <= kMaxShortCount ? handles.end() : std::ranges::find_if(handles, is_complete);
  if (position == handles.end()) return finish_any({handles, progress}, ready_index, flag, status);
  ready_index = static_cast<int>(position - handles.begin());
  flag = 1;
  RequestBatch batch({position, 1}, progress);
  batch.finish(0, status);
  batch.throw_first_error();
}

void finish_all(RequestBatch&& batch, int& flag, MPI_Status* statuses) {
  flag = 0;
  for (std::size_t index = 0; index < batch.get_size(); ++index) {
    if (batch.is_active(index) && !batch.is_ready(index)) return;
  }
  flag = 1;
  batch.finish_all(statuses);
  batch.throw_error_in_status(statuses);
}

void finish_some(RequestBatch&& batch, int& count, std::span<int> indices, MPI_Status* statuses) {
  int ready_count = 0;
  for (std::size_t index = 0; index < batch.get_size(); ++index) {
    if (batch.is_ready(index)) indices[ready_count++] = static_cast<int>(index);
  }
  count = batch.has_active_request() ? ready_count : MPI_UNDEFINED;
  for (const int index : indices.first(ready_count)) batch.finish(index, statuses);
  batch.throw_error_in_status(statuses);
}

}  // namespace

void wait_request(MPI_Request& handle, MPI_Status* status) {
  RequestBatch batch({&handle, 1}, Progress::kWaitAll);
  batch.finish(0, status);
  batch.throw_first_error();
}

void test_request(MPI_Request& handle, int& flag, MPI_Status* status) {
  int index = 0;
  test_any({&handle, 1}, index, flag, status);
}

void inspect_request(MPI_Request handle, int& flag, MPI_Status* status) {
  int index = 0;
  inspect_any({&handle, 1}, index, flag, status);
}

void wait_any(std::span<MPI_Request> handles, int& index, MPI_Status* status) {
  int flag = 0;
  complete_any(handles, Progress::kWaitAny, index, flag, status);
}

void test_any(std::span<MPI_Request> handles, int& index, int& flag, MPI_Status* status) {
  complete_any(handles, Progress::kPoll, index, flag, status);
}

void inspect_any(std::span<const MPI_Request> handles, int& index, int& flag, MPI_Status* status) {
  finish_any(RequestBatch(handles), index, flag, status);
}

void wait_all(std::span<MPI_Request> handles, MPI_Status* statuses) {
  RequestBatch batch(handles, Progress::kWaitAll);
  batch.finish_all(statuses);
  batch.throw_error_in_status(statuses);
}

void test_all(std::span<MPI_Request> handles, int& flag, MPI_Status* statuses) {
  finish_all({handles, Progress::kPoll}, flag, statuses);
}

void inspect_all(std::span<const MPI_Request> handles, int& flag, MPI_Status* statuses) {
  finish_all(RequestBatch(handles), flag, statuses);
}

void wait_some(std::span<MPI_Request> handles, int& count, std::span<int> indices, MPI_Status* statuses) {
  finish_some({handles, Progress::kWaitAny}, count, indices, statuses);
}

void test_some(std::span<MPI_Request> handles, int& count, std::span<int> indices, MPI_Status* statuses) {
  finish_some({handles, Progress::kPoll}, count, indices, statuses);
}

void inspect_some(std::span<const MPI_Request> handles, int& count, std::span<int> indices, MPI_Status* statuses) {
  finish_some(RequestBatch(handles), count, indices, statuses);
}

}  // namespace libra::bindings
