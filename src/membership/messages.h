// The wire format of the membership protocol.
#pragma once

#include <compare>
#include <set>
#include <variant>

#include "base/rank_set.h"
#include "membership/lease_messages.h"
#include "membership/loss_prediction.h"
#include "membership/view.h"

namespace libra::membership {

enum class VerdictKind : std::uint8_t {
  kExited,     // the agents of `node_indices` have provably exited
  kMinority,   // `node_indices` are silent or on the smaller side of a partition
  kEvenSplit,  // `node_indices` are one of two equal sides
  kLinkCut,    // `node_indices` are the ends of `cut_links`; other agents reach them
};

// A finding of the failure detector. Each agent derives its own error text, which depends on its side.
struct Verdict {
  VerdictKind kind = VerdictKind::kExited;
  std::set<int> node_indices;
  std::set<std::pair<int, int>> cut_links;
  double silence_s = 0;

  LIBRA_FIELDS(kind, node_indices, cut_links, silence_s)
};

using Cause = std::variant<StopCause, Verdict>;

// What is known about the end of an attempt. Merging is monotonic.
struct StopState {
  std::optional<Cause> cause;
  bool has_deadlock = false;
  std::set<int> exited_members;
  CheckpointSummary checkpoint;  // the one with the highest version
  InputSummary input;            // the greatest
  // Every rank has returned 0. A member takes this only if it has accepted no plan, and then casts no vote.
  bool has_succeeded = false;
  // Those that have failed by themselves, before or after the cause. All ranks may crash at once, so this spreads with
  // the polls and their answers, and is not flooded.
  RankSet failed_ranks;
  // The slots that a move has begun to send the files of a node to, each with that node's number.
  std::set<std::pair<int, int>> move_destinations;

  LIBRA_FIELDS(cause, has_deadlock, exited_members, checkpoint, input, has_succeeded, failed_ranks, move_destinations)
};

using NoticeId = std::pair<std::uint64_t, int>;  // Lamport time and member index of the sender
using Notices = std::map<NoticeId, Bytes>;
using Ballot = std::pair<std::uint64_t, int>;  // round and member index of the proposer

// A vote in the consensus round that ends `epoch`.
struct VoterId {
  std::uint64_t job_id = 0;
  std::uint64_t epoch = 0;
  int member_index = 0;

  bool operator==(const VoterId& other) const = default;
  LIBRA_FIELDS(job_id, epoch, member_index)
};

// The command with which a host took part in a job that has ended.
struct PastCommand {
  std::uint64_t job_id = 0;
  std::uint64_t command_digest = 0;

  LIBRA_FIELDS(job_id, command_digest)
};

// What a new process has found in its vote record.
struct VoteClaim {
  VoterId voter;
  std::set<std::uint64_t> incarnations;  // of the processes that wrote the record
  bool has_voted = false;                // in any phase of a ballot
  PastCommand past_command;              // set if the host has seen the end of its last job
  PastCommand common_command;            // set if all members of its last job had one command
  int member_count = 0;                  // the lower of those of the voter's epoch and of the accepted plan

  LIBRA_FIELDS(voter, incarnations, has_voted, past_command, common_command, member_count)
};

// Asks for admission. Repeated until a view includes the sender.
struct JoinRequest {
  VoteClaim claim;
  StoredCheckpoints stored_checkpoints;
  std::string disk_error;                // as in JobOptions
  bool needs_stored_checkpoint = false;  // as in JobOptions

  LIBRA_FIELDS(claim, stored_checkpoints, disk_error, needs_stored_checkpoint)
};

// Answers a JoinRequest, or invites a process that may listen at a rendezvous address.
struct JoinReply {
  bool is_job_running = false;
  std::vector<std::string> referrals;  // further addresses for JoinRequests
  std::string missing_nodes;           // such as "nodes 2-3"
  bool is_awaiting_leases = false;     // the sender creates a job once those of the lost one have expired

  LIBRA_FIELDS(is_job_running, referrals, missing_nodes, is_awaiting_leases)
};

// Tells the holder of a slot that `requester` claims it too. Only a live holder rejects the requester.
struct SlotConflict {
  Member requester;

  LIBRA_FIELDS(requester)
};

// Ends a process that is not a member.
struct Rejection {
  JobOutcome outcome;
  bool is_slot_taken = false;  // a former member then stands by under another slot
  // The recipient may belong to the next job at the same rendezvous address, and then goes on joining that one.
  bool has_other_command = false;
  bool has_job_succeeded = false;
  bool has_past_command = false;  // of a job that has ended; concerns only a new process
  // With has_other_command: the recipient may be a rerun of the sender's job, which has a checkpoint.
  bool may_lose_checkpoint = false;

  LIBRA_FIELDS(outcome, is_slot_taken, has_other_command, has_job_succeeded, has_past_command, may_lose_checkpoint)
};

// The sender received a message for `incarnation`, so that process has exited, or its address has moved to another
// host.
struct AddressReused {
  std::uint64_t incarnation = 0;
  std::uint64_t recorded_job_id = 0;  // of the vote in the sender's record

  LIBRA_FIELDS(incarnation, recorded_job_id)
};

struct Heartbeat {
  bool is_reply = false;
  double silence_s = 0;  // since the sender last heard the recipient
  std::uint64_t gossip_digest = 0;
  std::optional<NeighborRenewal> renewal;

  LIBRA_FIELDS(is_reply, silence_s, gossip_digest, renewal)
};

struct GossipUpdate {
  StopState stop_state;
  Notices notices;

  LIBRA_FIELDS(stop_state, notices)
};

// From a coordinator to every member, once per tick.
struct Poll {
  bool hears_recipient = false;
  StopState stop_state;
  std::optional<LeaseOffer> offer;
  bool has_quorum = false;
  bool is_sender_complete = false;  // as in its AttemptResult, which would otherwise be lost with the coordinator
  std::optional<LossPrediction> prediction;

  LIBRA_FIELDS(hears_recipient, stop_state, offer, has_quorum, is_sender_complete, prediction)
};

// Answers a Poll, or asks a member to become coordinator.
struct Status {
  bool needs_coordinator = false;
  StopState stop_state;
  std::optional<AttemptResult> result;
  std::map<int, double> silences_s;  // of the suspected links, by member index
  std::optional<LeaseReply> lease_reply;
  bool is_vote_stalled = false;

  LIBRA_FIELDS(needs_coordinator, stop_state, result, silences_s, lease_reply, is_vote_stalled)
};

// Phase 1 of Paxos without a plan, phase 2 with one.
struct VoteRequest {
  Ballot ballot;
  std::optional<RestartPlan> plan;
  int voter_index = 0;  // the member whose vote the recipient casts

  LIBRA_FIELDS(ballot, plan, voter_index)
};

struct Vote {
  VoterId voter;
  Ballot promised_ballot;
  Ballot accepted_ballot;
  std::optional<RestartPlan> accepted_plan;

  LIBRA_FIELDS(voter, promised_ballot, accepted_ballot, accepted_plan)
};

// The result of the consensus round, for the members of the epoch that it ends.
struct ChosenPlan {
  RestartPlan plan;

  LIBRA_FIELDS(plan)
};

enum class EndScope : std::uint8_t {
  kLocal,  // a coordinator without a quorum gives up, together with the members that no better one polls
  kEpoch,  // for every member that hears of it, but the others may continue
  kJob,    // a quorum ends, so there is no later epoch
};

struct JobEnd {
  JobOutcome outcome;
  EndScope scope = EndScope::kEpoch;

  LIBRA_FIELDS(outcome, scope)
};

// From a later process whose vote record shows the end of the recipient's job.
struct PastJobEnd {
  std::uint64_t job_id = 0;
  std::uint64_t epoch = 0;
  JobOutcome outcome;

  LIBRA_FIELDS(job_id, epoch, outcome)
};

// For the host of one agent, whatever its role and its epoch.
struct DirectNotice {
  Bytes notice;

  LIBRA_FIELDS(notice)
};

using Payload =
    std::variant<JoinRequest, JoinReply, SlotConflict, Rejection, AddressReused, View, Heartbeat, GossipUpdate, Poll,
                 Status, VoteRequest, Vote, JobEnd, ChosenPlan, PastJobEnd, DirectNotice>;

struct Header {
  std::uint64_t parameter_digest = 0;
  std::uint64_t job_id = 0;  // of the newest view that the sender has seen, or 0
  std::uint64_t epoch = 0;
  Member sender;
  int sender_index = -1;        // in that view, or -1
  std::uint64_t recipient = 0;  // an incarnation, or 0 for whichever process has the address

  LIBRA_FIELDS(parameter_digest, job_id, epoch, sender, sender_index, recipient)
};

struct Message {
  Header header;
  Payload payload;

  LIBRA_FIELDS(header, payload)
};

}  // namespace libra::membership
