// The values that an agent and its membership state machine exchange.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/codec.h"
#include "base/placement.h"
#include "base/resume_evidence.h"
#include "image/host_fingerprint.h"
#include "membership/checkpoint_summary.h"
#include "membership/input_summary.h"
#include "profile/job_profile.h"

namespace libra {

struct JobOptions {
  Placement placement;  // has the node count K
  int spare_count = 0;
  int slot = 0;         // this agent's --node-index, below K + spare_count
  std::string address;  // where other agents reach this one, as "IP:PORT"
  std::string host_name;
  std::uint64_t host_id = 0;           // equal only for processes that share a running kernel and its network stack
  std::uint64_t machine_id = 0;        // as host_id, but a reboot keeps it
  std::uint64_t command_digest = 0;    // of the programs and their arguments
  std::uint64_t directory_digest = 0;  // of the path of --checkpoint-dir
  HostFingerprint fingerprint;         // empty if the host can restore no image
  // Any of them may be down or be this agent. Start-up is fastest if the first one belongs to slot 0.
  std::vector<std::string> rendezvous_addresses;
  // Digest of the parameters that must be equal on all agents. It must not cover those that a rejoining host may
  // change, such as --resume.
  std::uint64_t parameter_digest = 0;
  int max_restarts = 0;
  bool should_restart_on_survivors = true;
  int max_local_rank_count = std::numeric_limits<int>::max();
  bool needs_all_nodes_at_end = false;                  // for the last copy to the archive
  bool can_hosts_rejoin = true;                         // by rerunning the join command
  bool can_join_next_job = false;                       // the start options suit a job that resumes this one
  bool needs_stored_checkpoint = false;                 // the job cannot start unless a host's directory has one
  Duration failure_timeout = std::chrono::seconds(10);  // zero disables verdicts on silent nodes
  Duration grace_period = std::chrono::seconds(30);
  Duration join_timeout = std::chrono::seconds(120);
  Duration restart_timeout = std::chrono::seconds(120);
  std::uint64_t random_seed = 0;  // from the system's entropy: it must differ between any two processes
  std::optional<StoredCheckpoints> stored_checkpoints;  // set if the job resumes or discards
  std::string disk_error;  // if this host's disk failed a test at the start; it then joins no running job

  int get_slot_count() const { return placement.get_node_count() + spare_count; }
  bool do_standbys_await_last_copy() const { return needs_all_nodes_at_end && can_hosts_rejoin; }
  // The --node-index of the agent with this Member::slot.
  int get_original_slot(int member_slot) const { return member_slot % get_slot_count(); }
};

// One agent process.
struct Member {
  int slot = 0;  // raised by a multiple of the slot count if the agent stands by after a rerun has taken its slot
  std::uint64_t incarnation = 0;  // random; a host that reruns the join command has a new one
  std::string address;
  std::string host_name;
  std::uint64_t host_id = 0;
  std::uint64_t command_digest = 0;
  std::uint64_t machine_id = 0;
  std::uint64_t directory_digest = 0;
  HostFingerprint fingerprint;

  std::string_view get_ip_address() const { return std::string_view(address).substr(0, address.rfind(':')); }

  bool operator==(const Member& other) const = default;
  LIBRA_FIELDS(slot, incarnation, address, host_name, host_id, command_digest, machine_id, directory_digest,
               fingerprint)
};

// What is known about the origin of a refused connection.
enum class RefusalKind : std::uint8_t {
  kUnverified,  // it may come from a firewall
  kLocal,       // the address is on this host and nothing listens there, but it may have moved here from another host
  kExit,        // the agent there has just closed its own connection in order, or the same holds as above for loopback
};

// The role in which an agent writes its vote record.
enum class VoterRole : std::uint8_t {
  kNewJob,   // in the first epoch, when the directory may belong to another job that is still running
  kMember,   // in a later epoch
  kStandby,  // under a raised slot, whose vote no rerun can continue
};

// How the hosts of the next attempt differ from those of the current one.
struct HostChange {
  std::map<int, Member> replacements;  // by node number
  std::set<int> vacant_node_numbers;   // of the nodes whose ranks run on the others
  std::optional<Placement> placement;  // if it is not the job's first one

  bool operator==(const HostChange& other) const = default;
  LIBRA_FIELDS(replacements, vacant_node_numbers, placement)
};

// A change of hosts after which the ranks continue where they were frozen; see docs/moves.md.
struct Move {
  std::uint64_t id = 0;  // random
  HostChange change;
  HostChange reversal;  // gives the hosts from before the move, whether `change` has been applied or not
  std::optional<Placement> logical_nodes;        // if they are not the nodes of the job's first placement
  std::set<std::uint64_t> drained_incarnations;  // of the hosts that leave the job
  // The storage generations in which the ranks have run since the last checkpoint.
  std::set<std::uint32_t> continued_generations;
  double image_delay_s = 0;  // until the next image is due
  std::string text;          // such as "node 2 moves from A to B"
  std::string error_text;    // if it is not empty, `reversal` applies

  bool is_reversed() const { return !error_text.empty(); }
  bool operator==(const Move& other) const = default;
  LIBRA_FIELDS(id, change, reversal, logical_nodes, drained_incarnations, continued_generations, image_delay_s, text,
               error_text)
};

// One attempt of a job.
struct Roster {
  std::uint64_t job_id = 0;   // random; a job that is started with --resume has a new one
  std::uint64_t epoch = 0;    // the number of the attempt in its job, from 1
  std::uint64_t plan_id = 0;  // random; tells apart the proposals for one epoch
  std::vector<Member> nodes;  // by node index
  std::string restart_text;   // why the previous attempt ended, as in JobOutcome::text; empty for the first attempt
  Placement placement;
  // By node index, ascending: the index in the first attempt, which users see. They differ once a lost node's ranks run
  // on the others.
  std::vector<int> node_numbers;
  CheckpointSummary checkpoint;    // the last one that any agent knew at the restart; storage refuses an earlier one
  InputSummary input;              // what the earlier attempts got from stdin
  ResumeEvidence resume_evidence;  // from the hosts of the first attempt, spares included
  int spare_count = 0;             // that stand by in this attempt; set only for MembershipHost::start_attempt
  std::optional<Move> move;        // if the ranks continue from one, and not from the checkpoint
  int move_epoch_count = 0;        // of the attempts so far that have begun with a move, reversed ones included
  int move_count = 0;              // of the moves that have not been reversed

  int get_restart_count() const { return static_cast<int>(epoch) - 1 - move_epoch_count; }

  bool operator==(const Roster& other) const = default;
  LIBRA_FIELDS(job_id, epoch, plan_id, nodes, restart_text, placement, node_numbers, checkpoint, input, resume_evidence,
               move, move_epoch_count, move_count)
};

// The period in which a node's ranks may run, on the clock of MembershipHost::get_lease_time_s.
struct Lease {
  double start_time_s = 0;   // when the leases of all earlier attempts have expired
  double expiry_time_s = 0;  // infinite if the job needs no leases
};

// Of two concurrent causes the one that is listed first decides.
enum class StopKind : std::uint8_t {
  kInterrupt,  // a signal, an exiting launcher or a refusal by storage: ends the job even after a failure
  kAbort,      // MPI_Abort or a fatal error handler: ends the job, unless a failure came first
  kFailure,    // a crash, an exit without MPI_Finalize, a missing heartbeat or a lost node: restarts the job
};

// What a StopKind::kFailure requires of the nodes, beyond an error in their ranks.
enum class FailureKind : std::uint8_t {
  kOrdinary,
  kCutLink,     // the nodes of the failed ranks test their links to others
  kNoProgress,  // the failed ranks make no MPI call, so they get no grace period
  kPlanned,     // nothing has failed, and the ranks end without an error; the restart changes the hosts
  kLostNode,    // whole nodes have failed, through no fault of their ranks
};

// Why an attempt stops early.
struct StopCause {
  StopKind kind = StopKind::kFailure;
  int exit_status = 1;  // of the job, if this cause ends it
  std::string text;     // such as "rank 17 failed: killed by signal 9 on node 2 (HOST)"; may be empty for kAbort
  std::vector<int> failed_ranks;
  // Set for a kFailure if the nodes lack files of the checkpoint, which the hosts that they replaced may have. It has
  // the node indices that lack any of their files, each with the number of files that it contributes.
  std::optional<std::map<int, int>> incomplete_nodes;
  FailureKind failure_kind = FailureKind::kOrdinary;
  std::optional<Move> move;  // with FailureKind::kPlanned; the restart from the checkpoint is its fallback

  LIBRA_FIELDS(kind, exit_status, text, failed_ranks, incomplete_nodes, failure_kind, move)
};

// An error that ended `ranks` through the fatal error handler.
struct FatalError {
  ErrorClass error_class = ErrorClass::kOther;
  std::string text;
  std::vector<int> ranks;

  LIBRA_FIELDS(error_class, text, ranks)
};

struct MemoryUsage {
  std::uint64_t rank_size = 0;       // the peak of one rank so far, or 0 if none has run
  std::uint64_t available_size = 0;  // for all ranks of the next attempt

  LIBRA_FIELDS(rank_size, available_size)
};

// How the ranks of one node ended.
struct AttemptResult {
  int exit_status = 0;                   // the first non-zero status of a rank
  std::vector<FatalError> fatal_errors;  // membership merges entries with equal texts
  std::optional<AttemptProfile> profile;
  MemoryUsage memory;
  bool is_complete = false;  // every rank has finalized before any stop, and then returned 0
  bool is_isolated = false;  // after FailureKind::kCutLink, a large message on a new connection has reached no node
  // Replaces the job's cause, if a signal has ended in a stop at a checkpoint.
  std::optional<StopCause> revised_cause;
  std::uint64_t move_id = 0;  // of the move whose images this host holds, if no rank has run since they were taken

  LIBRA_FIELDS(exit_status, fatal_errors, profile, memory, is_complete, is_isolated, revised_cause, move_id)
};

struct JobOutcome {
  int exit_status = 0;
  std::string text;  // lines for stderr, without a prefix or a final newline; empty if there is nothing to report
  std::optional<JobProfile> profile;  // if any node measured one
  bool needs_resume_hint = false;     // each agent appends its own to the text

  bool operator==(const JobOutcome& other) const = default;
  LIBRA_FIELDS(exit_status, text, profile, needs_resume_hint)
};

}  // namespace libra
