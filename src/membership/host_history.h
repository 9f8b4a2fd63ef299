// What the job remembers of each host. It is part of every restart plan, so all members have the same one.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/codec.h"

namespace libra::membership {

enum class FaultKind : std::uint8_t {
  kLoss,         // the agent exited or was silent, also after a disk error
  kRankFailure,  // ranks crashed, exited, paused or made no progress
  kCutLink,      // both ends record it
};

// One host's part in the failure of one attempt.
struct HostFault {
  FaultKind kind = FaultKind::kLoss;
  std::uint64_t epoch = 0;
  std::uint64_t machine_id = 0;  // a rerun on another machine does not inherit the fault
  bool has_other_cause = false;  // many hosts failed at once, or the same rank has failed on another host
  bool is_refundable = false;    // it counts against --max-restarts until the host is found faulty
  bool is_isolated = false;      // kCutLink: the host failed its link test with every peer
  std::set<int> ranks;           // kRankFailure
  std::set<int> peer_slots;      // kCutLink

  LIBRA_FIELDS(kind, epoch, machine_id, has_other_cause, is_refundable, is_isolated, ranks, peer_slots)
};

struct HostRecord {
  std::optional<int> former_node_number;  // set once it was replaced; it may have that node's files
  std::vector<HostFault> faults;          // the last ones, oldest first

  LIBRA_FIELDS(former_node_number, faults)
};

// What the restarts so far mean for the next one.
struct RestartHistory {
  // A fault is recent if its epoch is at least this one, in which the job last saved a later step.
  std::uint64_t progress_epoch = 0;
  std::optional<std::int64_t> highest_step;  // of any checkpoint
  int retry_count = 0;                       // the failures since that progress, except each host's first loss or cut
  int planned_restart_count = 0;             // since the last progress without a vacant node number
  bool was_stalled = false;                  // the last failure was FailureKind::kNoProgress
  std::map<int, HostRecord> hosts;           // by original slot

  std::set<std::uint64_t> silent_incarnations;   // replaced agents that may still answer again
  std::set<std::uint64_t> drained_incarnations;  // agents that are about to exit, but still ask for admission
  // By incarnation, how many files an agent contributed when it was replaced after a refusal by storage. Kept until
  // the next failure of another kind.
  std::map<std::uint64_t, int> file_counts;
  std::set<std::uint64_t> command_digests;  // of the members of all earlier epochs

  bool is_recent(const HostFault& fault) const { return fault.epoch >= progress_epoch; }
  std::optional<int> find_former_node_number(int slot) const;
  bool has_former_host() const;
  // Adds the faults of one failure, by slot. With `may_be_retry` it is one, unless it is a host's first recent loss or
  // cut.
  void record_failure(const std::map<int, HostFault>& faults, int node_count, bool may_be_retry);

  LIBRA_FIELDS(progress_epoch, highest_step, retry_count, planned_restart_count, was_stalled, hosts,
               silent_incarnations, drained_incarnations, file_counts, command_digests)
};

}  // namespace libra::membership
