#include "collective/collective.h"

#include "collective/call.h"
#include "collective/call_digest.h"
#include "p2p/engine.h"

namespace libra {
namespace {

// Persistent collectives keep their tags, so they have a range of their own that the other calls never wrap into.
constexpr std::uint64_t kTagsPerRange = std::uint64_t{1} << 29;
constexpr int kFirstPersistentTag = kTagsPerRange;
constexpr int kUnsequencedTag = 2 * kTagsPerRange;

Ref<Request> start_call(Ref<Collective> collective, int tag, std::uint64_t id, bool is_exclusive) {
  Engine& engine = collective->get_communicator().get_engine();
  Ref<Call> call = make_ref<Call>(std::move(collective), tag, id, is_exclusive);
  engine.start_task(call);
  return call;
}

void finish_call(Engine& engine, Request& call) {
  if (!call.is_complete()) engine.wait(call);
  if (call.get_completion().error) throw Error(*call.get_completion().error);
}

}  // namespace

void Collective::make_persistent() { persistent_sequence_ = communicator_->take_collective_sequence(); }

Ref<Request> start_sequenced_call(Ref<Collective> collective, bool is_blocking) {
  Communicator& communicator = collective->get_communicator();
  communicator.get_engine().throw_if_failed();
  const bool is_persistent = collective->persistent_sequence_.has_value();
  const std::uint64_t sequence =
      is_persistent ? *collective->persistent_sequence_ : communicator.take_collective_sequence();
  collective->signature_.is_nonblocking = !is_blocking;
  const std::uint64_t id = record_call(communicator, sequence, collective->get_signature());
  const int tag = static_cast<int>(sequence % kTagsPerRange) + (is_persistent ? kFirstPersistentTag : 0);
  return start_call(std::move(collective), tag, id, is_blocking);
}

Ref<Request> start_collective(Ref<Collective> collective) {
  return start_sequenced_call(std::move(collective), /*is_blocking=*/false);
}

void run_collective(Ref<Collective> collective) {
  Engine& engine = collective->get_communicator().get_engine();
  finish_call(engine, *start_sequenced_call(std::move(collective), /*is_blocking=*/true));
}

void run_unsequenced_collective(Ref<Collective> collective) {
  Engine& engine = collective->get_communicator().get_engine();
  engine.throw_if_failed();
  const std::uint64_t id = collective->get_signature().compute_hash();
  finish_call(engine, *start_call(std::move(collective), kUnsequencedTag, id, /*is_exclusive=*/false));
}

}  // namespace libra
