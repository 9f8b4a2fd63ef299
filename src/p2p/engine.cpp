#include "p2p/engine.h"

#include <algorithm>

#include "p2p/wait_loop.h"

namespace libra {

class Engine::Implementation {
 public:
  explicit Implementation(AgentConnection& connection) : hub(connection) {}

  // A probe may build an index.
  std::optional<Completion> probe(const Envelope& envelope) {
    return hub.run_or_fail([&] { return hub.receiver.probe(envelope); });
  }

  PacketHub hub;
  TaskList tasks{hub};
  WaitLoop loop{hub, tasks};
  const EngineInspector inspector{hub, tasks, loop};
};

Engine::Engine(AgentConnection& connection)
    : implementation_(std::make_unique<Implementation>(connection)), has_error_(connection.get_status().has_error) {}

Engine::~Engine() = default;

int Engine::get_rank() const { return implementation_->hub.connection.get_rank(); }

const Placement& Engine::get_placement() const { return implementation_->hub.segment.get_configuration().placement; }

AgentConnection& Engine::get_agent_connection() const { return implementation_->hub.connection; }

PacketHub& Engine::get_packet_hub() const { return implementation_->hub; }

const EngineInspector& Engine::get_inspector() const { return implementation_->inspector; }

bool Engine::is_multithreaded() const { return implementation_->loop.get_thread_lock() != nullptr; }

void Engine::enable_threads(ThreadLock& lock) {
  const NodeSegment& segment = implementation_->hub.segment;
  lock.set_doorbell_waker(
      [&segment, endpoint = segment.get_local_index(get_rank())] { segment.wake_endpoint(endpoint); });
  implementation_->loop.set_thread_lock(lock);
}

void Engine::wake_other_threads() const { implementation_->loop.wake_other_threads(); }

void Engine::throw_failure() const { implementation_->hub.throw_if_failed(); }

[[gnu::flatten]] Ref<Request> Engine::start_send(const TypedBuffer& buffer, const Envelope& envelope, SendMode mode) {
  PacketHub& hub = implementation_->hub;
  hub.begin_operation();
  const bool is_standard = mode == SendMode::kStandard || mode == SendMode::kOverlapped;
  if (is_standard && hub.segment.get_configuration().is_strict_send) mode = SendMode::kSynchronous;
  Peer& peer = hub.peers.get_peer(envelope.peer);
  if (mode == SendMode::kStandard || mode == SendMode::kOverlapped || mode == SendMode::kLibrary) {
    if (Request* request = hub.sender.try_send_small(peer, buffer, envelope)) return request;
  }
  // A burst of sends makes no other call that would collect returned credit, or complete earlier sends.
  if (!Credits::can_send_eager(peer, buffer.get_byte_count(), envelope.context)) hub.poll();
  while (hub.sender.is_near_open_send_limit() && hub.poll()) continue;
  Ref<Request> request = hub.run_or_fail([&] { return hub.sender.start_send(peer, buffer, envelope, mode); });
  if (hub.sender.has_pending_sends()) BackgroundProgress::request_update();
  return request;
}

Ref<Request> Engine::start_receive(const TypedBuffer& buffer, const Envelope& envelope) {
  implementation_->hub.begin_operation();
  return implementation_->hub.run_or_fail(
      [&] { return implementation_->hub.receiver.start_receive(buffer, envelope); });
}

Ref<Request> Engine::start_matched_receive(const TypedBuffer& buffer, const MatchedMessage& message) {
  implementation_->hub.begin_operation();
  return implementation_->hub.run_or_fail(
      [&] { return implementation_->hub.receiver.start_matched_receive(buffer, message); });
}

void Engine::cancel(Request& request) {
  implementation_->hub.run_or_fail([&] { request.cancel(); });
  // The wait for a cancelled request does not poll, so a loop of cancelled receives would never read the mailbox.
  if (request.is_complete() && request.get_completion().is_cancelled && !has_error_.load()) poll();
}

void Engine::start_task(Ref<Task> task) {
  throw_if_failed();
  task->advance();
  if (!task->is_complete()) implementation_->hub.run_or_fail([&] { implementation_->tasks.add(std::move(task)); });
}

std::optional<Completion> Engine::test_probe(const Envelope& envelope) {
  const bool has_progress = implementation_->loop.make_test_progress(0);
  std::optional<Completion> completion = implementation_->probe(envelope);
  if (!completion)
    implementation_->loop.handle_failed_test({current_call_, WaitKind::kTest, {}, &envelope}, has_progress);
  return completion;
}

Completion Engine::wait_probe(const Envelope& envelope) {
  Implementation& state = *implementation_;
  state.loop.wait_until([&] { return state.probe(envelope).has_value(); },
                        {current_call_, WaitKind::kAll, {}, &envelope});
  return *state.probe(envelope);
}

MatchedMessage Engine::take_message(const Envelope& envelope) {
  return implementation_->hub.receiver.take_message(envelope);
}

bool Engine::poll() { return implementation_->loop.make_external_wait_progress(); }

bool Engine::has_pending_output() const { return !has_error_.load() && implementation_->hub.has_pending_output(); }

bool Engine::poll_packets() {
  try {
    const bool has_progress = implementation_->hub.poll();
    implementation_->hub.take_poll_notice();
    return has_progress;
  } catch (const Error&) {
    if (!has_error_.load()) throw;
    return false;
  }
}

bool Engine::take_poll_notice() { return implementation_->hub.take_poll_notice(); }

void Engine::poll_requests(std::span<Request* const> requests) {
  const bool has_progress = implementation_->loop.make_test_progress(requests.size());
  if (std::none_of(requests.begin(), requests.end(), is_pending)) return;
  implementation_->loop.handle_failed_test({current_call_, WaitKind::kTest, requests}, has_progress);
}

void Engine::wait(Request& request) {
  Request* const pointer = &request;
  implementation_->loop.wait_until([&] { return request.is_complete(); },
                                   {current_call_, WaitKind::kAll, {&pointer, 1}});
}

void Engine::wait_all(std::span<Request* const> requests) {
  auto first_pending = requests.begin();
  const auto is_done = [&] {
    while (first_pending != requests.end() && (*first_pending == nullptr || (*first_pending)->is_complete())) {
      ++first_pending;
    }
    return first_pending == requests.end();
  };
  implementation_->loop.wait_until(is_done, {current_call_, WaitKind::kAll, requests});
}

void Engine::wait_any(std::span<Request* const> requests) {
  const auto is_complete = [](const Request* request) { return request != nullptr && request->is_complete(); };
  if (requests.size() >= WaitLoop::kMinLongScanSize && implementation_->loop.make_scan_progress(requests.size())) {
    wake_other_threads();
  }
  implementation_->loop.wait_until([&] { return std::any_of(requests.begin(), requests.end(), is_complete); },
                                   {current_call_, WaitKind::kAny, requests});
}

bool Engine::has_raised_failure() const { return implementation_->hub.has_raised_failure(); }

bool Engine::has_lost_state() const { return implementation_->hub.has_lost_state(); }

void Engine::set_wait_observer(WaitObserver& observer) { implementation_->loop.set_observer(observer); }

void Engine::release_deferred_sends() {
  PacketHub& hub = implementation_->hub;
  // Once the outbox is empty, no send can be deferred behind those that leave now.
  implementation_->loop.wait_until([&] { return !hub.outbox.has_backlog(); }, {current_call_, WaitKind::kAll, {}});
  hub.run_or_fail([&] { hub.sender.get_deferred_sends().release_all(); });
}

SaveBoundary Engine::pass_save_boundary() {
  PacketHub& hub = implementation_->hub;
  hub.sender.increment_save_count();
  return {
      hub.sender.get_user_message_count() - hub.receiver.get_received_user_message_count() + hub.get_service_balance(),
      hub.receiver.increment_save_count()};
}

// A withdrawal counts once for the envelope, which the receiver may still count, and once for its pending removal.
std::int64_t Engine::get_envelope_balance() const {
  const Sender& sender = implementation_->hub.sender;
  return sender.get_user_message_count() + 2 * sender.get_withdrawal_count() -
         implementation_->hub.receiver.get_arrived_user_message_count();
}

std::vector<UnreceivedMessage> Engine::list_unreceived_messages() const {
  return implementation_->hub.receiver.list_unreceived_messages();
}

void Engine::close_links() {
  if (RemoteTransport* transport = implementation_->hub.transport.get()) {
    implementation_->loop.wait_until([&] { return transport->try_close(); }, {current_call_, WaitKind::kAll, {}});
  }
}

void Engine::flush() {
  Implementation& state = *implementation_;
  state.loop.wait_until([&] { return !state.hub.outbox.has_backlog() && !state.hub.receiver.has_active_receives(); },
                        {current_call_, WaitKind::kAll, {}});
}

}  // namespace libra
