#include "membership/joiner.h"

#include <algorithm>

#include "membership/initial_member_selection.h"
#include "membership/late_processes.h"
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

Joiner::Joiner(AgentRuntime& runtime, RequesterTable& requesters, const VoteClaim& claim)
    : runtime_(runtime),
      requesters_(requesters),
      request_{claim, runtime.options.stored_checkpoints.value_or(StoredCheckpoints()), runtime.options.disk_error,
               runtime.options.needs_stored_checkpoint},
      timeout_start_(runtime.get_time()),
      has_contact_(std::ranges::count(runtime.options.rendezvous_addresses, runtime.options.address) > 0) {}

void Joiner::start(const std::vector<std::string>& referrals) {
  has_seen_job_ = runtime_.get_header().job_id != 0;
  missing_nodes_ = format_node_list(list_missing_nodes());
  create_job_if_complete();
  if (runtime_.options.get_slot_count() == 1) return;
  referrals_.assign(referrals.begin(), referrals.end());
  send_requests();
}

void Joiner::handle_tick() {
  missing_nodes_ = format_node_list(list_missing_nodes());
  const Duration interval =
      std::clamp(kRequestIntervalPerSlot * runtime_.options.get_slot_count(), kMinRequestInterval, kMaxRequestInterval);
  if (runtime_.get_elapsed(request_time_) >= interval) send_requests();
  is_awaiting_leases_ = has_seen_job_ && has_job_lost_all_hosts();
  // The wait is a lease plus the failure timeout.
  if (is_awaiting_leases_ && runtime_.get_elapsed(timeout_start_) >= runtime_.get_silence_limit() * 5 / 2) {
    forget_job();
    spare_wait_start_ = std::exchange(timeout_start_, runtime_.get_time());
  }
  create_job_if_complete();
}

void Joiner::handle_request(const Member& sender, const JoinRequest& request) {
  has_contact_ = true;
  if (sender == runtime_.get_self()) return;
  if (const Requester* holder = requesters_.find_requester(sender.slot); holder != nullptr && holder->member != sender)
    resolve_slot_conflict(sender, request);
  const bool is_new = requesters_.record_request(sender, request);
  if (is_new && sender.slot == 0) {
    add_referral(sender.address);
    for (const auto& [slot, requester] : requesters_.get_requesters()) send_reply(requester.member);
  } else {
    send_reply(sender);
  }
  if (std::ssize(requesters_.get_requesters()) + 1 == runtime_.options.get_slot_count()) create_job_if_complete();
}

void Joiner::handle_reply(const Header& header, const JoinReply& reply) {
  const Member& sender = header.sender;
  has_contact_ = true;
  if (reply.is_awaiting_leases) timeout_start_ = runtime_.get_time();
  if (reply.is_job_running) {
    has_seen_job_ = true;
    seen_job_id_ = header.job_id;
    timeout_start_ = runtime_.get_time();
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
  if (address == runtime_.options.address || contains_address(referrals_) ||
      contains_address(runtime_.options.rendezvous_addresses)) {
    return;
  }
  if (referrals_.size() >= kMaxReferralCount) referrals_.pop_front();
  referrals_.push_back(address);
  if (should_ask_now) runtime_.send_to_address(address, request_);
}

std::optional<JobOutcome> Joiner::check_timeout() const {
  const JobOptions& options = runtime_.options;
  if (belongs_to_past_job()) return describe_past_command(runtime_.get_self());
  if (is_awaiting_leases_ || runtime_.get_elapsed(timeout_start_) < options.join_timeout) return std::nullopt;
  if (has_seen_job_) return describe_lost_contact(options, options.join_timeout);
  const bool has_own_list = !requesters_.get_requesters().empty() || options.slot == 0;
  const bool prefers_report = options.slot != 0 && (has_slot_zero_replied_ || !has_own_list);
  return describe_join_timeout(options, prefers_report ? reported_missing_nodes_ : missing_nodes_);
}

void Joiner::resolve_slot_conflict(const Member& sender, const JoinRequest& request) {
  const Requester challenger{sender, request.claim, request.stored_checkpoints, request.needs_stored_checkpoint};
  std::vector<const Requester*> applicants = list_applicants();
  applicants.push_back(&challenger);
  if (!has_seen_job_) reject_late_processes(applicants);
}

std::vector<const Requester*> Joiner::list_applicants() const {
  std::vector<const Requester*> applicants{&self_};
  for (const auto& [slot, requester] : requesters_.get_requesters()) applicants.push_back(&requester);
  return applicants;
}

// Returns whether this process or a requester is late, according to the records of `applicants`.
bool Joiner::reject_late_processes(const std::vector<const Requester*>& applicants) {
  const std::set<std::uint64_t> digests = list_late_commands(applicants, runtime_.options.placement.get_node_count());
  belongs_to_past_job_ |= digests.contains(runtime_.options.command_digest);
  std::vector<Member> late_members;
  for (const auto& [slot, requester] : requesters_.get_requesters()) {
    if (digests.contains(requester.member.command_digest)) late_members.push_back(requester.member);
  }
  for (const Member& member : late_members) {
    runtime_.send(member, Rejection{.outcome = describe_past_command(member), .has_past_command = true});
    requesters_.remove_requester(member.slot);
  }
  return belongs_to_past_job_ || !late_members.empty();
}

// The hosts may reboot one after another, so that each new process has seen the job before its last agent died. Slot 0
// records no request of a former member.
bool Joiner::has_job_lost_all_hosts() const {
  const JobOptions& options = runtime_.options;
  return options.slot == 0 && options.can_join_next_job && runtime_.get_header().job_id == 0 &&
         list_missing_nodes().empty() && !can_absent_spares_form_quorum();
}

// Restarts may have left the job to its spares. If a majority of one epoch has no record of a later one, then any later
// epoch has a plan that one of those records has accepted.
bool Joiner::can_absent_spares_form_quorum() const {
  const std::vector<const Requester*> applicants = list_applicants();
  const auto absent_count = runtime_.options.get_slot_count() - std::ssize(applicants);
  if (absent_count == 0) return false;
  int voter_count = 0;
  int member_count = 0;
  for (const Requester* applicant : applicants) {
    const VoteClaim& claim = applicant->claim;
    if (claim.voter.job_id != seen_job_id_ || claim.voter.epoch < runtime_.get_highest_epoch(seen_job_id_)) continue;
    if (2 * absent_count >= claim.member_count) return true;
    ++voter_count;
    member_count = std::max(member_count, claim.member_count);
  }
  return 2 * voter_count <= member_count;
}

void Joiner::send_requests() {
  request_time_ = runtime_.get_time();
  for (const std::string& address : runtime_.options.rendezvous_addresses) runtime_.send_to_address(address, request_);
  for (const std::string& address : referrals_) runtime_.send_to_address(address, request_);
}

void Joiner::send_reply(const Member& recipient) {
  JoinReply reply{.missing_nodes = missing_nodes_, .is_awaiting_leases = is_awaiting_leases_};
  if (has_seen_job_) {
    reply.referrals.assign(referrals_.begin(), referrals_.end());
  } else if (const Requester* slot_zero = requesters_.find_requester(0)) {
    reply.referrals.push_back(slot_zero->member.address);
  }
  runtime_.send(recipient, reply);
}

// The spares of a running job may know a later checkpoint than these hosts have. A single node that reaches no
// rendezvous host cannot tell whether there are any.
void Joiner::create_job_if_complete() {
  const JobOptions& options = runtime_.options;
  if (options.slot != 0 || has_seen_job_ || belongs_to_past_job() || !list_missing_nodes().empty()) return;
  if (!has_contact_ && options.get_slot_count() > 1) return;
  if (reject_late_processes(list_applicants())) return;
  std::vector<Candidate> candidates{{runtime_.get_self(), request_.stored_checkpoints}};
  for (const auto& [slot, requester] : requesters_.get_requesters()) {
    if (requester.is_contested) return;
    candidates.push_back({requester.member, requester.stored_checkpoints});
  }
  const int node_count = options.placement.get_node_count();
  if (!spare_wait_start_) spare_wait_start_ = runtime_.get_time();
  if (std::ssize(candidates) < runtime_.options.get_slot_count() && should_wait_for_spares()) return;
  View view = select_initial_members(std::move(candidates), node_count, options.get_slot_count());
  view.roster.job_id = runtime_.draw_id();
  view.roster.epoch = 1;
  view.roster.placement = options.placement;
  for (int number = 0; number < node_count; ++number) view.roster.node_numbers.push_back(number);
  view.roster.plan_id = runtime_.draw_id();
  // A view spreads over a tree whose root is node 0.
  if (view.get_member(0) != runtime_.get_self()) runtime_.send(view.get_member(0), view);
  runtime_.send(runtime_.get_self(), std::move(view));
}

// The spares may hold the last checkpoint of a resumed job, or one that the job must discard.
bool Joiner::should_wait_for_spares() const {
  const JobOptions& options = runtime_.options;
  const Duration wait_limit = options.stored_checkpoints ? options.join_timeout / 2 : kSpareWait;
  return runtime_.get_elapsed(*spare_wait_start_) < wait_limit &&
         runtime_.get_elapsed(timeout_start_) + 2 * runtime_.get_tick() < options.join_timeout;
}

std::vector<int> Joiner::list_missing_nodes() const {
  std::vector<int> missing_nodes;
  for (int slot = 0; slot < runtime_.options.placement.get_node_count(); ++slot) {
    if (slot != runtime_.options.slot && requesters_.find_requester(slot) == nullptr) missing_nodes.push_back(slot);
  }
  return missing_nodes;
}

}  // namespace libra::membership
