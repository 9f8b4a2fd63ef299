#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <new>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/error.h"
#include "base/ref.h"
#include "base/window_wait.h"
#include "p2p/envelope.h"
#include "profile/activity.h"

namespace libra {

// The result of a request or a probe. `source` is a world rank.
struct Completion {
  int source = kAnySource;
  int tag = kAnyTag;
  std::int64_t byte_count = 0;
  bool is_cancelled = false;
  // An error of this request alone, such as truncation. A failure of the job is thrown by the engine instead.
  std::optional<Error> error;
};

// A message that a matched probe removed from the unexpected queue.
struct MatchedMessage {
  Completion completion;
  std::uint32_t index = 0;
};

// A message that arrived and that no receive has matched. envelope.peer is its source.
struct UnreceivedMessage {
  Envelope envelope;
  std::int64_t byte_count = 0;
};

// The messages that a rank has matched before a save although their sources sent them after it.
struct LaterMessages {
  std::int64_t count = 0;
  Envelope last_envelope;
};

// Why an unmatched send has not completed from the send buffer.
enum class Buffering { kNotAllowed, kOverLimit, kWaitingForSpace };

// The members that must have started a collective call before it can complete on this rank, whatever its algorithm.
struct RequiredMembers {
  static constexpr int kAll = -1;

  std::optional<std::uint64_t> sequence;  // of the call on its communicator; empty in MPI_Finalize
  int world_rank = kAll;
  std::function<std::vector<int>()> list_world_ranks;  // replaces `world_rank` if set; valid while the call is pending
  std::optional<std::uint64_t> execution_index;  // of a persistent call, whose `sequence` is that of its initialization
};

// One incomplete send or receive that a request needs: an edge of the wait-for graph.
struct PendingOperation {
  bool is_send = false;
  Envelope envelope;
  std::int64_t byte_count = 0;
  bool is_matched = false;  // or, for a send, waiting only for mailbox space
  Buffering buffering = Buffering::kNotAllowed;
  bool is_generalized = false;                      // Only this rank can complete it. It has no envelope.
  std::optional<RequiredMembers> required_members;  // set for one operation of a collective call
  WindowWait window_wait = WindowWait::kNone;
};

// An incomplete collective call. The members' calls with one `sequence` on `context` must have the same `id`.
struct PendingCall {
  ContextId context;  // that of the library
  std::uint64_t sequence;
  std::uint64_t id;
  std::string description;
};

// An operation in progress. The engine keeps it alive until it completes, so its owner may drop it at any time.
class Request : public RefCounted {
 public:
  bool is_complete() const { return is_complete_; }
  const Completion& get_completion() const { return completion_; }

  // How mpiexec --report counts a wait for this request. A task that starts library operations must be kCollective.
  virtual Activity get_activity() const { return Activity::kPointToPoint; }
  // Whether this request, or a part of it, has received a message. A task completes later than its parts.
  virtual bool has_finished_receive() const { return is_complete_ && completion_.source >= 0; }
  // Returns the contiguous buffer of a receive that has matched a message which was sent after the next save, unless
  // mark_inspected was called.
  virtual std::optional<ByteView> find_later_message_buffer() const { return std::nullopt; }
  // Called when the program learns of the completion and keeps the request active.
  virtual void mark_inspected() {}
  // Asks for cancellation. The request still has to complete, and its completion has the outcome.
  virtual void cancel() {}
  // Appends the sends and receives that must all complete before this request can. If it appends none, the request
  // counts as able to complete without other ranks.
  virtual void collect_pending_operations(std::vector<PendingOperation>& /*operations*/) const {}
  // Called while the program waits for or tests this request and nothing else progresses. A standard send uses it
  // to complete from the send buffer; a request that contains such sends forwards the call.
  virtual void handle_stall(TimePoint /*now*/) {}
  // If false, a test saves the clock reading for handle_stall.
  virtual bool needs_stall_reports() const { return true; }
  // Called when the error of the completion is raised in the program.
  virtual void mark_error_reported() {}

  // Calls `handler` when the request completes. Returns false if it is complete or has a handler already.
  bool try_set_completion_handler(std::function<void()> handler) {
    if (is_complete_ || completion_handler_) return false;
    completion_handler_ = std::make_unique<std::function<void()>>(std::move(handler));
    return true;
  }

 protected:
  Completion& get_mutable_completion() { return completion_; }
  void mark_complete() {
    is_complete_ = true;
    if (completion_handler_) [[unlikely]] {
      run_completion_handler();
    }
  }

 private:
  [[gnu::noinline]] void run_completion_handler() { (*std::exchange(completion_handler_, nullptr))(); }

  bool is_complete_ = false;
  std::unique_ptr<std::function<void()>> completion_handler_;
  Completion completion_;
};

// A request that consists of other requests or waits for the agent, such as a collective schedule.
class Task : public Request {
 public:
  // Continues without blocking, and calls mark_complete at the end. The engine calls it in every poll until then.
  // It may start tasks, and sends and receives in library contexts, but must not poll or wait. It must start none
  // while collect_pending_operations names an operation: deadlock detection relies on that. Returns whether it
  // progressed.
  virtual bool advance() = 0;
  // An incomplete request without which the task cannot advance, or null. Polls skip the task until that completes.
  // A task that starts library operations returns null.
  virtual Request* get_blocking_request() const { return nullptr; }
  // Returns nothing unless the task is a sequenced collective call.
  virtual std::optional<PendingCall> describe_call() const { return std::nullopt; }
};

// Throws Error instead of std::bad_alloc, which the engine takes for a loss of its state.
template <typename T, typename... Arguments>
Ref<T> create_request(Arguments&&... arguments) {
  try {
    return make_ref<T>(std::forward<Arguments>(arguments)...);
  } catch (const std::bad_alloc&) {
    throw Error(ErrorClass::kNoMemory, "out of memory");
  }
}

}  // namespace libra
