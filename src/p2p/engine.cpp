#include "p2p/engine.h"

#include <algorithm>

#include "p2p/receiver.h"
#include "p2p/sender.h"
#include "transport/agent_connection.h"
#include "transport/backoff.h"

namespace libra {

class Engine::Implementation {
 public:
  explicit Implementation(AgentConnection& connection)
      : connection(connection),
        segment(connection.get_segment()),
        is_oversubscribed(segment.is_oversubscribed()),
        port(segment, connection.get_rank() - segment.get_first_rank()),
        peers(segment, compute_initial_allowance(segment.get_configuration().placement.get_rank_count())),
        outbox(port, connection.get_rank()),
        credits(peers, outbox),
        sender(segment, connection.get_rank(), outbox),
        receiver(segment, port, peers, outbox, credits) {}

  void throw_if_failed() const {
    if (segment.has_failure()) [[unlikely]] {
      throw segment.get_failure();
    }
  }

  bool poll_packets() {
    const bool has_arrival = port.poll([this](Packet& packet) { dispatch_packet(packet); });
    return (outbox.has_backlog() && outbox.run_backlog()) || has_arrival;
  }

  // Returns whether anything progressed.
  bool make_progress() {
    throw_if_failed();
    const bool has_packet_progress = poll_packets();
    return (!tasks.empty() && advance_tasks()) || has_packet_progress;
  }

  // Polls until `is_done()`. `requests` are those that the program waits for.
  template <typename Predicate>
  void wait_until(const Predicate& is_done, std::span<Request* const> requests) {
    throw_if_failed();
    for (Backoff backoff(is_oversubscribed); !is_done();) {
      if (make_progress()) {
        backoff.reset();
      } else if (!backoff.try_spin()) {
        const TimePoint now = Clock::now();
        report_stall(requests, now);
        if (!is_done() && !backoff.try_yield(now)) sleep(backoff);
      }
    }
  }

  static void report_stall(std::span<Request* const> requests, TimePoint now) {
    for (Request* request : requests) {
      if (request != nullptr && !request->is_complete()) request->handle_stall(now);
    }
  }

  AgentConnection& connection;
  const NodeSegment& segment;
  const bool is_oversubscribed;
  Port port;
  PeerTable peers;
  Outbox outbox;
  Credits credits;
  Sender sender;
  Receiver receiver;
  std::vector<Ref<Task>> tasks;

 private:
  void dispatch_packet(Packet& packet) {
    const PacketHeader& header = packet.header;
    Peer& peer = peers.get_peer(header.source);
    peer.send_credit += static_cast<std::int32_t>(header.returned_credit);
    peer.received_packet_count += header.kind != PacketKind::kData ? 1 : 0;
    switch (header.kind) {
      case PacketKind::kEager:
      case PacketKind::kEagerData:
      case PacketKind::kRendezvous:
      case PacketKind::kData:
      case PacketKind::kCancel:
        return receiver.handle_packet(peer, packet);
      case PacketKind::kClearance:
      case PacketKind::kServed:
      case PacketKind::kCancelled:
        return sender.handle_packet(peer, header);
      default:
        return credits.handle_packet(peer, header);
    }
  }

  // A task can complete requests that an earlier one waits for, by starting a send, but it then reports progress.
  bool advance_tasks() {
    bool has_progress = false;
    // NOLINTNEXTLINE(modernize-loop-convert): a task may append tasks.
    for (std::size_t index = 0; index < tasks.size(); ++index) {
      Task& task = *tasks[index];
      if (!task.is_complete()) has_progress |= task.advance();
    }
    return std::erase_if(tasks, [](const Ref<Task>& task) { return task->is_complete(); }) > 0 || has_progress;
  }

  void sleep(Backoff& backoff) {
    outbox.request_space_notifications();
    port.announce_sleep();
    if (make_progress()) {
      backoff.reset();
    } else {
      port.sleep(backoff.take_sleep_timeout());
    }
    port.cancel_sleep();
  }
};

Engine::Engine(AgentConnection& connection) : implementation_(std::make_unique<Implementation>(connection)) {}

Engine::~Engine() = default;

int Engine::get_rank() const { return implementation_->connection.get_rank(); }

const Placement& Engine::get_placement() const { return implementation_->segment.get_configuration().placement; }

AgentConnection& Engine::get_agent_connection() const { return implementation_->connection; }

void Engine::throw_if_failed() const { implementation_->throw_if_failed(); }

Ref<Request> Engine::start_send(const TypedBuffer& buffer, const Envelope& envelope, SendMode mode) {
  Implementation& state = *implementation_;
  state.throw_if_failed();
  if (mode == SendMode::kStandard && state.segment.get_configuration().is_strict_send) mode = SendMode::kSynchronous;
  Peer& peer = state.peers.get_peer(envelope.peer);
  // A burst of sends makes no other call that would collect returned credit.
  if (!Credits::can_send_eager(peer, buffer.get_byte_count(), envelope.context)) state.poll_packets();
  return state.sender.start_send(peer, buffer, envelope, mode);
}

Ref<Request> Engine::start_receive(const TypedBuffer& buffer, const Envelope& envelope) {
  throw_if_failed();
  return implementation_->receiver.start_receive(buffer, envelope);
}

Ref<Request> Engine::start_matched_receive(const TypedBuffer& buffer, const MatchedMessage& message) {
  throw_if_failed();
  return implementation_->receiver.start_matched_receive(buffer, message);
}

void Engine::start_task(Ref<Task> task) {
  throw_if_failed();
  task->advance();
  if (!task->is_complete()) implementation_->tasks.push_back(std::move(task));
}

std::optional<Completion> Engine::test_probe(const Envelope& envelope) {
  const bool has_progress = implementation_->make_progress();
  std::optional<Completion> completion = implementation_->receiver.probe(envelope);
  if (!completion && !has_progress && implementation_->is_oversubscribed) ::sched_yield();
  return completion;
}

Completion Engine::wait_probe(const Envelope& envelope) {
  Receiver& receiver = implementation_->receiver;
  implementation_->wait_until([&] { return receiver.probe(envelope).has_value(); }, {});
  return *receiver.probe(envelope);
}

MatchedMessage Engine::take_message(const Envelope& envelope) {
  return implementation_->receiver.take_message(envelope);
}

void Engine::poll(std::span<Request* const> requests) {
  if (implementation_->make_progress()) return;
  const auto is_pending = [](const Request* request) { return request != nullptr && !request->is_complete(); };
  if (std::none_of(requests.begin(), requests.end(), is_pending)) return;
  Implementation::report_stall(requests, Clock::now());
  if (implementation_->is_oversubscribed) ::sched_yield();
}

void Engine::wait(Request& request) {
  Request* const pointer = &request;
  implementation_->wait_until([&] { return request.is_complete(); }, {&pointer, 1});
}

void Engine::wait_all(std::span<Request* const> requests) {
  auto first_pending = requests.begin();
  const auto is_done = [&] {
    while (first_pending != requests.end() && (*first_pending == nullptr || (*first_pending)->is_complete())) {
      ++first_pending;
    }
    return first_pending == requests.end();
  };
  implementation_->wait_until(is_done, requests);
}

void Engine::wait_any(std::span<Request* const> requests) {
  const auto is_complete = [](const Request* request) { return request != nullptr && request->is_complete(); };
  implementation_->wait_until([&] { return std::any_of(requests.begin(), requests.end(), is_complete); }, requests);
}

SaveBoundary Engine::pass_save_boundary() {
  Implementation& state = *implementation_;
  state.sender.increment_save_count();
  return {state.sender.get_user_message_count() - state.receiver.get_received_user_message_count(),
          state.receiver.increment_save_count()};
}

std::int64_t Engine::get_envelope_balance() const {
  return implementation_->sender.get_user_message_count() - implementation_->receiver.get_arrived_user_message_count();
}

std::vector<UnreceivedMessage> Engine::list_unreceived_messages() const {
  return implementation_->receiver.list_unreceived_messages();
}

void Engine::flush() {
  Implementation& state = *implementation_;
  state.wait_until([&] { return !state.outbox.has_backlog() && !state.receiver.has_active_receives(); }, {});
}

}  // namespace libra
