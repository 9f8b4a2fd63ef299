#pragma once

#include <mpi.h>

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
    check_callback_result(invoke_callback(callbacks_.cancel, callbacks_.extra_state, is_complete() ? 1 : 0), "cancel");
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
  bool is_abandoned_ = false;
};

}  // namespace libra::bindings
