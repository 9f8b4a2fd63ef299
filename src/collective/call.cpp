#include "collective/call.h"

#include <limits>
#include <new>

#include "collective/call_digest.h"
#include "collective/collectives.h"
#include "p2p/engine.h"

namespace libra {
namespace {

// Calls have the signatures from 1 to kFailedSignature - 1.
constexpr std::uint32_t kFailedSignature = std::numeric_limits<std::uint32_t>::max();
constexpr std::size_t kInitialTransferCapacity = 16;
constexpr std::size_t kInitialScratchCapacity = 8;

int active_call_count = 0;
int user_operation_call_count = 0;

}  // namespace

int count_active_collectives() { return active_call_count; }

bool has_pending_user_operation() { return user_operation_call_count > 0; }

Call::Call(Ref<Collective> collective, int tag, std::uint64_t id, bool is_exclusive)
    : collective_(std::move(collective)),
      id_(id),
      is_exclusive_(is_exclusive),
      envelope_{.context = get_communicator().get_library_context(),
                .tag = tag,
                .signature = static_cast<std::uint32_t>(id % (kFailedSignature - 1)) + 1} {
  ++active_call_count;
  if (collective_->get_signature().has_user_operation()) {
    ++user_operation_call_count;
    caller_ = {std::this_thread::get_id(), {}};
    ::fegetmode(&caller_->floating_point_modes);
  }
}

void Call::post(bool is_send, int world_rank, const TypedBuffer& buffer) {
  if (has_failed()) return post_substitute(is_send, world_rank);
  Engine& engine = get_communicator().get_engine();
  envelope_.peer = world_rank;
  Transfer transfer{
      is_send ? engine.start_send(buffer, envelope_, SendMode::kLibrary) : engine.start_receive(buffer, envelope_),
      world_rank, is_send};
  if (transfer.request->is_complete()) return check_completion(transfer);
  transfers_.reserve(kInitialTransferCapacity);
  transfers_.push_back(std::move(transfer));
}

void Call::post_substitute(bool is_send, int world_rank) const {
  Engine& engine = get_communicator().get_engine();
  const Envelope envelope{envelope_.context, world_rank, envelope_.tag, kFailedSignature};
  if (is_send) {
    engine.start_send(wrap_bytes(nullptr, 0), envelope, SendMode::kLibrary);
  } else {
    engine.start_receive(wrap_bytes(nullptr, 0), envelope);
  }
}

std::byte* Call::allocate(std::int64_t byte_count) {
  scratch_.reserve(kInitialScratchCapacity);
  return scratch_.emplace_back(byte_count).get_data();
}

std::byte* Call::get_packed_space(const TypedBuffer& buffer) {
  std::byte* data = buffer.get_contiguous_data();
  return data != nullptr ? data : allocate(buffer.get_byte_count());
}

std::byte* Call::pack(const TypedBuffer& buffer) {
  std::byte* data = get_packed_space(buffer);
  if (data != buffer.get_contiguous_data()) buffer.pack(0, MutableByteView(data, buffer.get_byte_count()));
  return data;
}

void Call::unpack(const std::byte* data, const TypedBuffer& buffer) const {
  if (!has_failed() && data != buffer.get_contiguous_data()) buffer.unpack(0, ByteView(data, buffer.get_byte_count()));
}

void Call::copy_block(int source_rank, const TypedBuffer& source, const TypedBuffer& destination) {
  check_byte_count(source_rank, source.get_byte_count(), destination.get_byte_count());
  if (!has_failed()) copy_typed_buffer(source, destination);
}

void Call::check_byte_count(int source_rank, std::int64_t sent_byte_count, std::int64_t expected_byte_count) {
  if (sent_byte_count == expected_byte_count) return;
  fail(collective_->create_byte_count_error(source_rank, sent_byte_count, expected_byte_count));
}

bool Call::retire_transfers() {
  // An older transfer may never complete because of a mismatch that a newer one has found.
  for (const Transfer& transfer : transfers_) {
    if (transfer.request->is_complete()) check_completion(transfer);
  }
  auto end = transfers_.begin();
  for (; end != transfers_.end() && end->request->is_complete(); ++end) {
    if (end->request->get_completion().is_cancelled) post_substitute(end->is_send, end->world_rank);
    ++retired_count_;
  }
  transfers_.erase(transfers_.begin(), end);
  return retired_count_ >= awaited_count_;
}

void Call::check_completion(const Transfer& transfer) {
  const std::optional<Error>& error = transfer.request->get_completion().error;
  if (!error || has_failed()) return;
  if (error->get_class() != ErrorClass::kNotSame) return fail(*error);
  fail_with_different_call(transfer.world_rank);
}

void Call::fail_with_different_call(int world_rank) { fail(collective_->create_different_call_error(world_rank)); }

void Call::fail(const Error& error) {
  if (has_failed()) return;
  get_mutable_completion().error = error;
  record_failed_call(get_kind());
  for (const Transfer& transfer : transfers_) {
    if (!transfer.request->is_complete()) transfer.request->cancel();
  }
}

void Call::check_routine() {
  try {
    routine_->rethrow_exception();
  } catch (const Error& error) {
    fail(error);
  } catch (const std::bad_alloc&) {
    fail(Error(ErrorClass::kNoMemory, format_text("{} is out of memory", collective_->get_signature().describe())));
  }
}

bool Call::try_resume_routine() {
  if (!caller_) {
    suspended_routine_.resume();
    return true;
  }
  if (is_exclusive_ && caller_->thread_id != std::this_thread::get_id()) {
    get_communicator().get_engine().wake_other_threads();
    return false;
  }
  femode_t previous_modes;
  ::fegetmode(&previous_modes);
  ::fesetmode(&caller_->floating_point_modes);
  is_running_ = true;
  suspended_routine_.resume();
  is_running_ = false;
  ::fesetmode(&previous_modes);
  return true;
}

bool Call::advance() {
  if (is_running_) return false;
  if (awaited_condition_ != nullptr && !awaited_condition_->is_met()) return awaited_condition_->has_progressed();
  const std::int64_t previous_retired_count = retired_count_;
  if (!retire_transfers()) return retired_count_ != previous_retired_count;
  if (routine_) {
    if (!try_resume_routine()) return false;
    if (!routine_->get_handle().done()) return true;
    check_routine();
    routine_.reset();
    if (!wait_for_all().await_ready()) return true;
  }
  scratch_.clear();
  --active_call_count;
  if (caller_) --user_operation_call_count;
  mark_complete();
  return true;
}

// Only what is awaited counts: the routine may send more before the later transfers complete.
void Call::collect_pending_operations(std::vector<PendingOperation>& operations) const {
  const std::size_t first_index = operations.size();
  std::vector<int> missing_ranks;
  if (awaited_condition_ != nullptr) awaited_condition_->collect_missing_ranks(missing_ranks);
  const std::int64_t byte_count = std::max<std::int64_t>(0, collective_->get_signature().byte_count);
  for (const int world_rank : missing_ranks) {
    const int tag = awaited_condition_->get_tag().value_or(envelope_.tag);
    operations.push_back({.envelope = {envelope_.context, world_rank, tag}, .byte_count = byte_count});
  }
  for (std::int64_t index = 0; index < awaited_count_ - retired_count_; ++index) {
    const Request& request = *transfers_[index].request;
    if (!request.is_complete()) request.collect_pending_operations(operations);
  }
  if (operations.size() > first_index && !has_failed()) {
    std::optional<RequiredMembers>& members = operations[first_index].required_members;
    members = collective_->find_required_members();
    if (members) members->execution_index = collective_->get_execution_index();
  }
}

std::optional<PendingCall> Call::describe_call() const {
  const std::optional<std::uint64_t> sequence = collective_->get_sequence();
  if (!sequence) return std::nullopt;
  return PendingCall{envelope_.context, *sequence, id_, collective_->get_signature().describe()};
}

}  // namespace libra
