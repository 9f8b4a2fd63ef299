#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>

#include "base/placement.h"
#include "datatype/typed_buffer.h"
#include "p2p/engine_inspector.h"
#include "p2p/request.h"
#include "p2p/send_mode.h"
#include "p2p/wait_observer.h"

namespace libra {

class AgentConnection;
class PacketHub;
class ThreadLock;

// This rank's part of the check that no message of the program crosses a save. None does if the balances of all
// ranks sum to zero and no call has reported a later message.
struct SaveBoundary {
  // Messages sent minus messages completely received, since MPI_Init.
  std::int64_t message_balance = 0;
  LaterMessages later_messages;
};

// The point-to-point layer of one rank. It knows world ranks and contexts, and nothing of communicators.
// After a failure of the job, every method that communicates throws that failure and no buffer is accessed again.
class Engine {
 public:
  explicit Engine(AgentConnection& connection);
  ~Engine();

  int get_rank() const;
  const Placement& get_placement() const;
  AgentConnection& get_agent_connection() const;
  // For a PacketService.
  PacketHub& get_packet_hub() const;
  void throw_if_failed() const {
    if (has_error_.load(std::memory_order_relaxed)) [[unlikely]] {
      throw_failure();
    }
  }
  // Whether a call has already thrown a failure or a deadlock.
  bool has_raised_failure() const;
  // Whether an allocation failed while a packet or a request was partly processed. That is a failure of this rank.
  bool has_lost_state() const;
  // Whether the program may call the library from several threads at once.
  bool is_multithreaded() const;
  // From now on every caller holds `lock`, and waits release it.
  void enable_threads(ThreadLock& lock);
  // Makes the other threads' waits poll again.
  void wake_other_threads() const;

  // The request holds a reference to the buffer's datatype. Neither method runs tasks.
  Ref<Request> start_send(const TypedBuffer& buffer, const Envelope& envelope, SendMode mode);
  Ref<Request> start_receive(const TypedBuffer& buffer, const Envelope& envelope);
  Ref<Request> start_matched_receive(const TypedBuffer& buffer, const MatchedMessage& message);
  void cancel(Request& request);
  // Advances the task once and, unless that completes it, in every later poll.
  void start_task(Ref<Task> task);

  // Polls once, then looks for an unexpected message.
  std::optional<Completion> test_probe(const Envelope& envelope);
  Completion wait_probe(const Envelope& envelope);
  // Removes the oldest unexpected message that matches, which a probe has just found.
  MatchedMessage take_message(const Envelope& envelope);

  // One round of progress for a caller that waits outside the engine, such as a collective that polls shared memory.
  // It counts as a wait for CorePlacement. Returns whether anything progressed.
  bool poll();
  // Whether a send or a packet needs a further poll of this rank. False after a failure.
  bool has_pending_output() const;
  // For BackgroundProgress: a poll without tasks, which leaves a failure to the program's next call.
  bool poll_packets();
  // Returns whether a call of the program has polled for packets since the previous call of this method.
  bool take_poll_notice();
  // One round of progress on behalf of a Test call on `requests`. Null entries are skipped here and in the waits.
  void poll_requests(std::span<Request* const> requests);
  void wait(Request& request);
  void wait_all(std::span<Request* const> requests);
  // Returns once at least one request is complete; at least one must be non-null.
  void wait_any(std::span<Request* const> requests);

  // Names the MPI function in progress for deadlock reports and `libra status`. `name` must be a string literal.
  void set_current_call(const char* name) { current_call_ = name; }
  void set_wait_observer(WaitObserver& observer);
  const EngineInspector& get_inspector() const;

  // Sends the envelopes of deferred messages beyond the receivers' limits, for a program that will neither send nor
  // receive any more.
  void release_deferred_sends();

  // Starts the next save interval: later sends carry a higher save count.
  SaveBoundary pass_save_boundary();
  // The program's messages that this rank sent minus those whose envelopes arrived here.
  std::int64_t get_envelope_balance() const;
  std::vector<UnreceivedMessage> list_unreceived_messages() const;
  // Returns once every queued packet has left this rank and every matched receive has its data.
  void flush();
  // Returns once no packet of this rank, sent or still to send, depends on this process. No rank may exit before that.
  void close_links();

 private:
  class Implementation;

  void throw_failure() const;

  std::unique_ptr<Implementation> implementation_;
  const std::atomic<bool>& has_error_;
  const char* current_call_ = "";
};

}  // namespace libra
