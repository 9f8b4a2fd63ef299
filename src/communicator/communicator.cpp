#include "communicator/communicator.h"

#include <algorithm>
#include <array>
#include <map>
#include <mutex>

#include "communicator/context.h"
#include "p2p/engine.h"

namespace libra {
namespace {

constexpr std::size_t kDestroyedRecordCount = 256;

struct DestroyedCommunicator {
  const Engine* engine = nullptr;
  ContextId context = 0;
  std::uint64_t collective_count = 0;
};

// The live communicators and the latest destroyed ones. One process may run several engines, each on its own thread.
struct Registry {
  std::mutex mutex;
  std::map<std::pair<const Engine*, ContextId>, Communicator*> communicators;
  std::array<DestroyedCommunicator, kDestroyedRecordCount> destroyed;  // a ring, so that a destructor allocates nothing
  std::uint64_t destroyed_count = 0;
  ContextId max_overwritten_context = 0;
};

// The registry is never destroyed, so that it outlives communicators with static storage duration.
Registry& get_registry() {
  static auto* const registry = new Registry;
  return *registry;
}

}  // namespace

Communicator::Communicator(Engine& engine, ContextId context, Ref<const Group> group, Ref<const Group> remote_group)
    : engine_(engine),
      context_(context),
      group_(std::move(group)),
      peer_group_(group_),
      rank_(group_->find_rank(engine.get_rank())),
      is_intercommunicator_(remote_group) {
  LIBRA_ASSERT(rank_ != kUndefined);
  if (remote_group) peer_group_ = std::move(remote_group);
  const std::lock_guard lock(get_registry().mutex);
  get_registry().communicators[{&engine_, context_}] = this;
}

Communicator::~Communicator() {
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  registry.communicators.erase({&engine_, context_});
  DestroyedCommunicator& record = registry.destroyed[registry.destroyed_count++ % kDestroyedRecordCount];
  registry.max_overwritten_context = std::max(registry.max_overwritten_context, record.context);
  record = {&engine_, context_, collective_count_};
}

void Communicator::finish_construction(ContextId context) {
  if (union_communicator_) union_communicator_->finish_construction(context + kUnionContextOffset);
  const std::lock_guard lock(get_registry().mutex);
  get_registry().communicators.erase({&engine_, context_});
  context_ = context;
  is_under_construction_ = false;
  get_registry().communicators[{&engine_, context_}] = this;
}

Ref<Communicator> Communicator::create_world(Engine& engine) {
  auto world =
      make_ref<Communicator>(engine, kWorldContext, make_ref<Group>(0, 1, engine.get_placement().get_rank_count()));
  world->set_name("MPI_COMM_WORLD");
  return world;
}

Ref<Communicator> Communicator::create_self(Engine& engine) {
  auto self = make_ref<Communicator>(engine, kSelfContext, make_ref<Group>(engine.get_rank(), 1, 1));
  self->set_name("MPI_COMM_SELF");
  return self;
}

Communicator& Communicator::get_union_communicator() {
  if (!is_intercommunicator()) return *this;
  if (!union_communicator_) {
    union_communicator_ =
        make_ref<Communicator>(engine_, context_ + kUnionContextOffset, join_disjoint_groups(*group_, *peer_group_));
  }
  return *union_communicator_;
}

Comparison compare_communicators(const Communicator& first, const Communicator& second) {
  if (&first == &second) return Comparison::kIdentical;
  if (first.is_intercommunicator() != second.is_intercommunicator()) return Comparison::kUnequal;
  return std::max({Comparison::kCongruent, compare_groups(first.get_group(), second.get_group()),
                   compare_groups(first.get_peer_group(), second.get_peer_group())});
}

Communicator* find_communicator(const Engine& engine, ContextId context) {
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  const auto entry = registry.communicators.find({&engine, context & ~ContextId{1}});
  return entry == registry.communicators.end() ? nullptr : entry->second;
}

std::optional<std::uint64_t> find_final_collective_count(const Engine& engine, ContextId context) {
  const ContextId program_context = context & ~ContextId{1};
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  for (const DestroyedCommunicator& record : registry.destroyed) {
    if (record.engine == &engine && record.context == program_context) return record.collective_count;
  }
  if (program_context <= registry.max_overwritten_context) return std::nullopt;
  return 0;
}

std::string describe_context(const Engine& engine, ContextId context) {
  const ContextId first_context = context - context % kContextsPerAllocation;
  const Communicator* communicator = find_communicator(engine, first_context);
  if (communicator != nullptr && !communicator->get_name().empty()) return communicator->get_name();
  return format_text("communicator #{}", first_context / kContextsPerAllocation);
}

}  // namespace libra
