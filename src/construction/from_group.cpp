#include "construction/from_group.h"

#include <algorithm>
#include <limits>

#include "communicator/context.h"
#include "construction/agreement.h"
#include "construction/split.h"
#include "p2p/engine.h"

namespace libra {
namespace {

constexpr std::int64_t kTreeRadix = 8;

ByteView view_ranges(const Group& group) { return std::as_bytes(group.get_ranges()); }

void check_subset(const Communicator& parent, const Group& group) {
  const Ref<const Group> nonmembers = subtract_groups(group, parent.get_group());
  if (nonmembers->get_size() == 0) return;
  throw_error(ErrorClass::kGroup, "group contains world rank {}, which is not in the group of comm",
              nonmembers->get_world_rank(0));
}

int hash_string_tag(std::string_view string_tag) {
  return static_cast<int>(hash_bytes(std::as_bytes(std::span(string_tag))) % std::numeric_limits<int>::max());
}

void receive_context(Engine& engine, const Envelope& envelope, ContextId& context) {
  try {
    finish_request(engine, *engine.start_receive(wrap_elements(&context, 1), envelope));
  } catch (const Error& error) {
    if (error.get_class() != ErrorClass::kNotSame) throw;
    throw_error(ErrorClass::kNotSame, "collective mismatch: ranks {} and {} passed different groups with the same tag",
                envelope.peer, engine.get_rank());
  }
}

// Broadcasts a new context from the group's rank 0 along a heap-ordered tree, since the group has no communicator yet.
// The signature keeps a rank from accepting the context of a different group.
ContextId broadcast_context(Engine& engine, const Group& group, ContextId parent_context, int tag) {
  Envelope envelope{.context = parent_context + kGroupBroadcastContextOffset,
                    .tag = tag,
                    .signature = static_cast<std::uint32_t>(hash_bytes(view_ranges(group))) | 1};
  const int rank = group.find_rank(engine.get_rank());
  ContextId context = allocate_context(engine);
  if (rank != 0) {
    envelope.peer = group.get_world_rank(static_cast<int>((rank - 1) / kTreeRadix));
    receive_context(engine, envelope, context);
  }
  std::vector<Ref<Request>> sends;
  const std::int64_t first_child = rank * kTreeRadix + 1;
  for (auto child = first_child; child < first_child + kTreeRadix && child < group.get_size(); ++child) {
    envelope.peer = group.get_world_rank(static_cast<int>(child));
    sends.push_back(engine.start_send(wrap_elements(&context, 1), envelope, SendMode::kLibrary));
  }
  for (const Ref<Request>& send : sends) finish_request(engine, *send);
  return context;
}

Ref<Communicator> create_by_members(Engine& engine, const Group& group, ContextId parent_context, int tag) {
  if (!group.contains(engine.get_rank())) return {};
  return make_ref<Communicator>(engine, broadcast_context(engine, group, parent_context, tag), &group);
}

}  // namespace

Ref<Communicator> create_subcommunicator(Communicator& parent, const Group& group) {
  check_subset(parent, group);
  const int rank = group.find_rank(parent.get_engine().get_rank());
  const bool is_member = rank != kUndefined;
  if (parent.is_intercommunicator()) return split_communicator(parent, is_member ? 0 : kUndefined, rank);
  const std::uint64_t term = is_member ? compute_equality_term(view_ranges(group), rank, group.get_size()) : 0;
  const ContextId context = agree_on_context(parent, term, "the members of a group did not all pass that group");
  return is_member ? make_ref<Communicator>(parent.get_engine(), context, &group) : Ref<Communicator>();
}

Ref<Communicator> create_subcommunicator(Communicator& parent, const Group& group, int tag) {
  check_subset(parent, group);
  return create_by_members(parent.get_engine(), group, parent.get_context(), tag);
}

Ref<Communicator> create_from_group(Engine& engine, const Group& group, std::string_view string_tag) {
  return create_by_members(engine, group, kBootstrapContext, hash_string_tag(string_tag));
}

Ref<Communicator> create_from_groups(Engine& engine, const Group& local_group, const Group& remote_group,
                                     std::string_view string_tag) {
  if (local_group.get_size() == 0 || remote_group.get_size() == 0) return {};
  if (!local_group.contains(engine.get_rank())) {
    throw_error(ErrorClass::kGroup, "local_group does not contain the calling world rank {}", engine.get_rank());
  }
  check_groups_disjoint(local_group, remote_group, ErrorClass::kGroup);
  const ContextId context = broadcast_context(engine, *join_disjoint_groups(local_group, remote_group),
                                              kBootstrapContext, hash_string_tag(string_tag));
  return make_ref<Communicator>(engine, context, &local_group, &remote_group);
}

}  // namespace libra
