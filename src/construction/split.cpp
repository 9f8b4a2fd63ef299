#include "construction/split.h"

#include <algorithm>
#include <array>
#include <string_view>
#include <vector>

#include "construction/agreement.h"
#include "p2p/engine.h"

namespace libra {
namespace {

// The standard's name for a node, and those of hwloc that programs written for other libraries use.
constexpr std::array<std::string_view, 3> kNodeResourceTypes = {"mpi_shared_memory", "hwloc://Machine", "machine"};

struct Choice {
  int color = 0;
  int key = 0;
};

// Returns the members of `members` that chose `color`, ordered by key and then by rank. Collective.
Ref<const Group> gather_color_members(Communicator& members, Choice choice) {
  std::vector<Choice> choices(members.get_size());
  run_construction_step(
      create_allgather(members, wrap_elements(&choice, 1), BlockBuffer(wrap_elements(choices.data(), 1))));
  std::vector<int> ranks;
  for (int rank = 0; rank < members.get_size(); ++rank) {
    if (choices[rank].color == choice.color) ranks.push_back(rank);
  }
  std::stable_sort(ranks.begin(), ranks.end(),
                   [&](int left, int right) { return choices[left].key < choices[right].key; });
  return include_ranks(members.get_group(), ranks);
}

bool is_on_one_node(const Group& group, const Placement& placement, int node_index) {
  const std::vector<int> world_ranks = group.list_world_ranks();
  return std::all_of(world_ranks.begin(), world_ranks.end(),
                     [&](int world_rank) { return placement.get_node_index(world_rank) == node_index; });
}

bool is_node_requested(const Hints& hints) {
  const auto hint = hints.find(kResourceTypeKey);
  return hint != hints.end() && std::count(kNodeResourceTypes.begin(), kNodeResourceTypes.end(), hint->second) > 0;
}

int choose_color(Communicator& parent, SplitType type, const Hints& hints) {
  const Placement& placement = parent.get_engine().get_placement();
  const int node_index = placement.get_node_index(parent.get_engine().get_rank());
  switch (type) {
    case SplitType::kNone:
      return kUndefined;
    case SplitType::kShared:
      return node_index;
    case SplitType::kHardwareUnguided:  // The result must be a strict subset of the parent.
      return is_on_one_node(parent.get_union_communicator().get_group(), placement, node_index) ? kUndefined
                                                                                                : node_index;
    case SplitType::kHardwareGuided:
    case SplitType::kResourceGuided:
      return is_node_requested(hints) ? node_index : kUndefined;
  }
  throw_error(ErrorClass::kArgument, "split_type={} is neither an MPI_COMM_TYPE_ constant nor MPI_UNDEFINED",
              static_cast<int>(type));
}

}  // namespace

Ref<Communicator> split_communicator(Communicator& parent, int color, int key) {
  if (color < 0 && color != kUndefined) {
    throw_error(ErrorClass::kArgument, "color={} is negative and not MPI_UNDEFINED", color);
  }
  const Ref<const Group> members = gather_color_members(parent.get_union_communicator(), {color, key});
  const ContextId context = agree_on_context(parent);
  if (color == kUndefined) return {};
  if (!parent.is_intercommunicator()) return make_ref<Communicator>(parent.get_engine(), context, members);
  const Ref<const Group> remote_group = subtract_groups(*members, parent.get_group());
  if (remote_group->get_size() == 0) return {};
  return make_ref<Communicator>(parent.get_engine(), context, intersect_groups(*members, parent.get_group()),
                                remote_group);
}

Ref<Communicator> split_by_type(Communicator& parent, SplitType type, int key, const Hints& hints) {
  Hints accepted_hints = merge_hints({}, hints);
  if (type != SplitType::kShared) accepted_hints[kResourceTypeKey] = kNodeResourceTypes.front();
  Ref<Communicator> communicator = split_communicator(parent, choose_color(parent, type, hints), key);
  if (communicator) communicator->set_hints(std::move(accepted_hints));
  return communicator;
}

Ref<Communicator> merge_intercommunicator(Communicator& parent, bool is_high) {
  return split_communicator(parent.get_union_communicator(), 0, is_high ? 1 : 0);
}

}  // namespace libra
