// The origin's side of an access.

#include <algorithm>
#include <array>

#include "window/direct_access.h"

namespace libra::window {
namespace {

using enum CommandKind;

// An accumulation packs noncontiguous data in chunks. Three of them fit the L1 cache.
constexpr std::int64_t kChunkSize = 8 * kKiB;

[[gnu::always_inline]] inline ByteRange compute_hull(const TypedBuffer& target) {
  if (!target.type->is_contiguous(target.count)) return target.type->get_data_range(target.count);
  return {target.type->get_layout().offset, target.get_byte_count()};
}

[[noreturn, gnu::cold]] void throw_truncation(std::int64_t source_size, const char* source_name,
                                              std::int64_t destination_size, const char* destination_name) {
  throw_error(ErrorClass::kTruncate, "the {} buffer has {} bytes, but the {} buffer only {}", source_name, source_size,
              destination_name, destination_size);
}

// As in a message, the destination may be longer than the source.
template <CommandKind kKind>
[[gnu::always_inline]] inline std::int64_t compute_size(const Access& access, bool has_input) {
  const std::int64_t target_size = access.target.get_byte_count();
  if (kKind == kCompareAndSwap) return target_size;
  const std::int64_t size = has_input ? access.input.get_byte_count() : target_size;
  if (size > target_size) throw_truncation(size, "origin", target_size, "target");
  if (has_output(kKind) && size > access.result.get_byte_count())
    throw_truncation(size, "target", access.result.get_byte_count(), kKind == kGet ? "origin" : "result");
  return size;
}

void check_element_type(const TypedBuffer& buffer, const char* parameter, const Datatype& target_type) {
  if (buffer.type->get_element_id() == target_type.get_element_id() || buffer.get_byte_count() == 0) return;
  const auto get_name = [](TypeId id) {
    return id == TypeId::kNone ? "several types" : get_predefined_type(id).get_name();
  };
  throw_error(ErrorClass::kType, "{} consists of {}, but target_datatype of {}", parameter,
              get_name(buffer.type->get_element_id()), get_name(target_type.get_element_id()));
}

template <CommandKind kKind>
[[gnu::always_inline]] inline Update select_update(const Access& access) {
  if (kKind == kGet) return {kKind, OperationId::kNoOperation, nullptr};
  if (kKind == kPut || kKind == kCompareAndSwap) return {kKind, OperationId::kReplace, nullptr};
  const OperationId id = access.operation->get_id();
  if (id == OperationId::kUser) throw_error(ErrorClass::kOperation, "op is user-defined");
  if (id == OperationId::kNoOperation && kKind == kAccumulate) throw_error(ErrorClass::kOperation, "op is MPI_NO_OP");
  const Datatype& type = *access.target.type;
  if (id == OperationId::kReplace || id == OperationId::kNoOperation || access.target.get_byte_count() == 0)
    return {kKind, id, nullptr};
  if (access.input.type != &type) check_element_type(access.input, "origin_datatype", type);
  return {kKind, id, access.operation->get_kernel(type)};
}

// The largest multiple of the element size up to `size`, and one element at least.
std::int64_t round_to_elements(std::int64_t size, const Datatype& type) {
  const TypeId id = type.get_element_id();
  const std::int64_t element_size = id == TypeId::kNone ? 1 : get_predefined_type(id).get_size();
  return std::max(element_size, size - size % element_size);
}

}  // namespace

template <CommandKind kKind>
[[gnu::always_inline]] inline Window::Member* Window::run_access(const Access& access, Ref<FetchRequest>* request) {
  const Update update = select_update<kKind>(access);
  if (access.rank == kProcNull) return nullptr;
  const std::int64_t size = compute_size<kKind>(access, !update.is_read_only());
  Member& member = get_member(access.rank);
  if (!member.is_accessible) open_access(member);
  if (size == 0) return nullptr;
  const ByteRange hull = compute_hull(access.target);
  if (member.is_size_known) {
    if (!is_inside(member.part, access.displacement, hull)) throw create_range_error(member, access.displacement, hull);
  } else if (member.is_local()) {
    check_attached(access, hull, size);
  }
  if (member.is_local()) {
    access_directly<kKind>(member, access, update, size);
    return nullptr;
  }
  if (request != nullptr) *request = create_request<FetchRequest>(context_, member.world_rank);
  const Command command{.context = context_,
                        .displacement = access.displacement,
                        .kind = kKind,
                        .operation = update.operation,
                        .element_id = update.kernel != nullptr ? access.target.type->get_element_id() : TypeId::kNone};
  send_access(member, access, command, hull, size, request != nullptr ? request->get() : nullptr);
  return &member;
}

template <CommandKind kKind>
void Window::start_access(const Access& access) {
  run_access<kKind>(access, nullptr);
}

template <CommandKind kKind>
Ref<Request> Window::start_requested_access(const Access& access) {
  Ref<FetchRequest> request;
  Member* const member = run_access<kKind>(access, has_output(kKind) ? &request : nullptr);
  member != nullptr ? service_.send_batch(get_channel(*member), /*needs_reply=*/false) : pace_direct_calls();
  if (member != nullptr && has_output(kKind)) service_.watch_fetches(get_channel(*member));
  return request;
}

void Window::open_access(Member& member) {
  if (is_locked_all_) {
    if (is_lock_all_asserted_) return;
    if (member.lock_state == LockState::kNone) locked_members_.push_back(&member);
    acquire_lock(member, /*is_exclusive=*/false);
  } else if (is_fence_open_) {
    has_fence_access_ = true;
  } else {
    throw_error(kSynchronizationError,
                "target_rank = {} is in no access epoch of {}; call MPI_Win_fence, MPI_Win_start or MPI_Win_lock first",
                member.rank, communicator_->get_name());
  }
}

void Window::check_attached(const Access& access, ByteRange hull, std::int64_t size) const {
  if (is_attached(access.displacement, {hull.offset, hull.size})) return;
  visit_block_runs(*access.target.type, 0, {0, size}, [&](const BlockRun& run) {
    if (!is_attached(access.displacement, run)) throw create_range_error(*own_, access.displacement, hull);
  });
}

template <CommandKind kKind>
[[gnu::always_inline]] inline void Window::access_directly(Member& member, const Access& access, const Update& update,
                                                           std::int64_t size) {
  const TypedBuffer target{offset_address(member.part.base, access.displacement * member.part.displacement_unit),
                           access.target.count, access.target.type};
  count_repeated_read<kKind>(update, target.base, size);
  std::byte* const memory = target.get_contiguous_data();
  std::byte* const input = update.is_read_only() ? nullptr : access.input.get_contiguous_data();
  std::byte* const result = has_output(kKind) ? access.result.get_contiguous_data() : nullptr;
  const bool is_contiguous =
      memory != nullptr && (update.is_read_only() || input != nullptr) && (!has_output(kKind) || result != nullptr);
  if (is_contiguous && (!is_atomic(kKind) || size <= kMaxElementSize))
    return update_contiguous<kKind>(member, update, input, memory, result, size);
  if (is_atomic(kKind)) return update_in_chunks(member, access, update, target, size);
  kKind == kPut ? copy_typed_buffer(access.input, target) : copy_typed_buffer(target, access.result);
}

void Window::update_in_chunks(Member& member, const Access& access, const Update& update, const TypedBuffer& target,
                              std::int64_t size) {
  alignas(kCacheLineSize) std::array<std::byte, kChunkSize> input_chunk, target_chunk, result_chunk;
  std::byte* const memory = target.get_contiguous_data();
  std::byte* const input = update.is_read_only() ? nullptr : access.input.get_contiguous_data();
  std::byte* const result = has_output(update.kind) ? access.result.get_contiguous_data() : nullptr;
  const bool is_result_direct = result != nullptr && result != input;
  const bool needs_chunks = memory == nullptr || (input == nullptr && !update.is_read_only()) ||
                            (has_output(update.kind) && !is_result_direct);
  const std::int64_t size_limit = needs_chunks ? kChunkSize : kMaxPayloadSize;
  const std::int64_t max_chunk_size = size <= size_limit ? size : round_to_elements(size_limit, *target.type);
  for (std::int64_t position = 0; position < size; position += max_chunk_size) {
    const std::int64_t chunk_size = std::min(max_chunk_size, size - position);
    const auto view = [chunk_size](auto& chunk) { return MutableByteView(chunk.data(), chunk_size); };
    if (input == nullptr && !update.is_read_only()) access.input.pack(position, view(input_chunk));
    if (!member.control->update_lock.try_acquire(has_job_failed_)) return engine_.throw_if_failed();
    if (memory == nullptr) target.pack(position, view(target_chunk));
    update.apply(input != nullptr ? input + position : input_chunk.data(),
                 memory != nullptr ? memory + position : target_chunk.data(),
                 is_result_direct ? result + position : result_chunk.data(), chunk_size);
    if (memory == nullptr && !update.is_read_only()) target.unpack(position, view(target_chunk));
    member.control->update_lock.release();
    if (has_output(update.kind) && !is_result_direct) access.result.unpack(position, view(result_chunk));
  }
}

void Window::send_access(Member& member, const Access& access, Command command, ByteRange hull, std::int64_t size,
                         FetchRequest* request) {
  Channel& channel = get_channel(member);
  const Datatype& type = *access.target.type;
  const auto send_fragment = [&](ByteView block_list, StreamRange range) {
    command.size = static_cast<std::uint32_t>(range.size);
    service_.send_access(
        channel, {command, block_list, access.input, access.result, range.position, range.get_end() == size, request});
    if (!std::exchange(member.is_unflushed, true)) unflushed_members_.push_back(&member);
  };
  constexpr std::int64_t kMaxPlainSize = 128;
  if (size <= kMaxPlainSize && hull.offset == 0 && hull.size == size && type.is_contiguous(access.target.count))
    return send_fragment({}, {0, size});
  command.has_block_list = true;
  command.has_gaps = hull.size != size;
  Bytes block_list;
  // The fragments of one access have about the same ratio of description to data.
  constexpr std::int64_t kUsualOverhead = 2 * kCacheLineSize;
  std::int64_t overhead = kUsualOverhead;
  std::int64_t data_size = 0;
  for (std::int64_t position = 0; position < size; position += data_size) {
    const auto max_size = static_cast<std::int64_t>(service_.get_max_fragment_size(channel, size));
    const auto scale_to_fit = [&] { return (max_size - kUsualOverhead) * data_size / (data_size + overhead); };
    data_size = overhead > kUsualOverhead ? scale_to_fit() : max_size - kUsualOverhead;
    for (;; data_size = scale_to_fit() * 15 / 16) {
      data_size = std::min(size - position, round_to_elements(data_size, type));
      BlockList::encode(type, hull, {position, data_size}, block_list);
      overhead = static_cast<std::int64_t>(sizeof command + block_list.size());
      if (overhead + round_up<std::int64_t>(data_size, kCommandAlignment) <= max_size || data_size <= kMaxElementSize)
        break;
    }
    send_fragment(block_list, {position, data_size});
  }
}

template void Window::start_access<kPut>(const Access& access);
template void Window::start_access<kGet>(const Access& access);
template void Window::start_access<kAccumulate>(const Access& access);
template void Window::start_access<kGetAccumulate>(const Access& access);
template void Window::start_access<kCompareAndSwap>(const Access& access);
template Ref<Request> Window::start_requested_access<kPut>(const Access& access);
template Ref<Request> Window::start_requested_access<kGet>(const Access& access);
template Ref<Request> Window::start_requested_access<kAccumulate>(const Access& access);
template Ref<Request> Window::start_requested_access<kGetAccumulate>(const Access& access);

}  // namespace libra::window
