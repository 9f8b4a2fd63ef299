#include "construction/duplication.h"

#include "construction/agreement.h"
#include "p2p/engine.h"

namespace libra {
namespace {

Ref<Communicator> create_local_duplicate(Communicator& parent, ContextId context) {
  const Group* remote_group = parent.is_intercommunicator() ? &parent.get_peer_group() : nullptr;
  auto duplicate = make_ref<Communicator>(parent.get_engine(), context, &parent.get_group(), remote_group);
  duplicate->set_topology(parent.get_topology());
  duplicate->get_collective_cache() = parent.get_collective_cache();
  return duplicate;
}

// Replaces the context of every member's duplicate with that of the first member's.
class DuplicationTask : public Task {
 public:
  DuplicationTask(Communicator& parent, Communicator& duplicate)
      : parent_(&parent),
        duplicate_(&duplicate),
        context_(duplicate.get_context()),
        broadcast_(start_construction_step(
            create_broadcast(parent.get_union_communicator(), wrap_elements(&context_, 1), 0))) {}

  Activity get_activity() const override { return Activity::kCollective; }
  bool advance() override {
    if (!broadcast_->is_complete()) return false;
    get_mutable_completion().error = broadcast_->get_completion().error;
    duplicate_->finish_construction(get_completion().error ? duplicate_->get_context() : context_);
    if (!duplicate_->get_collective_cache()) duplicate_->get_collective_cache() = parent_->get_collective_cache();
    mark_complete();
    return true;
  }

  void collect_pending_operations(std::vector<PendingOperation>& operations) const override {
    broadcast_->collect_pending_operations(operations);
  }

 private:
  Ref<Communicator> parent_;
  Ref<Communicator> duplicate_;
  ContextId context_;
  Ref<Request> broadcast_;
};

}  // namespace

Duplication start_duplication(Communicator& parent) {
  // Until the task completes, the context is one of this rank's own, which no other rank knows.
  const Ref<Communicator> duplicate = create_local_duplicate(parent, allocate_context(parent.get_engine()));
  duplicate->begin_construction();
  const auto task = make_ref<DuplicationTask>(parent, *duplicate);
  parent.get_engine().start_task(task);
  return {duplicate, task};
}

Ref<Communicator> duplicate_communicator(Communicator& parent) {
  return create_local_duplicate(parent, agree_on_context(parent));
}

}  // namespace libra
