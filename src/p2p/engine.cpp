#include "p2p/engine.h"

#include <algorithm>

#include "p2p/background_progress.h"
#include "p2p/polling_meter.h"
#include "p2p/receiver.h"
#include "p2p/sender.h"
#include "p2p/thread_lock.h"
#include "p2p/wake_condition.h"
#include "transport/agent_connection.h"
#include "transport/backoff.h"
#include "transport/core_placement.h"
#include "transport/root_claims.h"

namespace libra {
namespace {

// A wait for more requests does not visit them all each time it stalls, which would make its cost quadratic.
constexpr std::int64_t kMaxShortWaitSize = 1024;
constexpr int kStallReportIntervalPerDuration = 8;
// Unrelated traffic resets the Backoff, so a wait also reports its stall after each of these numbers of polls,
// which are powers of two.
constexpr unsigned kPollsPerStallReport = 512;
constexpr unsigned kOversubscribedPollsPerStallReport = 8;
// A test that has found packets polls this often for the empty mailbox that an answer to the agent needs.
constexpr int kMaxPollsBeforeAnswer = 64;

bool is_pending(const Request* request) { return request != nullptr && !request->is_complete(); }

// Lists a wait for as long as it exists.
class WaitRegistration {
 public:
  WaitRegistration(std::vector<const Wait*>& waits, const Wait& wait) : waits_(waits), wait_(wait) {
    waits.push_back(&wait);
  }
  ~WaitRegistration() { std::erase(waits_, &wait_); }

 private:
  std::vector<const Wait*>& waits_;
  const Wait& wait_;
};

}  // namespace

class Engine::Implementation {
 public:
  explicit Implementation(AgentConnection& connection)
      : connection(connection),
        segment(connection.get_segment()),
        status(connection.get_status()),
        is_oversubscribed(segment.is_oversubscribed()),
        port(segment, connection.get_local_index()),
        peers(segment, compute_initial_allowance(segment.get_configuration().placement.get_rank_count())),
        router(DirectRouter::create(connection, port, [this](Packet& packet) { dispatch_link_packet(packet); })),
        outbox(port, router.get(), connection.get_rank()),
        credits(peers, outbox),
        sender(segment, connection.get_rank(), outbox),
        receiver(segment, port, peers, outbox, credits, sender, status.meter) {
    ++status.activity_count;
  }

  void throw_if_failed() {
    if (status.has_error.load(std::memory_order_acquire)) [[unlikely]] {
      raise_failure();
    }
  }

  void begin_operation() {
    throw_if_failed();
    status.activity_count.store(status.activity_count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }

  // A failed allocation in `function` may have dropped a packet or left half a request, so no later call may succeed.
  template <typename Function>
  [[gnu::always_inline]] auto run_or_fail(const Function& function) {
    try {
      return function();
    } catch (const std::bad_alloc&) {
      record_lost_state();
      raise_failure();
    }
  }

  [[gnu::flatten, gnu::noinline]] bool poll_packets() {
    has_polled = true;
    return run_or_fail([this] {
      bool has_arrival = port.poll([this](Packet& packet) { dispatch_packet(packet); });
      if (router) {
        has_arrival |= router->poll();
        if (has_lost_state) raise_failure();
      }
      return (outbox.has_backlog() && outbox.run_backlog()) || has_arrival;
    });
  }

  // Returns whether anything progressed.
  bool make_progress() {
    throw_if_failed();
    const bool has_packet_progress = poll_packets();
    return (!tasks.empty() && advance_tasks()) || has_packet_progress;
  }

  bool make_test_progress(std::size_t request_count) {
    if (!polling_meter.is_enabled()) [[likely]] {
      return make_progress();
    }
    const TimePoint start_time = Clock::now();
    const bool has_progress = make_progress();
    polling_meter.record_test(start_time, request_count);
    return has_progress;
  }

  // A task that ends the wait leaves the packets of the program's next step in the mailbox. Their receives are not
  // posted yet, so each would cost another copy.
  bool make_wait_progress() {
    throw_if_failed();
    if (tasks.empty()) return poll_packets();
    if (advance_tasks()) return true;
    if (!poll_packets()) return false;
    // The packets may end the wait, and the program may then expect a freed request's task to have finished too.
    advance_tasks();
    return true;
  }

  template <typename Predicate>
  void wait_until(const Predicate& is_done, const Wait& wait) {
    begin_operation();
    wake_other_threads();
    core_placement.count_wait();
    std::optional<WaitRegistration> registration;
    TimePoint next_stall_report_time;
    const auto report_stall_if_due = [&](TimePoint now) {
      if (thread_lock != nullptr && !registration) registration.emplace(thread_waits, wait);
      if (now < next_stall_report_time) return;
      report_stall(wait, now, now);
      if (is_long(wait)) next_stall_report_time = now + kStallReportIntervalPerDuration * (Clock::now() - now);
    };
    const unsigned poll_interval = is_oversubscribed ? kOversubscribedPollsPerStallReport : kPollsPerStallReport;
    for (std::uint64_t poll_count = 1; !is_done(); ++poll_count) {
      if ((poll_count & (poll_interval - 1)) == 0) {
        report_stall_if_due(Clock::now());
        if (is_done()) break;
      }
      if (make_wait_progress()) {
        backoff.reset();
        wake_other_threads();
      } else if ((poll_count > poll_interval && connection.has_messages()) ||
                 (!backoff.try_spin() && !backoff.try_yield_untimed())) {
        const TimePoint now = Clock::now();
        polling_meter.record_yield();
        const bool is_observed = has_observer_work();
        // A send that only waits for its staging delay must not be reported as blocked.
        const std::uint64_t packet_count = port.get_sent_packet_count();
        report_stall_if_due(now);
        if (is_observed) report_stall(wait, now, TimePoint::max());
        if (is_done()) break;
        // A single rank first reads the packets that it has just sent to itself.
        if (is_observed && (connection.has_agent() || port.get_sent_packet_count() == packet_count)) {
          observer->handle_idle_wait(wait);
        }
        if (!backoff.try_spin() && !try_yield(now)) sleep(wait);
      }
      if (thread_lock != nullptr) thread_lock->admit_contenders(is_done);
    }
    backoff.reset();
    if (BackgroundProgress::is_enabled()) BackgroundProgress::request_update();
  }

  // Follows the poll of a test whose requests or probe have not completed.
  void handle_failed_test(const Wait& wait, bool has_progress) {
    bool is_idle = !has_progress;
    for (int count = 0; !is_idle && count < kMaxPollsBeforeAnswer && connection.has_messages(); ++count) {
      is_idle = !make_progress();
    }
    const auto needs_report = [](const Request* request) {
      return is_pending(request) && request->needs_stall_reports();
    };
    if (credits.has_shortage() || receiver.has_deferred_receives() ||
        std::ranges::any_of(wait.requests, needs_report)) {
      const TimePoint now = Clock::now();
      report_stall(wait, now, now);
    }
    if (is_idle && has_observer_work()) {
      connection.has_agent() ? observer->handle_idle_wait(wait) : relax_own_limit(wait);
    }
    if (!has_progress) is_oversubscribed ? yield_after_test(wait) : core_placement.count_wait();
  }

  // A yield lasts a time slice of another rank. With one per test, a finite burst of tests would look like a stall.
  void yield_after_test(const Wait& wait) {
    if (!polling_meter.is_enabled() || polling_meter.take_yield_turn(wait.requests.size())) ::sched_yield();
  }

  static bool is_long(const Wait& wait) { return std::ssize(wait.requests) > kMaxShortWaitSize; }

  // A `delay_time` of TimePoint::max() ends all delays.
  void report_stall(const Wait& wait, TimePoint now, TimePoint delay_time) {
    run_or_fail([&] {
      const bool is_required = wait.kind == WaitKind::kAll && thread_lock == nullptr;
      sender.begin_stall_report(now, is_required ? Overdraft::kInRequiredWaits : Overdraft::kInAnyCall);
      // Only sends act on it. A wait for thousands of receives would visit them all each time that it wakes.
      if (sender.has_pending_sends()) {
        for (Request* request : wait.requests) {
          if (is_pending(request)) request->handle_stall(delay_time);
        }
      }
      const bool is_forced = delay_time == TimePoint::max();
      if (receiver.has_deferred_receives()) receiver.handle_clearance_stall(now, is_forced);
      if (!credits.has_shortage()) return;
      credits.rebalance(now, is_forced);
      receiver.request_held_envelopes(now);
    });
  }

  // A probe may build an index.
  std::optional<Completion> probe(const Envelope& envelope) {
    return run_or_fail([&] { return receiver.probe(envelope); });
  }

  void add_task(Ref<Task> task) {
    if (!try_suspend_task(task)) tasks.push_back(std::move(task));
  }

  void wake_other_threads() const {
    if (thread_lock != nullptr) thread_lock->wake_sleepers();
  }

  AgentConnection& connection;
  const NodeSegment& segment;
  RankStatus& status;
  const bool is_oversubscribed;
  Backoff backoff{segment};
  CorePlacement core_placement{segment, connection.get_local_index()};
  Port port;
  PeerTable peers;
  std::unique_ptr<DirectRouter> router;  // null if all packets for other nodes go through the agent
  Outbox outbox;
  Credits credits;
  Sender sender;
  Receiver receiver;
  std::vector<Ref<Task>> tasks;
  PollingMeter polling_meter{status.activity_count};
  std::vector<const Wait*> thread_waits;
  std::map<std::uint64_t, bool>
      root_answers;  // ClaimFields::is_granted by call_hash, until the claiming thread reads it
  WaitObserver* observer = nullptr;
  ThreadLock* thread_lock = nullptr;
  bool has_polled = false;
  bool has_raised_failure = false;
  bool has_lost_state = false;

 private:
  // Built in advance, since it is thrown without free memory.
  const Error lost_state_error_{
      ErrorClass::kNoMemory,
      format_text("rank {} ran out of memory while it processed a message, and cannot communicate any more",
                  connection.get_rank())};

  void record_lost_state() {
    has_lost_state = true;
    status.has_error.store(true);
  }

  // An exception must not unwind through the links, whose own thread continues.
  void dispatch_link_packet(Packet& packet) {
    try {
      if (!has_lost_state) dispatch_packet(packet);
    } catch (const std::bad_alloc&) {
      record_lost_state();
    }
  }

  [[noreturn, gnu::noinline]] void raise_failure() {
    has_raised_failure = true;
    if (router) router->stop_links();
    throw has_lost_state ? lost_state_error_ : segment.get_rank_error(connection.get_local_index());
  }

  // No agent suspects the loop of tests of a single rank, and nothing else can return its credit.
  void relax_own_limit(const Wait& wait) {
    const bool has_failed = wait.probe != nullptr || std::ranges::any_of(wait.requests, is_pending);
    if (has_failed && sender.take_envelope_limit_notice()) sender.relax_envelope_limit(false);
  }

  bool has_observer_work() const {
    return observer != nullptr && (connection.has_messages() || !connection.has_agent());
  }

  void dispatch_packet(Packet& packet) {
    const PacketHeader& header = packet.header;
    if (header.kind == PacketKind::kLinkControl) [[unlikely]] {
      return router ? router->handle_packet(header) : void();
    }
    if (header.kind == PacketKind::kRootAnswer) [[unlikely]] {
      return record_root_answer(header.claim);
    }
    Peer& peer = peers.get_peer(header.source);
    peer.send_credit += static_cast<std::int32_t>(header.returned_credit);
    peer.received_packet_count += is_counted_packet(header.kind) ? 1 : 0;
    handle_peer_packet(peer, packet);
    if (peer.has_held_envelopes) [[unlikely]] {
      sender.release_held_envelopes(peer);
    }
  }

  [[gnu::noinline]] void record_root_answer(const ClaimFields& claim) {
    root_answers[claim.call_hash] = claim.is_granted;
  }

  void handle_peer_packet(Peer& peer, Packet& packet) {
    const PacketHeader& header = packet.header;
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
      case PacketKind::kEnvelopeRequest:
        return sender.handle_envelope_request(peer, EnvelopeRequests::read_keys(packet.payload));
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
    const auto is_inactive = [this](const Ref<Task>& task) { return task->is_complete() || try_suspend_task(task); };
    return run_or_fail([&] { return std::erase_if(tasks, is_inactive); }) > 0 || has_progress;
  }

  // Takes the task out of the polls until its blocking request completes.
  bool try_suspend_task(const Ref<Task>& task) {
    Request* const request = task->get_blocking_request();
    return request != nullptr && request->try_set_completion_handler([this, task] { tasks.push_back(task); });
  }

  void sleep_on_doorbell(Duration timeout) {
    const auto block = [&] { router ? router->sleep(timeout) : port.sleep(timeout); };
    thread_lock == nullptr ? block() : thread_lock->sleep_on_doorbell(block);
  }

  bool try_yield(TimePoint now) {
    core_placement.check_if_due(now);
    port.set_yielding(true);
    const bool has_yielded = backoff.try_yield(now);
    port.set_yielding(false);
    return has_yielded;
  }

  void sleep(const Wait& wait) {
    outbox.request_space_notifications();
    if (thread_lock != nullptr && thread_lock->has_doorbell_sleeper()) {
      return thread_lock->sleep_until_woken(backoff.take_sleep_timeout());
    }
    const bool may_defer_wakeup =
        port.has_reliable_wakeups() && thread_lock == nullptr && !outbox.has_backlog() && !is_long(wait);
    const WakeCondition condition = may_defer_wakeup ? compute_wake_condition(wait, tasks) : WakeCondition();
    port.announce_sleep(condition.message_count);
    if (make_progress()) {
      backoff.reset();
      wake_other_threads();
    } else if (!connection.has_notification()) {
      sleep_on_doorbell(condition.has_pending_send ? backoff.take_sleep_timeout() : Backoff::kMaxSleepTimeout);
    }
    port.cancel_sleep();
  }
};

Engine::Engine(AgentConnection& connection)
    : implementation_(std::make_unique<Implementation>(connection)), has_error_(connection.get_status().has_error) {}

Engine::~Engine() = default;

int Engine::get_rank() const { return implementation_->connection.get_rank(); }

const Placement& Engine::get_placement() const { return implementation_->segment.get_configuration().placement; }

AgentConnection& Engine::get_agent_connection() const { return implementation_->connection; }

bool Engine::is_multithreaded() const { return implementation_->thread_lock != nullptr; }

void Engine::enable_threads(ThreadLock& lock) {
  const NodeSegment& segment = implementation_->segment;
  lock.set_doorbell_waker(
      [&segment, endpoint = segment.get_local_index(get_rank())] { segment.wake_endpoint(endpoint); });
  implementation_->thread_lock = &lock;
}

void Engine::wake_other_threads() const { implementation_->wake_other_threads(); }

void Engine::throw_failure() const { implementation_->throw_if_failed(); }

[[gnu::flatten]] Ref<Request> Engine::start_send(const TypedBuffer& buffer, const Envelope& envelope, SendMode mode) {
  Implementation& state = *implementation_;
  state.begin_operation();
  const bool is_standard = mode == SendMode::kStandard || mode == SendMode::kOverlapped;
  if (is_standard && state.segment.get_configuration().is_strict_send) mode = SendMode::kSynchronous;
  Peer& peer = state.peers.get_peer(envelope.peer);
  if (mode == SendMode::kStandard || mode == SendMode::kOverlapped || mode == SendMode::kLibrary) {
    if (Request* request = state.sender.try_send_small(peer, buffer, envelope)) return request;
  }
  // A burst of sends makes no other call that would collect returned credit, or complete earlier sends.
  if (!Credits::can_send_eager(peer, buffer.get_byte_count(), envelope.context)) state.poll_packets();
  while (state.sender.is_near_open_send_limit() && state.poll_packets()) continue;
  Ref<Request> request = state.run_or_fail([&] { return state.sender.start_send(peer, buffer, envelope, mode); });
  if (state.sender.has_pending_sends()) BackgroundProgress::request_update();
  return request;
}

Ref<Request> Engine::start_receive(const TypedBuffer& buffer, const Envelope& envelope) {
  implementation_->begin_operation();
  return implementation_->run_or_fail([&] { return implementation_->receiver.start_receive(buffer, envelope); });
}

Ref<Request> Engine::start_matched_receive(const TypedBuffer& buffer, const MatchedMessage& message) {
  implementation_->begin_operation();
  return implementation_->run_or_fail([&] { return implementation_->receiver.start_matched_receive(buffer, message); });
}

void Engine::cancel(Request& request) {
  implementation_->run_or_fail([&] { request.cancel(); });
  // The wait for a cancelled request does not poll, so a loop of cancelled receives would never read the mailbox.
  if (request.is_complete() && request.get_completion().is_cancelled && !has_error_.load()) poll();
}

void Engine::start_task(Ref<Task> task) {
  throw_if_failed();
  task->advance();
  if (!task->is_complete()) implementation_->run_or_fail([&] { implementation_->add_task(std::move(task)); });
}

std::optional<Completion> Engine::test_probe(const Envelope& envelope) {
  const bool has_progress = implementation_->make_test_progress(0);
  std::optional<Completion> completion = implementation_->probe(envelope);
  if (!completion) implementation_->handle_failed_test({current_call_, WaitKind::kTest, {}, &envelope}, has_progress);
  return completion;
}

Completion Engine::wait_probe(const Envelope& envelope) {
  Implementation& state = *implementation_;
  state.wait_until([&] { return state.probe(envelope).has_value(); }, {current_call_, WaitKind::kAll, {}, &envelope});
  return *state.probe(envelope);
}

MatchedMessage Engine::take_message(const Envelope& envelope) {
  return implementation_->receiver.take_message(envelope);
}

bool Engine::poll() {
  if (!implementation_->is_oversubscribed) implementation_->core_placement.count_wait();
  return implementation_->make_progress();
}

bool Engine::has_pending_output() const {
  const Implementation& state = *implementation_;
  return !has_error_.load() &&
         (state.sender.has_pending_sends() || state.outbox.has_backlog() || state.receiver.has_deferred_receives());
}

bool Engine::poll_packets() {
  try {
    const bool has_progress = implementation_->poll_packets();
    implementation_->has_polled = false;
    return has_progress;
  } catch (const Error&) {
    if (!has_error_.load()) throw;
    return false;
  }
}

bool Engine::take_poll_notice() { return std::exchange(implementation_->has_polled, false); }

void Engine::poll_requests(std::span<Request* const> requests) {
  const bool has_progress = implementation_->make_test_progress(requests.size());
  if (std::none_of(requests.begin(), requests.end(), is_pending)) return;
  implementation_->handle_failed_test({current_call_, WaitKind::kTest, requests}, has_progress);
}

void Engine::wait(Request& request) {
  Request* const pointer = &request;
  implementation_->wait_until([&] { return request.is_complete(); }, {current_call_, WaitKind::kAll, {&pointer, 1}});
}

void Engine::wait_all(std::span<Request* const> requests) {
  auto first_pending = requests.begin();
  const auto is_done = [&] {
    while (first_pending != requests.end() && (*first_pending == nullptr || (*first_pending)->is_complete())) {
      ++first_pending;
    }
    return first_pending == requests.end();
  };
  implementation_->wait_until(is_done, {current_call_, WaitKind::kAll, requests});
}

void Engine::wait_any(std::span<Request* const> requests) {
  const auto is_complete = [](const Request* request) { return request != nullptr && request->is_complete(); };
  implementation_->wait_until([&] { return std::any_of(requests.begin(), requests.end(), is_complete); },
                              {current_call_, WaitKind::kAny, requests});
}

// Neither packet reaches `rank`, so they carry no credit and are not counted.
bool Engine::try_claim_root(int rank, const ClaimFields& claim) {
  Implementation& state = *implementation_;
  const Peer& peer = state.peers.get_peer(rank);
  if (peer.is_local) return try_record_root_claim(state.segment, claim);
  const PacketHeader header{.kind = PacketKind::kRootClaim, .source = get_rank(), .destination = rank, .claim = claim};
  state.begin_operation();
  state.run_or_fail([&] {
    state.outbox.submit(peer, [&state, &peer, header] {
      return state.port.try_send(peer.endpoint, header, 0, [](MutableByteView) {});
    });
  });
  state.wait_until([&] { return state.root_answers.contains(claim.call_hash); }, {current_call_, WaitKind::kAll, {}});
  return state.root_answers.extract(claim.call_hash).mapped();
}

bool Engine::has_raised_failure() const { return implementation_->has_raised_failure; }

bool Engine::has_lost_state() const { return implementation_->has_lost_state; }

void Engine::set_wait_observer(WaitObserver& observer) { implementation_->observer = &observer; }

std::vector<std::vector<PendingOperation>> Engine::list_task_operations() const {
  std::vector<std::vector<PendingOperation>> lists;
  for (const Ref<Task>& task : implementation_->tasks) {
    // No other task sends library messages, so the progress of one cannot release another rank.
    if (task->get_activity() == Activity::kCollective) task->collect_pending_operations(lists.emplace_back());
  }
  return lists;
}

std::vector<PendingCall> Engine::list_pending_calls(std::size_t max_count) const {
  const std::vector<Ref<Task>>& tasks = implementation_->tasks;
  std::vector<PendingCall> calls;
  for (auto task = tasks.rbegin(); task != tasks.rend() && calls.size() < max_count; ++task) {
    if (std::optional<PendingCall> call = (*task)->describe_call()) calls.push_back(std::move(*call));
  }
  return calls;
}

std::set<int> Engine::list_staged_destinations() const {
  std::set<int> ranks;
  implementation_->peers.visit_peers([&](const Peer& peer) {
    if (peer.staged_message_count > 0) ranks.insert(peer.rank);
  });
  return ranks;
}

SendBufferUsage Engine::get_send_buffer_usage() const { return implementation_->sender.get_send_buffer_usage(); }

std::vector<PeerTraffic> Engine::list_peer_traffic() const {
  std::vector<PeerTraffic> traffic;
  const std::set<int> active_sources = implementation_->receiver.list_active_sources();
  implementation_->peers.visit_peers([&](const Peer& peer) {
    traffic.push_back({peer.rank, peer.sent_packet_count, peer.received_packet_count,
                       implementation_->outbox.has_backlog(peer), active_sources.contains(peer.rank)});
  });
  return traffic;
}

std::span<const Wait* const> Engine::get_thread_waits() const { return implementation_->thread_waits; }

std::uint64_t Engine::count_operation_events() const {
  const Implementation& state = *implementation_;
  return state.status.activity_count.load(std::memory_order_relaxed) + state.sender.get_completed_user_send_count() +
         state.receiver.get_received_user_message_count() + state.receiver.get_delivered_fragment_count();
}

void Engine::enable_polling_meter() { implementation_->polling_meter.enable(); }

Duration Engine::get_polling_time() const {
  const ThreadLock* lock = implementation_->thread_lock;
  return implementation_->polling_meter.get_polling_time(lock != nullptr ? lock->get_yield_count() : 0);
}

std::string Engine::describe_buffering_limit(const PendingOperation& send) const {
  const Peer& peer = implementation_->peers.get_peer(send.envelope.peer);
  return implementation_->sender.describe_buffering_limit(peer, send.byte_count);
}

std::map<int, std::string> Engine::describe_held_envelopes() const {
  return implementation_->sender.describe_held_envelopes(implementation_->peers);
}

bool Engine::take_envelope_limit_notice() { return implementation_->sender.take_envelope_limit_notice(); }

void Engine::relax_envelope_limit(bool is_certain) { implementation_->sender.relax_envelope_limit(is_certain); }

void Engine::release_held_envelopes() { implementation_->sender.release_held_envelopes(); }

SaveBoundary Engine::pass_save_boundary() {
  Implementation& state = *implementation_;
  state.sender.increment_save_count();
  return {state.sender.get_user_message_count() - state.receiver.get_received_user_message_count(),
          state.receiver.increment_save_count()};
}

// A withdrawal counts once for the envelope, which the receiver may still count, and once for its pending removal.
std::int64_t Engine::get_envelope_balance() const {
  const Sender& sender = implementation_->sender;
  return sender.get_user_message_count() + 2 * sender.get_withdrawal_count() -
         implementation_->receiver.get_arrived_user_message_count();
}

std::vector<UnreceivedMessage> Engine::list_unreceived_messages() const {
  return implementation_->receiver.list_unreceived_messages();
}

void Engine::close_links() {
  if (DirectRouter* router = implementation_->router.get()) {
    implementation_->wait_until([&] { return router->try_close_links(); }, {current_call_, WaitKind::kAll, {}});
  }
}

void Engine::flush() {
  Implementation& state = *implementation_;
  state.wait_until([&] { return !state.outbox.has_backlog() && !state.receiver.has_active_receives(); },
                   {current_call_, WaitKind::kAll, {}});
}

}  // namespace libra
