// Where the time of a job went. Ranks merge into nodes, nodes into an attempt, and attempts into the job. Every level
// has a constant size, so the profile travels inside the membership messages whatever the size of the job.
#pragma once

#include <array>
#include <span>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/placement.h"
#include "profile/rank_meter.h"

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
  double unsaved_s = 0;      // since the last confirmed checkpoint, or the start of the attempt

  void merge(const AttemptProfile& other);
  ActivitySeconds compute_mean_seconds() const;

  bool operator==(const AttemptProfile& other) const = default;
  LIBRA_FIELDS(rank_count, node_count, total_seconds, slowest_ranks, slowest_nodes, peak_unexpected, elapsed_s,
               job_elapsed_s, unsaved_s)
};

// `meters` belong to consecutive ranks. The caller sets the three elapsed times.
AttemptProfile create_node_profile(int node_index, const std::string& host_name, int first_rank,
                                   std::span<const RankMeter> meters);

struct JobProfile {
  int restart_count = 0;
  double elapsed_s = 0;
  ActivitySeconds mean_seconds{};  // the sum of the attempts' means
  double discarded_s = 0;          // the unsaved time of the attempts before the last one
  std::pair<std::int64_t, int> peak_unexpected;
  AttemptProfile last_attempt;

  void append_attempt(int attempt_restart_count, const AttemptProfile& attempt);
  // The time outside MPI_Init and MPI_Finalize: start-up, shutdown and restarts.
  double compute_remaining_seconds() const;
  // The last attempt may have had fewer nodes than `placement`, which is that of the first.
  int get_node_count(const Placement& placement) const {
    return last_attempt.node_count > 0 ? last_attempt.node_count : placement.get_node_count();
  }

  bool operator==(const JobProfile& other) const = default;
  LIBRA_FIELDS(restart_count, elapsed_s, mean_seconds, discarded_s, peak_unexpected, last_attempt)
};

}  // namespace libra
