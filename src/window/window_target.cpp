// The target's side of the commands of other ranks.

#include "window/window.h"

namespace libra::window {
namespace {

Update decode_update(const Command& command) {
  const bool is_reduction = command.element_id != TypeId::kNone;
  return {command.kind, command.operation,
          is_reduction ? get_predefined_operation(command.operation).get_kernel(get_predefined_type(command.element_id))
                       : nullptr};
}

void update_blocks(const Update& update, const IncomingCommand& access, std::byte* base, std::byte* output) {
  if (update.kernel == nullptr) {
    if (has_output(update.kind)) access.blocks->gather(base, output);
    if (!update.is_read_only()) access.blocks->scatter(access.input, base);
    return;
  }
  const auto values = std::make_unique_for_overwrite<std::byte[]>(access.command.size);
  access.blocks->gather(base, values.get());
  update.apply(access.input, values.get(), output, access.command.size);
  access.blocks->scatter(values.get(), base);
}

}  // namespace

bool Window::is_attached(std::int64_t displacement, const BlockRun& run) const {
  for (std::int64_t index = 0; index < run.count; ++index) {
    if (!attached_regions_.contains(__int128_t{displacement} + run.get_offset(index), run.size)) return false;
  }
  return true;
}

Error Window::create_range_error(const Member& target, std::int64_t displacement, ByteRange hull) const {
  const std::string offset = hull.offset != 0 ? format_text(", from byte {} of target_datatype,", hull.offset) : "";
  if (flavor_ == Flavor::kDynamic) {
    return {kRangeError,
            format_text("the access of {} bytes at target_disp = {:#x}{} is outside the memory that rank {} has "
                        "attached to {}",
                        hull.size, displacement, offset, target.rank, communicator_->get_name())};
  }
  return {kRangeError,
          format_text("the access of {} bytes at target_disp = {}{} is outside {} on rank {}, which has size = {} and "
                      "disp_unit = {}",
                      hull.size, displacement, offset, communicator_->get_name(), target.rank, target.part.size,
                      target.part.displacement_unit)};
}

bool Window::validate_access(int source_world_rank, const IncomingCommand& access) {
  const std::int64_t displacement = access.command.displacement;
  const ByteRange hull = access.blocks ? access.blocks->get_hull() : ByteRange{0, access.command.size};
  if (flavor_ != Flavor::kDynamic ? is_inside(own_->part, displacement, hull)
                                  : is_attached(displacement, {hull.offset, hull.size})) {
    return true;
  }
  // The blocks of a datatype may lie in separate regions.
  if (flavor_ == Flavor::kDynamic && access.command.has_gaps) {
    bool is_valid = true;
    access.blocks->visit_runs([&](const BlockRun& run) { is_valid = is_valid && is_attached(displacement, run); });
    if (is_valid) return true;
  }
  const std::string text = create_range_error(*own_, displacement, hull).what();
  service_.send_notice(
      service_.get_channel(source_world_rank),
      {.context = context_, .size = static_cast<std::uint32_t>(text.size()), .kind = CommandKind::kRangeError},
      std::as_bytes(std::span(text)));
  return false;
}

void Window::execute_access(const IncomingCommand& access, std::byte* output) {
  const Command& command = access.command;
  const Update update = decode_update(command);
  std::byte* const base = offset_address(own_->part.base, command.displacement * own_->part.displacement_unit);
  std::byte* const memory = access.blocks ? access.blocks->find_only_block(base) : base;
  // Without direct access by other ranks, only one thread at a time touches the memory.
  const bool needs_lock = is_atomic(command.kind) && local_members_.size() > 1;
  if (needs_lock && !own_->control->update_lock.try_acquire(has_job_failed_)) return;
  memory != nullptr ? update.apply(access.input, memory, output, command.size)
                    : update_blocks(update, access, base, output);
  if (needs_lock) own_->control->update_lock.release();
}

void Window::handle_notice(int source_world_rank, const IncomingCommand& notice) {
  Member& source = get_member(communicator_->find_peer_rank(source_world_rank));
  const Command& command = notice.command;
  switch (command.kind) {
    case CommandKind::kLock:
      return handle_lock_request(source, command);
    case CommandKind::kUnlock:
      return release_local_lock(*own_, command.is_exclusive);
    case CommandKind::kLockRelease:
      return grant_remote_claims();
    case CommandKind::kLockGrant:
      source.lock_state = LockState::kHeld;
      return;
    case CommandKind::kLockRefusal:
      source.lock_state = LockState::kRefused;
      return;
    case CommandKind::kPost:
      ++source.post_count;
      return;
    case CommandKind::kComplete:
      ++source.complete_count;
      return;
    default:
      LIBRA_ASSERT(command.kind == CommandKind::kRangeError);
      if (range_error_) return;
      range_error_.emplace(kRangeError, std::string(reinterpret_cast<const char*>(notice.input), command.size));
  }
}

}  // namespace libra::window
