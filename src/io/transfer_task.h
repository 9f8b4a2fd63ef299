// A read or a write as a request. A collective one takes these steps:
//
// 1. A reduction finds the hull of all ranks' bytes, and whether any rank has many short blocks.
// 2. If none has, each rank accesses the file itself. Otherwise the ranks pass through batches of windows (see
//    window_batch.h), and each batch starts at the lowest byte that any rank has left. A write passes
//    through the nodes' shared memory (see staging_area.h).
// 3. A reduction shares the errors. No rank completes before all data has reached the kernel.
//
// The collective transfers of one file run one after the other.
#pragma once

#include <coroutine>
#include <vector>

#include "collective/routine.h"
#include "io/staging_area.h"
#include "io/transfer.h"
#include "io/window_batch.h"
#include "io/window_writer.h"
#include "p2p/request.h"

namespace libra::io {

class TransferTask final : public Task {
 public:
  // `reported_byte_count` is that of a successful write, in the program's representation. A collective transfer starts
  // when `predecessor` is complete, if that is not null.
  TransferTask(Transfer transfer, std::int64_t reported_byte_count, bool is_collective, Ref<TransferTask> predecessor);

  // Valid once the task is complete.
  Transfer& get_transfer() { return transfer_; }
  bool has_unreported_error() const { return is_complete() && get_completion().error && !is_error_reported_; }

  bool advance() override;
  Activity get_activity() const override {
    return is_collective_ && !is_complete() ? Activity::kCollective : Activity::kPointToPoint;
  }
  bool needs_stall_reports() const override { return false; }
  // After step 1 every rank is in the call, so only that step can be part of a deadlock.
  void collect_pending_operations(std::vector<PendingOperation>& operations) const override;
  void mark_error_reported() override { is_error_reported_ = true; }

 private:
  struct Summary;

  // Suspends the routine until the awaited request and the phases have ended.
  struct [[nodiscard]] Suspension : std::suspend_always {
    TransferTask& task;
    void await_suspend(std::coroutine_handle<> handle) const { task.suspended_routine_ = handle; }
  };

  Suspension wait_for_request(Ref<Request> request);
  Suspension wait_for_phases() { return {{}, *this}; }
  bool advance_step();
  void finish(const std::optional<Error>& error);

  Routine run_independent();
  Routine run_collective();
  Routine reduce_summary(Summary& summary, StreamRange remaining_range);
  Routine reduce_errors(Summary& summary);
  void vote_on_staging(Summary& summary);
  Routine run_batches(Summary& summary);
  Routine exchange_batch(Summary& summary, StreamRange& remaining_range);

  Transfer transfer_;
  const std::int64_t reported_byte_count_;
  const bool is_collective_;
  Ref<TransferTask> predecessor_;
  // Shared with the predecessors: the one of them that runs, or null.
  const std::shared_ptr<const TransferTask*> running_task_;
  bool is_error_reported_ = false;
  std::vector<int> aggregators_;
  std::unique_ptr<StagingArea> staging_area_;  // null unless the node has other members
  bool stages_own_parts_ = false;
  std::unique_ptr<WindowWriter> writer_;
  std::optional<WindowBatch> batch_;
  std::vector<std::unique_ptr<TransferPhase>> phases_;
  Ref<Request> awaited_request_;
  Task* awaited_task_ = nullptr;  // the same object, if it is a task
  std::optional<Routine> routine_;
  std::coroutine_handle<> suspended_routine_;
};

}  // namespace libra::io
