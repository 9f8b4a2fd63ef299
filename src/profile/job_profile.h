// Where the time of a job went. Ranks merge into nodes, nodes into an attempt, and attempts into the job. Every level
// has a constant size, so the profile travels inside the membership messages whatever the size of the job.
#pragma once

#include <array>
#include <span>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/placement.h"
#include "profile/move_pause.h"
#include "profile/rank_meter.h"
#include "profile/step_table.h"

namespace libra {

inline constexpr std::size_t kSlowestEntryCount = 5;

// Indexed by Activity.
using ActivitySeconds = std::array<double, kActivityCount>;

// A rank, or the mean of a node's ranks.
struct ProfileEntry {
  int index = 0;  // the rank or the node index
  std::string host_name;
  ActivitySeconds seconds{};

  bool operator==(const ProfileEntry& other) const = default;
  LIBRA_FIELDS(index, host_name, seconds)
};

struct SaveProfile {
  int count = 0;       // of the confirmed saves
  double total_s = 0;  // from their starts to their confirmations
  double longest_s = 0;
  double compared_s = 0;  // the part of total_s for which the program's speed between saves is known
  double delay_s = 0;     // that the program has lost in that time; noise can make it negative

  void append(const SaveProfile& later);

  bool operator==(const SaveProfile& other) const = default;
  LIBRA_FIELDS(count, total_s, longest_s, compared_s, delay_s)
};

struct SlowHostProfile {
  std::string host_name;
  int node_number = 0;
  double relative_speed = 0;  // 1 is that of the ordinary nodes

  bool operator==(const SlowHostProfile& other) const = default;
  LIBRA_FIELDS(host_name, node_number, relative_speed)
};

struct LinkProfile {
  std::string source_host;
  std::string destination_host;
  double round_trip_s = 0;  // the shortest one
  double retransmitted_share = 0;

  // With the timeouts of the retransmissions.
  double compute_delay_s() const { return round_trip_s + 0.2 * retransmitted_share; }

  bool operator==(const LinkProfile& other) const = default;
  LIBRA_FIELDS(source_host, destination_host, round_trip_s, retransmitted_share)
};

// What the ranks have sent through libfabric.
struct FabricProfile {
  std::string provider;  // empty if no node has one
  int rank_count = 0;    // of those that have sent anything
  std::uint64_t byte_count = 0;

  void merge(const FabricProfile& other);

  bool operator==(const FabricProfile& other) const = default;
  LIBRA_FIELDS(provider, rank_count, byte_count)
};

// Some of the nodes during one attempt. Only ranks that called MPI_Init count.
struct AttemptProfile {
  int rank_count = 0;
  int node_count = 0;  // of the whole attempt; 0 if no node has measured it
  ActivitySeconds total_seconds{};
  // By descending computing time: the others wait for these.
  std::vector<ProfileEntry> slowest_ranks;
  std::vector<ProfileEntry> slowest_nodes;
  std::pair<std::int64_t, int> peak_unexpected;  // the byte count and its rank
  double elapsed_s = 0;
  double job_elapsed_s = 0;  // since the agent's first attempt
  double unsaved_s = 0;      // since the start of the last confirmed save, or of the attempt
  double preparation_s = 0;  // until the ranks ran
  MovePause move_pause;      // of the move that has begun the attempt
  SaveProfile saves;
  std::vector<SlowHostProfile> slow_hosts;
  std::vector<LinkProfile> slowest_links;
  int link_count = 0;
  double total_round_trip_s = 0;
  FabricProfile fabric;
  SampledSteps steps;  // of a single node; merge() leaves them out

  void merge(const AttemptProfile& other);
  void set_links(const std::vector<LinkProfile>& links);
  double compute_mean_round_trip_s() const { return total_round_trip_s / std::max(link_count, 1); }
  ActivitySeconds compute_mean_seconds() const;

  bool operator==(const AttemptProfile& other) const = default;
  LIBRA_FIELDS(rank_count, node_count, total_seconds, slowest_ranks, slowest_nodes, peak_unexpected, elapsed_s,
               job_elapsed_s, unsaved_s, preparation_s, move_pause, saves, slow_hosts, slowest_links, link_count,
               total_round_trip_s, fabric, steps)
};

// `meters` belong to consecutive ranks. The caller sets what they do not measure.
AttemptProfile create_node_profile(int node_index, const std::string& host_name, int first_rank,
                                   std::span<const RankMeter> meters);

struct JobProfile {
  int restart_count = 0;
  int move_count = 0;
  double elapsed_s = 0;
  ActivitySeconds mean_seconds{};  // the sum of the attempts' means
  double discarded_s = 0;          // the unsaved time of the attempts that ended in a restart
  double unsaved_s = 0;            // as in AttemptProfile, but through moves
  double recovery_s = 0;           // from the end of the ranks until they ran again
  MovePause move_pauses;           // their sum
  double longest_move_pause_s = 0;
  SaveProfile saves;
  std::vector<SlowHostProfile> slow_hosts;  // slowest first
  StepTable steps;
  std::pair<std::int64_t, int> peak_unexpected;
  AttemptProfile last_attempt;

  // The counts are those of the attempt's roster.
  void append_attempt(int attempt_restart_count, int attempt_move_count, std::span<const AttemptProfile> nodes);
  // The time outside MPI_Init and MPI_Finalize: start-up, shutdown and restarts.
  double compute_remaining_seconds() const;
  // The last attempt may have had fewer nodes than `placement`, which is that of the first.
  int get_node_count(const Placement& placement) const {
    return last_attempt.node_count > 0 ? last_attempt.node_count : placement.get_node_count();
  }

  bool operator==(const JobProfile& other) const = default;
  LIBRA_FIELDS(restart_count, move_count, elapsed_s, mean_seconds, discarded_s, unsaved_s, recovery_s, move_pauses,
               longest_move_pause_s, saves, slow_hosts, steps, peak_unexpected, last_attempt)
};

}  // namespace libra
