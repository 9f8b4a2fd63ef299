// The blocking calls of windows. They wait in the engine, so they get the job's failure and appear in wait reports.
#pragma once

#include "p2p/engine.h"
#include "p2p/progress_request.h"

namespace libra::window {

using PendingOperations = std::vector<PendingOperation>;

// A reply needs no call of the peer's program. Its wait requests progress after a delay, and a lock may change in
// shared memory without a packet. So both waits count as sends, which keeps the sleeps short.
inline PendingOperation create_pending_operation(WindowWait wait, ContextId context, int world_rank) {
  return {.is_send = is_lock_wait(wait) || wait == WindowWait::kReply,
          .envelope = {context, world_rank},
          .is_matched = wait == WindowWait::kReply,
          .window_wait = wait};
}

// `is_done()` may send commands, and is not called again once it has returned true.
// `describe(PendingOperations&)` appends what is missing.
template <typename Predicate, typename Description>
class ConditionTask final : public Task, public Recycled<ConditionTask<Predicate, Description>> {
 public:
  ConditionTask(const Predicate& is_done, const Description& describe) : is_done_(is_done), describe_(describe) {}

  bool advance() override {
    if (!is_done_()) return false;
    mark_complete();
    return true;
  }
  void collect_pending_operations(PendingOperations& operations) const override {
    if (!is_complete()) describe_(operations);
  }
  bool needs_stall_reports() const override { return false; }
  // The functions refer to the stack of a wait that an exception has ended.
  void abandon() { mark_complete(); }

 private:
  const Predicate& is_done_;
  const Description& describe_;
};

template <typename Predicate, typename Description>
void wait_until(Engine& engine, const Predicate& is_done, const Description& describe) {
  if (is_done()) return;
  const auto task = create_request<ConditionTask<Predicate, Description>>(is_done, describe);
  try {
    engine.start_task(task);
    engine.wait(*task);
  } catch (...) {
    task->abandon();
    throw;
  }
}

// The same for a condition that needs an answer from `peer`, whose program may be computing.
template <typename Predicate, typename Description>
void wait_for_answer(Engine& engine, const Peer& peer, const Predicate& is_done, const Description& describe) {
  if (is_done()) return;
  ProgressRequester requester(engine.get_packet_hub(), peer);
  wait_until(
      engine, [&] { return is_done() || (requester.request_if_due(), false); }, describe);
}

// One round of progress for a test of the same condition.
template <typename Description>
void poll_once(Engine& engine, const Description& describe) {
  const auto is_done = [] { return false; };
  ConditionTask task(is_done, describe);
  Request* const request = &task;
  engine.poll_requests({&request, 1});
}

}  // namespace libra::window
