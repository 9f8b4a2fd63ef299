#include "window/window.h"

#include <algorithm>

#include "collective/collectives.h"
#include "communicator/context.h"
#include "construction/duplication.h"
#include "construction/step_agreement.h"
#include "window/window_hints.h"

namespace libra::window {
namespace {

Ref<Communicator> create_window_communicator(Communicator& parent, const WindowPart& part) {
  if (parent.is_intercommunicator()) throw_error(ErrorClass::kCommunicator, "comm is an intercommunicator");
  if (part.size < 0) throw_error(ErrorClass::kSize, "size = {} is negative", part.size);
  if (part.displacement_unit <= 0)
    throw_error(kDisplacementError, "disp_unit = {} is not positive", part.displacement_unit);
  return duplicate_communicator(parent);
}

bool is_allocated(Flavor flavor) { return flavor == Flavor::kAllocate || flavor == Flavor::kShared; }

// Otherwise each part has pages of its own, which lie nearest to the rank that first touches them.
bool is_contiguous(Flavor flavor, const Hints& hints) {
  return flavor == Flavor::kShared && hints.at(kNoncontiguousKey) == "false";
}

}  // namespace

Window::Window(WindowService& service, Communicator& parent, Flavor flavor, const WindowPart& part, const Hints& hints)
    : service_(service),
      engine_(parent.get_engine()),
      has_job_failed_(engine_.get_agent_connection().get_status().has_error),
      communicator_(create_window_communicator(parent, part)),
      context_(communicator_->get_context()),
      flavor_(flavor),
      hints_(merge_window_hints({}, hints)) {
  set_name("");
  if (is_allocated(flavor)) {
    allocate_parts(part);
  } else {
    own_ = &local_members_.emplace_back(Member{.rank = communicator_->get_rank(),
                                               .world_rank = engine_.get_rank(),
                                               .part = part,
                                               .control = &private_control_,
                                               .is_size_known = flavor != Flavor::kDynamic});
  }
  // Another member may finish the agreement first, and send commands.
  service_.add_window(*this);
  try {
    agree_on_construction(part, std::nullopt);
  } catch (...) {
    service_.remove_window(*this);
    throw;
  }
  read_local_parts();
}

Window::~Window() { service_.remove_window(*this); }

void Window::allocate_parts(const WindowPart& part) {
  std::optional<Error> error;
  memory_.emplace(*communicator_,
                  is_contiguous(flavor_, hints_) ? part.size : round_up<std::size_t>(part.size, get_page_size()),
                  error);
  const std::vector<int>& ranks = memory_->get_ranks();
  if (flavor_ == Flavor::kShared && std::ssize(ranks) < communicator_->get_size())
    error.emplace(kSharedMemoryError, "the ranks of comm are on several nodes; split it with MPI_COMM_TYPE_SHARED");
  if (error) agree_on_construction(part, error);
  for (int index = 0; index < std::ssize(ranks); ++index) {
    local_members_.push_back({.rank = ranks[index],
                              .world_rank = communicator_->get_peer_world_rank(ranks[index]),
                              .control = &memory_->get_control_block(index),
                              .is_size_known = true});
  }
  own_ = &local_members_[memory_->get_own_index()];
  own_->part = {memory_->get_data() + memory_->get_own_data_offset(), part.size, part.displacement_unit};
  own_->control->data_offset = static_cast<std::int64_t>(memory_->get_own_data_offset());
  own_->control->size = part.size;
  own_->control->displacement_unit = part.displacement_unit;
}

void Window::agree_on_construction(const WindowPart& part, const std::optional<Error>& error) {
  const auto flavor = static_cast<std::int64_t>(flavor_);
  // The maximum of the complements gives the minimum.
  std::array values{cast_error_vote(*communicator_, error),
                    flavor,
                    ~flavor,
                    part.size,
                    ~part.size,
                    part.displacement_unit,
                    ~part.displacement_unit};
  finish_request(engine_, *start_maximum(*communicator_, std::as_writable_bytes(std::span(values))));
  if (values[1] != ~values[2])
    throw_error(ErrorClass::kNotSame, "collective mismatch: another rank creates a different kind of window");
  if (values[0] != 0) {
    ErrorRecord record(error);
    finish_request(engine_, *start_error_broadcast(*communicator_, record, values[0]));
    throw record.to_error();
  }
  if (flavor_ == Flavor::kDynamic || values[3] != ~values[4] || values[5] != ~values[6]) return;
  uniform_part_ = {nullptr, part.size, part.displacement_unit};
}

void Window::read_local_parts() {
  for (Member& member : local_members_) {
    if (&member == own_) continue;
    const ControlBlock& control = *member.control;
    member.part = {memory_->get_data() + control.data_offset, control.size, control.displacement_unit};
  }
  // These sent their first notices during the agreement.
  for (auto& [rank, member] : remote_members_) {
    member.part = uniform_part_.value_or(WindowPart());
    member.is_size_known = uniform_part_.has_value();
  }
}

void Window::check_epochs_are_closed() const {
  check_no_access_epoch();
  check_no_fence_access();
  if (exposure_epoch_.is_open) throw_error(kSynchronizationError, "MPI_Win_post has not been followed by MPI_Win_wait");
}

void Window::free() {
  complete_all_accesses(/*is_local=*/false);
  finish_request(engine_, *start_collective(create_barrier(*communicator_)));
  service_.remove_window(*this);
}

Window::Member* Window::search_local_member(int rank) {
  const auto member = std::ranges::lower_bound(local_members_, rank, {}, &Member::rank);
  return member != local_members_.end() && member->rank == rank ? &*member : nullptr;
}

Window::Member& Window::get_remote_member(int rank) {
  if (const auto entry = remote_members_.find(rank); entry != remote_members_.end()) return entry->second;
  return remote_members_[rank] = {.rank = rank,
                                  .world_rank = communicator_->get_peer_world_rank(rank),
                                  .part = uniform_part_.value_or(WindowPart()),
                                  .is_size_known = uniform_part_.has_value()};
}

void Window::send_notice(Member& member, Command notice, bool needs_reply) {
  notice.context = context_;
  service_.send_notice(get_channel(member), notice, {}, needs_reply);
}

WindowPart Window::query_part(int rank) const {
  if (flavor_ == Flavor::kDynamic) throw_error(kFlavorError, "win is a dynamic window");
  const auto member = std::ranges::find_if(local_members_, [rank](const Member& candidate) {
    return rank == kProcNull ? candidate.part.size > 0 : candidate.rank == rank;
  });
  // The part of a lower rank that is not mapped here may be the first.
  const bool is_known =
      member != local_members_.end() && (rank != kProcNull || member->rank == member - local_members_.begin());
  if (!is_known) return {nullptr, 0, own_->part.displacement_unit};
  const bool has_address = member->part.size > 0 || is_contiguous(flavor_, hints_);
  return {has_address ? member->part.base : nullptr, member->part.size, member->part.displacement_unit};
}

void Window::set_name(std::string name) {
  communicator_->set_name(name.empty() ? format_text("window #{}", context_ / kContextsPerAllocation)
                                       : format_text("window '{}'", name));
  name_ = std::move(name);
}

void Window::merge_hints(const Hints& hints) {
  const std::string is_noncontiguous = hints_.at(kNoncontiguousKey);
  hints_ = merge_window_hints(std::move(hints_), hints);
  hints_[kNoncontiguousKey] = is_noncontiguous;
}

void Window::attach(const void* base, std::int64_t size) {
  if (flavor_ != Flavor::kDynamic) throw_error(kFlavorError, "win is not a dynamic window");
  if (size < 0) throw_error(ErrorClass::kSize, "size = {} is negative", size);
  attached_regions_.attach(reinterpret_cast<std::intptr_t>(base), size);
}

void Window::detach(const void* base) {
  if (flavor_ != Flavor::kDynamic) throw_error(kFlavorError, "win is not a dynamic window");
  attached_regions_.detach(reinterpret_cast<std::intptr_t>(base));
}

}  // namespace libra::window
