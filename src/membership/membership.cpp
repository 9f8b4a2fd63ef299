#include "membership/membership.h"

#include <functional>

#include "membership/lifecycle.h"

namespace libra {

// Serializes the events, and drives the periodic tick.
class Membership::Implementation {
 public:
  using Event = std::function<void(membership::Lifecycle&)>;

  Implementation(JobOptions options, MembershipHost& host) : runtime_(std::move(options), host), lifecycle_(runtime_) {}

  void post_event(Event event) {
    if (has_ended_) return;
    events_.push_back(std::move(event));
    if (is_dispatching_) return;
    is_dispatching_ = true;
    runtime_.advance_time();
    while (!has_ended_ && !events_.empty()) dispatch_next_event();
    is_dispatching_ = false;
  }

  // The first tick has a random phase, which spreads the heartbeats and takeovers of the agents.
  void schedule_tick(bool is_first) {
    const double fraction = is_first ? runtime_.draw_fraction() : 1;
    const auto delay = std::chrono::duration_cast<Duration>(runtime_.get_tick() * fraction);
    runtime_.host.set_timer(runtime_.host.get_time() + delay);
  }

  bool has_ended() const { return has_ended_; }
  membership::AgentRuntime& get_runtime() { return runtime_; }
  membership::Lifecycle& get_lifecycle() { return lifecycle_; }
  bool is_attempt_superseded() const { return lifecycle_.is_attempt_superseded(); }

 private:
  void dispatch_next_event() {
    const Event event = std::move(events_.front());
    events_.pop_front();
    event(lifecycle_);
    while (auto message = runtime_.take_local_message()) lifecycle_.handle_message(std::move(*message));
    has_ended_ = lifecycle_.end_job_if_complete();
  }

  membership::AgentRuntime runtime_;
  membership::Lifecycle lifecycle_;
  std::deque<Event> events_;
  bool is_dispatching_ = false;
  bool has_ended_ = false;
};

Membership::Membership(JobOptions options, MembershipHost& host)
    : implementation_(std::make_unique<Implementation>(std::move(options), host)) {}

Membership::~Membership() = default;

void Membership::start(ByteView record) {
  implementation_->post_event([this, bytes = Bytes(record.begin(), record.end())](auto& lifecycle) {
    implementation_->schedule_tick(true);
    lifecycle.start(bytes);
  });
}

void Membership::handle_timer() {
  implementation_->post_event([this](auto& lifecycle) {
    implementation_->schedule_tick(false);
    lifecycle.handle_tick();
  });
}

void Membership::handle_message(ByteView message) {
  membership::Message decoded;
  try {
    decoded = decode<membership::Message>(message);
  } catch (const Error&) {
    return;
  }
  if (decoded.header.sender.incarnation == 0 || decoded.header.sender.address.empty()) return;
  implementation_->post_event(
      [decoded = std::move(decoded)](auto& lifecycle) mutable { lifecycle.handle_message(std::move(decoded)); });
}

void Membership::handle_connection_refused(const std::string& address, RefusalKind kind) {
  implementation_->post_event([=](auto& lifecycle) { lifecycle.handle_connection_refused(address, kind); });
}

void Membership::handle_record_persisted() {
  implementation_->post_event([](auto& lifecycle) { lifecycle.handle_record_persisted(); });
}

void Membership::report_cause(StopCause cause) {
  implementation_->post_event([cause = std::move(cause)](auto& lifecycle) { lifecycle.report_cause(cause); });
}

void Membership::report_failed_ranks(std::vector<int> ranks) {
  implementation_->post_event([ranks = std::move(ranks)](auto& lifecycle) { lifecycle.report_failed_ranks(ranks); });
}

void Membership::report_blocked_link(std::uint64_t epoch, int node_index, Duration blocked_time) {
  implementation_->post_event([=](auto& lifecycle) { lifecycle.report_blocked_link(epoch, node_index, blocked_time); });
}

void Membership::report_checkpoint(const CheckpointSummary& checkpoint) {
  implementation_->post_event([checkpoint](auto& lifecycle) { lifecycle.report_checkpoint(checkpoint); });
}

void Membership::report_input(const InputSummary& input) {
  implementation_->post_event([input](auto& lifecycle) { lifecycle.report_input(input); });
}

void Membership::report_deadlock() {
  implementation_->post_event([](auto& lifecycle) { lifecycle.report_deadlock(); });
}

void Membership::handle_attempt_ended(AttemptResult result) {
  implementation_->post_event(
      [result = std::move(result)](auto& lifecycle) { lifecycle.handle_attempt_ended(result); });
}

void Membership::broadcast_notice(Bytes notice) {
  implementation_->post_event([notice = std::move(notice)](auto& lifecycle) { lifecycle.broadcast_notice(notice); });
}

void Membership::send_notice(const Member& recipient, Bytes notice) {
  implementation_->post_event([this, recipient, notice = std::move(notice)](auto&) {
    implementation_->get_runtime().send(recipient, membership::DirectNotice{notice});
  });
}

std::vector<Member> Membership::list_standbys() const { return implementation_->get_lifecycle().list_standbys(); }

Move Membership::plan_move(const MoveRequest& request, const MoveConditions& conditions) {
  Move move = implementation_->get_lifecycle().plan_move(request, conditions);
  implementation_->post_event([move](auto& lifecycle) { lifecycle.report_move_destinations(move); });
  return move;
}

bool Membership::has_returning_host() const { return implementation_->get_lifecycle().has_returning_host(); }

const Member& Membership::get_own_member() const { return implementation_->get_runtime().get_self(); }

void Membership::report_last_copy(std::string error_text) {
  implementation_->post_event(
      [error_text = std::move(error_text)](auto& lifecycle) { lifecycle.report_last_copy(error_text); });
}

bool Membership::has_ended() const { return implementation_->has_ended(); }

bool Membership::is_attempt_superseded() const { return implementation_->is_attempt_superseded(); }

}  // namespace libra
