#include "agent/images/freeze_protocol.h"

namespace libra {
namespace {

// A node waits this fraction of the timeout longer than its children, so that their objections name the cause.
constexpr int kLevelDelayDivisor = 8;

int count_levels_below(std::int64_t node_index, int node_count) {
  int level_count = 0;
  while ((node_index = node_index * FreezeProtocol::kRadix + 1) < node_count) ++level_count;
  return level_count;
}

Duration compute_vote_timeout(int node_index, int node_count, Duration timeout) {
  return timeout + count_levels_below(node_index, node_count) * timeout / kLevelDelayDivisor;
}

}  // namespace

FreezeProtocol::FreezeProtocol(FreezeHost& host, int node_index, int node_count, std::optional<Duration> timeout)
    : host_(host),
      node_index_(node_index),
      parent_((node_index + kRadix - 1) / kRadix - 1),
      has_timeout_(timeout.has_value()),
      vote_timeout_(timeout ? compute_vote_timeout(node_index, node_count, *timeout) : Duration()),
      decision_timeout_(timeout ? compute_vote_timeout(0, node_count, *timeout) + *timeout / kLevelDelayDivisor
                                : Duration()) {
  for (int child = node_index * kRadix + 1; child <= (node_index + 1) * kRadix && child < node_count; ++child)
    children_.insert(child);
  missing_voters_ = children_;
  missing_voters_.insert(node_index);
}

void FreezeProtocol::start_round(ImageRequest purpose, Bytes argument) {
  LIBRA_ASSERT(is_root());
  handle_start({round_ + 1, purpose, std::move(argument)});
}

void FreezeProtocol::cast_vote(const std::optional<FreezeObjection>& objection) { add_vote(node_index_, objection); }

void FreezeProtocol::send_request(ImageRequest request) {
  if (is_root()) return host_.handle_request(request);
  if (sent_request_ >= request) return;
  sent_request_ = request;
  host_.send_message(parent_, encode(Message(request)));
}

void FreezeProtocol::handle_message(int source, ByteView message) {
  const auto value = decode<Message>(message);
  if (const auto* start = std::get_if<Start>(&value)) return handle_start(*start);
  if (const auto* decision = std::get_if<Decision>(&value)) return handle_decision(*decision);
  if (const auto* request = std::get_if<ImageRequest>(&value)) return send_request(*request);
  if (const Vote& vote = std::get<Vote>(value); vote.round == round_) add_vote(source, vote.objection);
}

void FreezeProtocol::handle_timer() {
  if (deadline_ == TimePoint::max()) return;
  if (host_.get_time() < deadline_) return host_.set_timer(deadline_);
  if (phase_ == Phase::kVoted) return abandon_round();
  const std::string subject = missing_voters_.contains(node_index_) ? host_.describe_unfrozen_part()
                                                                    : host_.describe_node(*missing_voters_.begin());
  cast_vote(
      FreezeObjection{FreezeObjection::Kind::kTemporary,
                      format_text("{} has not stopped within {:.1f} s", subject, convert_to_seconds(vote_timeout_))});
}

void FreezeProtocol::handle_start(const Start& start) {
  round_ = start.round;
  argument_ = start.argument;
  sent_request_.reset();
  phase_ = Phase::kCollecting;
  missing_voters_ = children_;
  missing_voters_.insert(node_index_);
  send_to_children(start);
  set_deadline(vote_timeout_);
  host_.freeze_node(start.purpose);
}

void FreezeProtocol::add_vote(int node_index, const std::optional<FreezeObjection>& objection) {
  if (phase_ != Phase::kCollecting) return;
  missing_voters_.erase(node_index);
  if (!objection && !missing_voters_.empty()) return;
  if (is_root()) return handle_decision({objection});
  phase_ = Phase::kVoted;
  host_.send_message(parent_, encode(Message(Vote{round_, objection})));
  if (round_ > 0) objection ? abandon_round() : set_deadline(decision_timeout_);
}

void FreezeProtocol::handle_decision(const Decision& decision) {
  const bool is_intact = std::exchange(phase_, Phase::kDecided) != Phase::kAbandoned;
  deadline_ = TimePoint::max();
  send_to_children(decision);
  host_.handle_decision(decision.objection, is_intact);
}

void FreezeProtocol::abandon_round() {
  phase_ = Phase::kAbandoned;
  deadline_ = TimePoint::max();
  host_.abandon_freeze();
}

void FreezeProtocol::send_to_children(const Message& message) {
  for (const int child : children_) host_.send_message(child, encode(message));
}

void FreezeProtocol::set_deadline(Duration delay) {
  if (!has_timeout_) return;
  deadline_ = host_.get_time() + delay;
  host_.set_timer(deadline_);
}

}  // namespace libra
