#include "bindings/request_batch.h"

#include "bindings/call_guard.h"
#include "bindings/error_codes.h"
#include "bindings/generalized_request.h"
#include "bindings/glue/status.h"
#include "runtime/runtime.h"

namespace libra::bindings {
namespace {

// A completion call is timed as point-to-point communication, unless it waits for a collective or a checkpoint.
Activity find_pending_activity(std::span<Request* const> requests) {
  Activity activity = Activity::kComputing;
  for (const Request* request : requests) {
    if (request != nullptr && !request->is_complete()) activity = std::max(activity, request->get_activity());
  }
  return activity;
}

Request* get_visible_request(const RequestEntry& entry) {
  Request* const request = entry.request.get();
  if (entry.is_generalized()) [[unlikely]] {
    return static_cast<GeneralizedRequest*>(request)->get_visible_request();
  }
  return request;
}

}  // namespace

RequestBatch::RequestBatch(std::span<MPI_Request> handles, Progress progress)
    : handles_(handles), releasable_handles_(handles.data()) {
  collect_requests();
  make_progress(progress);
}

RequestBatch::RequestBatch(std::span<const MPI_Request> handles) : handles_(handles) {
  collect_requests();
  make_progress(Progress::kPoll);
}

[[gnu::flatten]] void RequestBatch::collect_requests() {
  if (get_size() > kInlineCount) heap_requests_.resize(get_size());
  requests_ = {get_size() > kInlineCount ? heap_requests_.data() : inline_requests_.data(), get_size()};
  for (std::size_t index = 0; index < get_size(); ++index) {
    const MPI_Request handle = handles_[index];
    requests_[index] = handle == MPI_REQUEST_NULL ? nullptr : get_visible_request(read_request(handle, "request"));
    active_count_ += is_active(index) ? 1 : 0;
  }
}

void RequestBatch::make_progress(Progress progress) {
  Engine& engine = get_runtime().get_engine();
  const CallGuard timing_guard(is_timing_enabled() ? find_pending_activity(requests_) : Activity::kComputing);
  try {
    if (progress == Progress::kPoll) {
      engine.poll_requests(requests_);
    } else if (!has_active_request()) {
      engine.throw_if_failed();  // A wait would count as activity, and hide a stalled loop from the deadlock detector.
    } else if (progress == Progress::kWaitAny) {
      engine.wait_any(requests_);
    } else {
      engine.wait_all(requests_);
    }
  } catch (const Error&) {
    if (!engine.has_raised_failure()) throw;
    has_job_failure_ = true;
  }
}

// The lookup is repeated because the array may name one request twice.
void RequestBatch::finish(std::size_t index, MPI_Status* statuses) {
  const std::size_t status_index = finished_count_++;
  MPI_Status* status = statuses == MPI_STATUSES_IGNORE ? MPI_STATUS_IGNORE : statuses + status_index;
  RequestEntry* entry = is_active(index) ? &read_request(handles_[index], "request") : nullptr;
  if (entry == nullptr || !entry->request) return write_empty_status(status);
  const Completion& completion = entry->request->get_completion();
  if (!has_job_failure_ && !completion.error && !entry->is_generalized()) [[likely]] {
    write_status(status, completion, *entry->communicator);
    return release(index, *entry);
  }
  finish_with_error_capture(index, *entry, status);
}

[[gnu::flatten]] void RequestBatch::finish_all(MPI_Status* statuses) {
  for (std::size_t index = 0; index < get_size(); ++index) finish(index, statuses);
}

void RequestBatch::finish_with_error_capture(std::size_t index, RequestEntry& entry, MPI_Status* status) {
  try {
    entry.is_generalized() && !has_job_failure_ ? finish_generalized(index, status)
                                                : finish_failed(index, entry, status);
  } catch (const CallError& error) {
    errors_.emplace_back(finished_count_ - 1, error);
  }
}

void RequestBatch::finish_failed(std::size_t index, RequestEntry& entry, MPI_Status* status) {
  const Ref<Request> request = entry.request;
  const Ref<Communicator> communicator = entry.communicator;
  if (!entry.is_generalized()) {
    write_status(status, request->get_completion(), *communicator);
    release(index, entry);
  }
  request->mark_error_reported();
  if (!has_job_failure_) throw CallError(*request->get_completion().error, communicator);
  if (errors_.empty()) return run_on_communicator(communicator.get(), throw_job_failure);
  // All requests have the same error, and an exception for each of millions would take a minute.
  errors_.emplace_back(finished_count_ - 1, CallError(errors_.front().second));
}

void RequestBatch::throw_job_failure() {
  Runtime& runtime = get_runtime();
  run_on_communicator(&runtime.get_world(), [&] { runtime.get_engine().throw_if_failed(); });
}

void RequestBatch::finish_generalized(std::size_t index, MPI_Status* status) {
  const Ref request(static_cast<GeneralizedRequest*>(requests_[index]));
  if (releasable_handles_ == nullptr) return request->query_status(status);
  request_table.erase(std::exchange(releasable_handles_[index], MPI_REQUEST_NULL));
  try {
    request->query_status(status);
  } catch (const CallError&) {
    request->free_state();
    throw;
  }
  request->free_state();
}

inline void RequestBatch::release(std::size_t index, RequestEntry& entry) {
  if (releasable_handles_ == nullptr) return entry.request->mark_inspected();
  if (entry.persistent_operation) {
    entry.request = {};
  } else {
    request_table.erase(std::exchange(releasable_handles_[index], MPI_REQUEST_NULL));
  }
}

void RequestBatch::throw_error_in_status(MPI_Status* statuses) const {
  if (errors_.empty()) return throw_first_error();
  if (statuses != MPI_STATUSES_IGNORE) {
    for (MPI_Status& status : std::span(statuses, finished_count_)) status.MPI_ERROR = MPI_SUCCESS;
    for (const auto& [status_index, error] : errors_) {
      statuses[status_index].MPI_ERROR =
          error.code != MPI_SUCCESS ? error.code : create_error_code(error.get_class(), error.what());
    }
  }
  const CallError& error = errors_.front().second;
  throw CallError(error, error.communicator, MPI_ERR_IN_STATUS);
}

}  // namespace libra::bindings
