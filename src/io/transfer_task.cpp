#include "io/transfer_task.h"

#include <algorithm>

#include "base/capture_error.h"
#include "collective/collectives.h"
#include "collective/plan.h"
#include "construction/step_agreement.h"
#include "io/aggregator.h"
#include "io/staged_access.h"
#include "io/window_client.h"
#include "p2p/engine.h"

namespace libra::io {
namespace {

// A rank writes by itself if its blocks have these sizes on average. On a local file system it also does if they are
// few: a system call costs less than a message there. See journal/collective-io.md.
constexpr std::int64_t kMinLocalBlockSize = 32 * kKiB;
constexpr std::int64_t kMinRemoteBlockSize = 1 * kMiB;
constexpr std::int64_t kMaxLocalBlockCount = 8;
// The blocks of a longer range are counted in this prefix.
constexpr std::int64_t kMaxSampleSize = 8 * kMiB;
// Messages of this size to other nodes gain nothing from being joined.
constexpr std::int64_t kMinUnstagedMessageSize = 32 * kKiB;

bool is_fragmented(const Transfer& transfer) {
  const StreamRange sample{transfer.position, std::min(transfer.get_range().size, kMaxSampleSize)};
  const std::int64_t block_count = transfer.view->count_blocks(sample);
  if (transfer.file->get_kind() != FileSystemKind::kLocal) return sample.size < block_count * kMinRemoteBlockSize;
  return block_count > kMaxLocalBlockCount && sample.size < block_count * kMinLocalBlockSize;
}

// Receives and jobs of a task that an exception has ended may still use its memory.
void abandon_task(Task& task) {
  static auto* const tasks = new std::vector<Ref<Task>>;
  tasks->emplace_back(&task);
}

}  // namespace

// The ranks reduce each field to its maximum, so their hints need not agree.
struct TransferTask::Summary {
  ByteRange get_hull() const { return {-negated_begin, end + negated_begin}; }

  std::int64_t negated_begin = 0;
  std::int64_t end = 0;
  std::int64_t error_vote = 0;
  std::int64_t is_read = 0;
  std::int64_t is_write = 0;
  std::int64_t needs_aggregation = 0;
  std::int64_t forbids_aggregation = 0;
  std::int64_t window_size = 0;
  std::int64_t aggregator_count = 0;
  std::int64_t needs_staging = 0;
  std::int64_t forbids_staging = 0;
  std::int64_t negated_staging_end = 0;  // the offset at which the next batch would exceed a rank's slab
  std::int64_t has_messages = 0;         // whether a rank sends any in the batch that it has just staged
};

TransferTask::TransferTask(Transfer transfer, std::int64_t reported_byte_count, bool is_collective,
                           Ref<TransferTask> predecessor)
    : transfer_(std::move(transfer)),
      reported_byte_count_(reported_byte_count),
      is_collective_(is_collective),
      predecessor_(std::move(predecessor)),
      running_task_(predecessor_ ? predecessor_->running_task_ : std::make_shared<const TransferTask*>()),
      routine_(is_collective ? run_collective() : run_independent()),
      suspended_routine_(routine_->get_handle()) {}

bool TransferTask::advance() {
  if (predecessor_ && !predecessor_->is_complete()) return false;
  predecessor_ = {};
  *running_task_ = this;
  bool has_progress = true;
  if (const std::optional<Error> error = capture_error([&] { has_progress = advance_step(); })) {
    abandon_task(*this);
    finish(error);
  }
  return has_progress;
}

// The engine advances the awaited request too, but not on the thread of BackgroundProgress.
bool TransferTask::advance_step() {
  bool has_progress = false;
  if (awaited_request_) {
    has_progress = !awaited_request_->is_complete() && awaited_task_ != nullptr && awaited_task_->advance();
    if (!awaited_request_->is_complete()) return has_progress;
    if (const std::optional<Error>& error = awaited_request_->get_completion().error) throw Error(*error);
    awaited_request_ = {};
  }
  for (const auto& phase : phases_) has_progress |= phase->advance();
  if (!std::ranges::all_of(phases_, [](const auto& phase) { return phase->is_done(); })) return has_progress;
  phases_.clear();
  suspended_routine_.resume();
  if (!routine_->get_handle().done()) return true;
  routine_->rethrow_exception();
  routine_.reset();
  batch_.reset();
  staging_area_.reset();
  if (transfer_.is_write()) transfer_.converted_data.reset();
  finish(transfer_.error);
  return true;
}

void TransferTask::finish(const std::optional<Error>& error) {
  Completion& completion = get_mutable_completion();
  completion.error = error;
  completion.byte_count = error ? 0 : transfer_.is_write() ? reported_byte_count_ : transfer_.byte_count;
  *running_task_ = nullptr;
  mark_complete();
}

void TransferTask::collect_pending_operations(std::vector<PendingOperation>& operations) const {
  const Request* request = *running_task_ != nullptr ? (*running_task_)->awaited_request_.get() : nullptr;
  if (request != nullptr && !request->is_complete()) request->collect_pending_operations(operations);
}

TransferTask::Suspension TransferTask::wait_for_request(Ref<Request> request) {
  awaited_request_ = std::move(request);
  awaited_task_ = dynamic_cast<Task*>(awaited_request_.get());
  return {{}, *this};
}

Routine TransferTask::run_independent() {
  if (transfer_.job_thread == JobThread::kCaller) {
    transfer_.access_directly();
    co_return;
  }
  phases_.push_back(create_staged_access(transfer_));
  co_await wait_for_phases();
}

Routine TransferTask::run_collective() {
  Communicator& communicator = *transfer_.communicator;
  const StreamRange range = transfer_.get_range();
  const HintSwitch mode = transfer_.is_write() ? transfer_.hints.collective_writes : transfer_.hints.collective_reads;
  Summary summary;
  summary.is_read = !transfer_.is_write();
  summary.is_write = transfer_.is_write();
  summary.needs_aggregation = mode == HintSwitch::kEnable || is_fragmented(transfer_);
  summary.forbids_aggregation = mode == HintSwitch::kDisable || !transfer_.view->is_ordered(range);
  summary.window_size = select_window_size(communicator, *transfer_.file, transfer_.hints, transfer_.kind);
  summary.aggregator_count = select_aggregator_count(communicator, transfer_.hints);
  if (transfer_.is_write()) vote_on_staging(summary);
  co_await reduce_summary(summary, range);
  if (summary.is_read != 0 && summary.is_write != 0) {
    transfer_.error =
        Error(ErrorClass::kNotSame,
              format_text("collective mismatch: some ranks read {}, and others write", communicator.get_name()));
    co_return;
  }
  const bool is_aggregated = summary.needs_aggregation != 0 && summary.forbids_aggregation == 0;
  if (summary.end > 0 && summary.error_vote == 0) {
    if (is_aggregated) {
      co_await run_batches(summary);
    } else {
      co_await run_independent();
    }
    co_await reduce_errors(summary);
  }
  if (summary.error_vote == 0) co_return;
  ErrorRecord record(transfer_.error);
  co_await wait_for_request(start_error_broadcast(communicator, record, summary.error_vote));
  transfer_.error = record.to_error();
}

Routine TransferTask::reduce_summary(Summary& summary, StreamRange remaining_range) {
  const FileView& view = *transfer_.view;
  const bool has_bytes = remaining_range.size > 0;
  summary.negated_begin = has_bytes ? -view.get_offset(remaining_range.position) : -INT64_MAX;
  summary.end = has_bytes ? view.get_offset(remaining_range.get_end() - 1) + 1 : 0;
  const bool exceeds_slab = stages_own_parts_ && remaining_range.size > staging_area_->get_data_capacity();
  summary.negated_staging_end =
      exceeds_slab ? -view.get_offset(remaining_range.position + staging_area_->get_data_capacity()) : -INT64_MAX;
  summary.error_vote = cast_error_vote(*transfer_.communicator, transfer_.error);
  co_await wait_for_request(start_maximum(*transfer_.communicator, std::as_writable_bytes(std::span(&summary, 1))));
}

Routine TransferTask::reduce_errors(Summary& summary) {
  summary.error_vote = cast_error_vote(*transfer_.communicator, transfer_.error);
  co_await wait_for_request(
      start_maximum(*transfer_.communicator, std::as_writable_bytes(std::span(&summary.error_vote, 1))));
}

void TransferTask::vote_on_staging(Summary& summary) {
  Communicator& communicator = *transfer_.communicator;
  if (count_node_members(communicator) == 1) return;
  staging_area_ = StagingArea::try_create(communicator);
  summary.forbids_staging = staging_area_ == nullptr;
  const StreamRange range = transfer_.get_range();
  if (!staging_area_ || range.size == 0) return;
  stages_own_parts_ =
      get_cached_plan(communicator).is_single_node() ||
      range.size / (transfer_.view->find_hull(range).size / summary.window_size + 1) < kMinUnstagedMessageSize;
  summary.needs_staging = stages_own_parts_;
}

Routine TransferTask::run_batches(Summary& summary) {
  aggregators_ = list_aggregators(*transfer_.communicator, summary.aggregator_count);
  if (transfer_.is_write()) writer_ = std::make_unique<WindowWriter>(transfer_, summary.window_size);
  StreamRange remaining_range = transfer_.get_range();
  while (summary.end > 0 && summary.error_vote == 0) co_await exchange_batch(summary, remaining_range);
  if (!writer_) co_return;
  phases_.push_back(std::move(writer_));
  co_await wait_for_phases();
}

// With staging, the reduction that plans the next batch comes first. It also tells the collectors that the slabs of
// this batch are complete, and the other ranks that those of the previous one are free.
Routine TransferTask::exchange_batch(Summary& summary, StreamRange& remaining_range) {
  Communicator& communicator = *transfer_.communicator;
  const bool uses_staging = summary.needs_staging != 0 && summary.forbids_staging == 0;
  WindowBatch& batch =
      batch_.emplace(*transfer_.view, remaining_range, summary.get_hull(),
                     uses_staging ? -summary.negated_staging_end : INT64_MAX, summary.window_size, aggregators_);
  const bool is_last = summary.end <= batch.get_window_offset(batch.get_window_count());
  if (uses_staging) {
    if (staging_area_) staging_area_->stage_parts(transfer_, batch, stages_own_parts_);
    summary.has_messages = !batch.parts.empty() || !get_cached_plan(communicator).is_single_node();
    co_await reduce_summary(summary, remaining_range);
    if (summary.error_vote != 0) co_return;
    if (staging_area_) staging_area_->collect_messages(batch);
  }
  if (!uses_staging || summary.has_messages != 0) {
    batch.count_messages(communicator.get_engine().get_rank());
    const TypedBuffer counts{batch.message_counts.data(), batch.get_window_count(),
                             &get_predefined_type(TypeId::kInt32)};
    co_await wait_for_request(start_collective(
        create_allreduce(communicator, counts.base, counts, get_predefined_operation(OperationId::kSum))));
    phases_.push_back(create_window_client(transfer_, batch));
    if (!batch.staged_messages.empty()) phases_.push_back(create_forwarder(transfer_, batch));
  }
  phases_.push_back(writer_ ? create_write_aggregator(transfer_, batch, *writer_, is_last)
                            : create_read_aggregator(transfer_, batch));
  co_await wait_for_phases();
  if (is_last) summary.end = 0;
  if (!is_last && !uses_staging) co_await reduce_summary(summary, remaining_range);
}

}  // namespace libra::io
