#include "bindings/fortran/section_list.h"

#include "bindings/entry_point.h"
#include "bindings/fortran/handles.h"

namespace libra::bindings::fortran {
namespace {

// Completes when the operation on the copies has completed and the outputs are written back. As a task it outlives
// MPI_Request_free, and the engine never advances it after a failure of the job.
class StagedRequest final : public Task {
 public:
  StagedRequest(Ref<Request> request, Ref<StagedSections> copies)
      : request_(std::move(request)), copies_(std::move(copies)) {}

  bool advance() override {
    if (!request_->is_complete()) return false;
    copies_->write_back();
    get_mutable_completion() = request_->get_completion();
    mark_complete();
    return true;
  }

  Activity get_activity() const override { return request_->get_activity(); }
  bool has_finished_receive() const override { return request_->has_finished_receive(); }
  void cancel() override { request_->cancel(); }
  void collect_pending_operations(std::vector<PendingOperation>& operations) const override {
    if (!request_->is_complete()) request_->collect_pending_operations(operations);
  }
  void handle_stall(TimePoint now) override {
    if (!request_->is_complete()) request_->handle_stall(now);
  }

 private:
  Ref<Request> request_;
  Ref<StagedSections> copies_;
};

Ref<Request> start_staged_request(Ref<Request> request, const Ref<StagedSections>& copies) {
  const auto task = make_ref<StagedRequest>(std::move(request), copies);
  get_runtime().get_engine().start_task(task);
  return task;
}

}  // namespace

void SectionList::attach_to_request(int request) {
  const CallGuard call_guard;
  RequestEntry& entry = read_request(to_handle<MPI_Request>(request), "request");
  // The reference count is not atomic, so no reference stays outside the lock.
  const Ref<StagedSections> copies = std::move(sections_);
  if (!entry.persistent_operation) {
    entry.request = start_staged_request(entry.request, copies);
    return;
  }
  entry.persistent_operation = create_persistent_operation([operation = entry.persistent_operation, copies] {
    for (StagedSection& section : copies->items) section.read_elements();
    return start_staged_request(operation->start(), copies);
  });
}

}  // namespace libra::bindings::fortran
