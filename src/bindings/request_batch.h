// The requests of one completion call. Its cost is linear in their number, and it allocates only above kInlineCount.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "bindings/error_dispatch.h"
#include "bindings/request_handles.h"

namespace libra::bindings {

enum class Progress { kPoll, kWaitAny, kWaitAll };

class RequestBatch {
 public:
  // Checks the handles and makes progress. Finished requests are released.
  RequestBatch(std::span<MPI_Request> handles, Progress progress);
  // Polls, and releases nothing.
  explicit RequestBatch(std::span<const MPI_Request> handles);
  RequestBatch(const RequestBatch&) = delete;
  RequestBatch& operator=(const RequestBatch&) = delete;

  std::size_t get_size() const { return handles_.size(); }
  bool has_active_request() const { return active_count_ > 0; }
  bool is_active(std::size_t index) const { return requests_[index] != nullptr; }
  // Valid only before the first call of finish, which may destroy a request that the array names twice.
  bool is_ready(std::size_t index) const {
    return is_active(index) && (has_job_failure_ || requests_[index]->is_complete());
  }

  // Reports a request that is ready or inactive in the next element of `statuses`.
  void finish(std::size_t index, MPI_Status* statuses);
  void finish_all(MPI_Status* statuses);
  // Throws the first error of the finished requests, or else the failure of the job.
  void throw_first_error() const {
    if (!errors_.empty()) throw CallError(errors_.front().second);
    if (has_job_failure_) throw_job_failure();
  }
  // The same for a call with an array of statuses, where the error of a request is MPI_ERR_IN_STATUS.
  void throw_error_in_status(MPI_Status* statuses) const;

 private:
  static constexpr std::size_t kInlineCount = 256;

  void collect_requests();
  void make_progress(Progress progress);
  [[gnu::noinline]] void finish_with_error_capture(std::size_t index, RequestEntry& entry, MPI_Status* status);
  [[gnu::cold]] void finish_failed(std::size_t index, RequestEntry& entry, MPI_Status* status);
  [[gnu::cold]] void finish_generalized(std::size_t index, MPI_Status* status);
  static void throw_job_failure();
  void release(std::size_t index, RequestEntry& entry);

  std::span<const MPI_Request> handles_;
  MPI_Request* releasable_handles_ = nullptr;
  std::span<Request*> requests_;  // null for an inactive request
  std::size_t active_count_ = 0;
  std::size_t finished_count_ = 0;
  bool has_job_failure_ = false;
  std::vector<std::pair<std::size_t, CallError>> errors_;  // with their status indices
  std::vector<Request*> heap_requests_;
  std::array<Request*, kInlineCount> inline_requests_;
};

}  // namespace libra::bindings
