#pragma once

#include <mpi.h>

#include <exception>
#include <functional>
#include <set>
#include <thread>

#include "bindings/call_guard.h"
#include "bindings/error_dispatch.h"
#include "p2p/request.h"

namespace libra::bindings {

// An operation that the program itself completes. A method throws the error code of its callback.
class GeneralizedRequest final : public Request {
 public:
  struct Callbacks {
    MPI_Grequest_query_function* query;
    MPI_Grequest_free_function* free;
    MPI_Grequest_cancel_function* cancel;
    void* extra_state;
  };

  explicit GeneralizedRequest(const Callbacks& callbacks) : callbacks_(callbacks) {}

  using Request::mark_complete;

  void cancel() override {
    if (callbacks_.cancel == nullptr) return;
    const int is_completed = is_complete() || has_deferred_completion() ? 1 : 0;
    std::exception_ptr exception;
    int code = MPI_SUCCESS;
    const auto caller = cancelling_threads_.insert(std::this_thread::get_id());
    try {
      code = invoke_callback(callbacks_.cancel, callbacks_.extra_state, is_completed);
    } catch (...) {
      exception = std::current_exception();
    }
    cancelling_threads_.erase(caller);
    if (cancelling_threads_.empty() && has_deferred_completion()) std::exchange(deferred_completion_, nullptr)();
    if (exception) std::rethrow_exception(exception);
    check_callback_result(code, "cancel");
  }

  // Calls `complete`, but only after a running cancel callback, whose state another thread's wait would free.
  void run_completion(std::function<void()> complete) {
    if (cancelling_threads_.empty() || !is_lock_enabled()) return complete();
    completed_copy_ = make_ref<GeneralizedRequest>(callbacks_);
    completed_copy_->mark_complete();
    deferred_completion_ = std::move(complete);
  }
  bool has_deferred_completion() const { return deferred_completion_ != nullptr; }
  // Returns the request that the calling thread tests or waits for. A cancel callback sees a deferred completion.
  GeneralizedRequest* get_visible_request() {
    const bool sees_completion = has_deferred_completion() && cancelling_threads_.contains(std::this_thread::get_id());
    return sees_completion ? completed_copy_.get() : this;
  }

  // As a send, it does not count among the messages that a sleeping rank needs.
  void collect_pending_operations(std::vector<PendingOperation>& operations) const override {
    operations.push_back({.is_send = true, .is_generalized = true});
  }

  void query_status(MPI_Status* status) const {
    MPI_Status result{MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_SUCCESS};
    const int code =
        callbacks_.query != nullptr ? invoke_callback(callbacks_.query, callbacks_.extra_state, &result) : MPI_SUCCESS;
    if (status != MPI_STATUS_IGNORE) {
      result.MPI_ERROR = status->MPI_ERROR;
      *status = result;
    }
    check_callback_result(code, "query");
  }

  void free_state() const {
    if (callbacks_.free != nullptr)
      check_callback_result(invoke_callback(callbacks_.free, callbacks_.extra_state), "free");
  }

  // Whether MPI_Request_free came before completion. The handle then stays valid for MPI_Grequest_complete.
  bool is_abandoned() const { return is_abandoned_; }
  void abandon() { is_abandoned_ = true; }

 private:
  Callbacks callbacks_;
  std::function<void()> deferred_completion_;
  Ref<GeneralizedRequest> completed_copy_;
  std::multiset<std::thread::id> cancelling_threads_;  // one entry per running cancel callback
  bool is_abandoned_ = false;
};

}  // namespace libra::bindings
