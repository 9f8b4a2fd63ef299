// The data access methods of File.

#include "base/capture_error.h"
#include "collective/collectives.h"
#include "construction/step_agreement.h"
#include "datatype/checked_size.h"
#include "datatype/element_count.h"
#include "io/background_tasks.h"
#include "io/file.h"

namespace libra::io {
namespace {

// Up to these limits, a nonblocking access of a local file takes less time than its hand-over to the I/O thread.
constexpr std::int64_t kMaxImmediateSize = 64 * kKiB;
constexpr std::int64_t kMaxImmediateBlockCount = 8;
constexpr std::int64_t kMaxConvertedSize = 512 * kKiB;

class FinishedAccess final : public Request {
 public:
  explicit FinishedAccess(std::int64_t byte_count) {
    get_mutable_completion().byte_count = byte_count;
    mark_complete();
  }
};

bool is_short(const Transfer& transfer) {
  const StreamRange range = transfer.get_range();
  return transfer.file->get_kind() == FileSystemKind::kLocal && range.size <= kMaxImmediateSize &&
         transfer.view->count_blocks(range) <= kMaxImmediateBlockCount;
}

// Bounds the converted copy of an independent access, and keeps it in the cache. `offset` is that of the first
// instance.
std::int64_t run_in_parts(File& file, const Access& access, std::int64_t offset, std::int64_t etypes_per_instance) {
  const auto [base, count, type] = access.buffer;
  const std::int64_t part_count = std::max<std::int64_t>(1, kMaxConvertedSize / type->get_size());
  std::int64_t byte_count = 0;
  for (std::int64_t index = 0; index < count && byte_count == index * type->get_size(); index += part_count) {
    const TypedBuffer part{offset_address(base, index * type->get_extent()), std::min(part_count, count - index), type};
    const std::int64_t part_offset = add_sizes(offset, multiply_sizes(index, etypes_per_instance));
    byte_count += file.run_access({access.kind, Positioning::kExplicit, false, part_offset, part});
  }
  return byte_count;
}

}  // namespace

// An error in this rank's data is part of the transfer, so that the other ranks of a collective call get it too.
Transfer File::create_transfer(const Access& access) {
  if (access.kind == AccessKind::kWrite) check_writable();
  if (access.kind == AccessKind::kRead && (access_mode_ & kModeWriteOnly) != 0) {
    throw_error(ErrorClass::kAccess, "{} is open with MPI_MODE_WRONLY", communicator_->get_name());
  }
  if (access.positioning == Positioning::kExplicit || access.positioning == Positioning::kIndividual) {
    check_not_sequential();
  }
  Transfer transfer{access.kind, communicator_, system_file_, view_, hints_, 0, access.buffer};
  const TypedBuffer empty_buffer = TypedBuffer::from_bytes(nullptr, 0);
  transfer.error = capture_error([&] {
    if (representation_ && access.buffer.get_byte_count() > 0) {
      const std::int64_t size = multiply_sizes(access.buffer.count, representation_->compute_size(*access.buffer.type));
      transfer.converted_data = std::make_unique_for_overwrite<std::byte[]>(size);
      transfer.buffer = TypedBuffer::from_bytes(transfer.converted_data.get(), size);
      if (transfer.is_write()) representation_->encode(access.buffer, transfer.converted_data.get());
    }
    const std::int64_t size = transfer.buffer.get_byte_count();
    if (size > 0 && view_->get_etype_size() > 0 && size % view_->get_etype_size() != 0) {
      throw_error(ErrorClass::kType,
                  "count and datatype give {} bytes, which is not a multiple of the {} bytes of etype", size,
                  view_->get_etype_size());
    }
  });
  if (transfer.error || (view_->is_empty() && !transfer.is_write())) transfer.buffer = empty_buffer;
  transfer.record_error(capture_error([&] {
    transfer.position = take_position(access, transfer.buffer.get_byte_count());
    view_->check_range(transfer.get_range());
  }));
  if (transfer.error) transfer.buffer = empty_buffer;
  transfer.type = transfer.buffer.type;
  transfer.byte_count = transfer.buffer.get_byte_count();
  if (access.positioning == Positioning::kIndividual) position_ += transfer.byte_count;
  return transfer;
}

std::int64_t File::take_position(const Access& access, std::int64_t byte_count) {
  switch (access.positioning) {
    case Positioning::kExplicit:
      return convert_to_position(access.offset, 0, "offset");
    case Positioning::kIndividual:
      return position_;
    case Positioning::kShared:
      return coordinator_->advance_shared_position(byte_count);
    case Positioning::kOrdered:
      break;
  }
  return take_ordered_position(byte_count);
}

// The scan ends on the last rank only after all ranks have finished their earlier accesses at the shared pointer.
std::int64_t File::take_ordered_position(std::int64_t byte_count) {
  if (last_collective_task_) complete_transfers();
  std::int64_t end = byte_count;
  const TypedBuffer buffer{&end, 1, &get_predefined_type(TypeId::kInt64)};
  finish_request(
      communicator_->get_engine(),
      *start_collective(create_scan(*communicator_, &end, buffer, get_predefined_operation(OperationId::kSum))));
  const int last_rank = communicator_->get_size() - 1;
  const std::int64_t start = communicator_->get_rank() == last_rank ? coordinator_->advance_shared_position(end) : 0;
  return add_sizes(broadcast_value(*communicator_, start, last_rank), end - byte_count);
}

// In atomic mode each rank locks its own range.
bool File::uses_collective_transfer(const Access& access) const {
  return access.is_collective && communicator_->get_size() > 1 && !is_atomic_;
}

Ref<TransferTask> File::create_task(const Access& access, Transfer transfer) {
  const bool is_collective = uses_collective_transfer(access);
  auto task = make_ref<TransferTask>(std::move(transfer), access.buffer.get_byte_count(), is_collective,
                                     is_collective ? last_collective_task_ : nullptr);
  if (is_collective) last_collective_task_ = task;
  return task;
}

void File::run_independent_transfer(Transfer& transfer) {
  if (transfer.byte_count == 0) return;
  std::optional<std::int64_t> lock_id;
  if (is_atomic_ && communicator_->get_size() > 1) {
    lock_id = coordinator_->lock_range(transfer.view->find_hull(transfer.get_range()), transfer.is_write());
  }
  // The lock of the library orders the atomic accesses of a single rank.
  is_atomic_ && !lock_id ? transfer.access_directly() : run_unlocked_([&transfer] { transfer.access_directly(); });
  if (lock_id) coordinator_->unlock_range(*lock_id);
}

std::int64_t File::finish_transfer(const Access& access, const Transfer& transfer) const {
  if (transfer.error) throw Error(*transfer.error);
  if (transfer.is_write()) return access.buffer.get_byte_count();
  if (!transfer.converted_data) return transfer.byte_count;
  const std::int64_t element_count = representation_->count_elements(*access.buffer.type, transfer.byte_count);
  representation_->decode(transfer.converted_data.get(), access.buffer, element_count);
  return count_element_bytes(*access.buffer.type, element_count);
}

std::int64_t File::run_transfer(const Access& access, Transfer transfer) {
  run_independent_transfer(transfer);
  return finish_transfer(access, transfer);
}

std::int64_t File::run_access(const Access& access) {
  if (representation_ && !access.is_collective && access.positioning != Positioning::kShared && !is_atomic_ &&
      access.buffer.count > 1 && access.buffer.get_byte_count() > kMaxConvertedSize) {
    const std::int64_t size = representation_->compute_size(*access.buffer.type);
    const std::int64_t etype_size = view_->get_etype_size();
    if (etype_size > 0 && size % etype_size == 0) {
      const std::int64_t position = take_position(access, 0);
      if (access.positioning == Positioning::kIndividual) {
        position_ = add_sizes(position, multiply_sizes(access.buffer.count, size));
      }
      return run_in_parts(*this, access, position / etype_size, size / etype_size);
    }
  }
  Transfer transfer = create_transfer(access);
  if (!uses_collective_transfer(access)) {
    if (!access.is_collective || communicator_->get_size() == 1) return run_transfer(access, std::move(transfer));
    run_independent_transfer(transfer);
    if (last_collective_task_) complete_transfers();
    agree_on_step(*communicator_, "atomic_access", transfer.error);
    return finish_transfer(access, transfer);
  }
  Engine& engine = communicator_->get_engine();
  if (engine.is_multithreaded()) transfer.job_thread = JobThread::kIoThread;
  const Ref<TransferTask> task = create_task(access, std::move(transfer));
  engine.start_task(task);
  finish_request(engine, *task);
  last_collective_task_ = {};
  return finish_transfer(access, task->get_transfer());
}

// A lock must not wait for the program's next call, and a conversion callback must run in the caller's thread. Those
// accesses finish at once, as independent ones, so that the call still waits for no other rank's call.
Ref<Request> File::start_access(const Access& access) {
  Transfer transfer = create_transfer(access);
  if (is_atomic_ || (representation_ && !transfer.is_write()) ||
      (!uses_collective_transfer(access) && (transfer.error || is_short(transfer)))) {
    return make_ref<FinishedAccess>(run_transfer(access, std::move(transfer)));
  }
  transfer.job_thread = JobThread::kIoThread;
  const Ref<TransferTask> task = create_task(access, std::move(transfer));
  std::erase_if(tasks_, [](const auto& entry) { return entry->is_complete() && !entry->has_unreported_error(); });
  tasks_.push_back(task);
  start_background_task(communicator_->get_engine(), task, BackgroundRole::kTransfer);
  return task;
}

void File::begin_split_access(const Access& access) {
  if (split_access_) {
    throw_error(ErrorClass::kIo, "a split collective access of {} has not ended", communicator_->get_name());
  }
  split_access_ = {access.kind, access.positioning, run_access(access)};
}

std::int64_t File::end_split_access(AccessKind kind, Positioning positioning) {
  if (!split_access_ || split_access_->kind != kind || split_access_->positioning != positioning) {
    throw_error(ErrorClass::kIo, "no matching split collective access of {} has begun", communicator_->get_name());
  }
  return std::exchange(split_access_, std::nullopt)->byte_count;
}

}  // namespace libra::io
