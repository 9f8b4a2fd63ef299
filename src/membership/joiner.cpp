#include "membership/joiner.h"

#include <algorithm>

#include "membership/first_placement.h"
#include "membership/report.h"

namespace libra::membership {
namespace {

constexpr Duration kMinRequestInterval = std::chrono::milliseconds(400);
constexpr Duration kMaxRequestInterval = std::chrono::milliseconds(1400);
// Limits the requests at a rendezvous host to about 1,100 per second.
constexpr Duration kRequestIntervalPerSlot = std::chrono::microseconds(900);
// A spare that misses the first view can still replace a node, but has no vote until the next view.
constexpr Duration kSpareWait = std::chrono::seconds(5);
constexpr std::size_t kMaxReferralCount = 8;

}  // namespace

Joiner::Joiner(Context& context, RequesterTable& requesters, const VoteClaim& claim)
    : context_(context),
      requesters_(requesters),
      request_{claim, context.options.stored_checkpoints.value_or(StoredCheckpoints()), context.options.disk_error},
      timeout_start_(context.get_time()),
      has_contact_(std::ranges::count(context.options.rendezvous_addresses, context.options.address) > 0) {}

void Joiner::start(const std::vector<std::string>& referrals) {
  has_seen_job_ = context_.get_header().job_id != 0;
  record_superseded_command(context_.get_self(), request_.claim);
  missing_nodes_ = format_node_list(list_missing_nodes());
  create_job_if_complete();
  if (context_.options.get_slot_count() == 1) return;
  referrals_.assign(referrals.begin(), referrals.end());
  send_requests();
}

void Joiner::handle_tick() {
  missing_nodes_ = format_node_list(list_missing_nodes());
  const Duration interval =
      std::clamp(kRequestIntervalPerSlot * context_.options.get_slot_count(), kMinRequestInterval, kMaxRequestInterval);
  if (context_.get_elapsed(request_time_) >= interval) send_requests();
  if (has_job_lost_all_hosts()) forget_job();
  create_job_if_complete();
}

void Joiner::handle_request(const Member& sender, const JoinRequest& request) {
  has_contact_ = true;
  if (sender == context_.get_self()) return;
  record_superseded_command(sender, request.claim);
  if (belongs_to_past_job(sender, request.claim))
    return context_.send(sender, Rejection{.outcome = describe_past_command(sender), .has_past_command = true});
  const bool is_new = requesters_.record_request(sender, request);
  if (is_new && sender.slot == 0) {
    add_referral(sender.address);
    for (const auto& [slot, requester] : requesters_.get_requesters()) send_reply(requester.member);
  } else {
    send_reply(sender);
  }
  if (std::ssize(requesters_.get_requesters()) + 1 == context_.options.get_slot_count()) create_job_if_complete();
}

void Joiner::handle_reply(const Member& sender, const JoinReply& reply) {
  has_contact_ = true;
  if (reply.is_job_running) {
    has_seen_job_ = true;
    timeout_start_ = context_.get_time();
  } else if (sender.slot == 0 || !has_slot_zero_replied_) {
    has_slot_zero_replied_ = sender.slot == 0;
    reported_missing_nodes_ = reply.missing_nodes;
  }
  // Joiners that know more addresses than a table holds would otherwise answer each other's requests without end.
  for (const std::string& address : reply.referrals)
    add_referral(address, reply.is_job_running || referrals_.size() < kMaxReferralCount);
}

void Joiner::add_referral(const std::string& address, bool should_ask_now) {
  const auto contains_address = [&](const auto& list) { return std::ranges::find(list, address) != list.end(); };
  if (address == context_.options.address || contains_address(referrals_) ||
      contains_address(context_.options.rendezvous_addresses)) {
    return;
  }
  if (referrals_.size() >= kMaxReferralCount) referrals_.pop_front();
  referrals_.push_back(address);
  if (should_ask_now) context_.send_to_address(address, request_);
}

std::optional<JobOutcome> Joiner::check_timeout() const {
  const JobOptions& options = context_.options;
  if (belongs_to_past_job()) return describe_past_command(context_.get_self());
  if (context_.get_elapsed(timeout_start_) < options.join_timeout) return std::nullopt;
  if (has_seen_job_) return describe_lost_contact(options, options.join_timeout);
  const bool has_own_list = !requesters_.get_requesters().empty() || options.slot == 0;
  const bool prefers_report = options.slot != 0 && (has_slot_zero_replied_ || !has_own_list);
  return describe_join_timeout(options, prefers_report ? reported_missing_nodes_ : missing_nodes_);
}

void Joiner::record_superseded_command(const Member& member, const VoteClaim& claim) {
  const PastCommand& command = claim.past_command;
  if (!superseded_command_ && command.job_id != 0 && command.command_digest != member.command_digest)
    superseded_command_ = command;
}

// A late rerun or spare has that job's command, and has not seen its end. Other hosts may differ in their commands.
bool Joiner::belongs_to_past_job(const Member& member, const VoteClaim& claim) const {
  return !has_seen_job_ && superseded_command_ && member.command_digest == superseded_command_->command_digest &&
         claim.past_command.job_id != superseded_command_->job_id;
}

// The hosts may reboot one after another, so that each new process has seen the job before its last agent died. Slot 0
// records no request of a former member. The wait is a lease plus the failure timeout.
bool Joiner::has_job_lost_all_hosts() const {
  const JobOptions& options = context_.options;
  return options.slot == 0 && options.can_join_next_job && context_.get_header().job_id == 0 &&
         std::ssize(requesters_.get_requesters()) + 1 == options.get_slot_count() &&
         context_.get_elapsed(timeout_start_) >= context_.get_silence_limit() * 5 / 2;
}

void Joiner::send_requests() {
  request_time_ = context_.get_time();
  for (const std::string& address : context_.options.rendezvous_addresses) context_.send_to_address(address, request_);
  for (const std::string& address : referrals_) context_.send_to_address(address, request_);
}

void Joiner::send_reply(const Member& recipient) {
  JoinReply reply{.missing_nodes = missing_nodes_};
  if (has_seen_job_) {
    reply.referrals.assign(referrals_.begin(), referrals_.end());
  } else if (const Requester* slot_zero = requesters_.find_requester(0)) {
    reply.referrals.push_back(slot_zero->member.address);
  }
  context_.send(recipient, reply);
}

// The spares of a running job may know a later checkpoint than these hosts have. A single node that reaches no
// rendezvous host cannot tell whether there are any.
void Joiner::create_job_if_complete() {
  const JobOptions& options = context_.options;
  if (options.slot != 0 || has_seen_job_ || belongs_to_past_job() || !list_missing_nodes().empty()) return;
  if (!has_contact_ && options.get_slot_count() > 1) return;
  std::vector<Candidate> candidates{{context_.get_self(), request_.stored_checkpoints}};
  for (const auto& [slot, requester] : requesters_.get_requesters()) {
    if (requester.is_contested || belongs_to_past_job(requester.member, requester.claim)) return;
    candidates.push_back({requester.member, requester.stored_checkpoints});
  }
  const int node_count = options.placement.get_node_count();
  if (!spare_wait_start_) spare_wait_start_ = context_.get_time();
  if (std::ssize(candidates) < context_.options.get_slot_count() && should_wait_for_spares()) return;
  View view = place_candidates(std::move(candidates), node_count, options.get_slot_count());
  view.roster.job_id = context_.draw_id();
  view.roster.epoch = 1;
  view.roster.placement = options.placement;
  for (int number = 0; number < node_count; ++number) view.roster.node_numbers.push_back(number);
  view.roster.attempt_id = context_.draw_id();
  // A view spreads over a tree whose root is node 0.
  if (view.get_member(0) != context_.get_self()) context_.send(view.get_member(0), view);
  context_.send(context_.get_self(), std::move(view));
}

// The spares may hold the last checkpoint of a resumed job, or one that the job must discard.
bool Joiner::should_wait_for_spares() const {
  const JobOptions& options = context_.options;
  const Duration wait_limit = options.stored_checkpoints ? options.join_timeout / 2 : kSpareWait;
  return context_.get_elapsed(*spare_wait_start_) < wait_limit &&
         context_.get_elapsed(timeout_start_) + 2 * context_.get_tick() < options.join_timeout;
}

std::vector<int> Joiner::list_missing_nodes() const {
  std::vector<int> missing_nodes;
  for (int slot = 0; slot < context_.options.placement.get_node_count(); ++slot) {
    if (slot != context_.options.slot && requesters_.find_requester(slot) == nullptr) missing_nodes.push_back(slot);
  }
  return missing_nodes;
}

}  // namespace libra::membership
