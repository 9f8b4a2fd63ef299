// What the disks of all hosts show when a job is resumed. A scan reads only the disks of one attempt's nodes, so
// without this a job that loses or exchanges a host before its first decision would take older records for the last.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include "base/codec.h"

namespace libra {

// The records of one series, reduced to a constant size. storage/records.h defines the terms.
struct SeriesSummary {
  std::uint64_t last_version = 0;  // the last valid one, even if its commit record is lost
  std::uint64_t void_base = 0;
  std::uint64_t void_horizon = 0;
  std::uint64_t finished_version = 0;
  std::uint32_t max_generation = 0;

  bool operator==(const SeriesSummary& other) const = default;
  LIBRA_FIELDS(last_version, void_base, void_horizon, finished_version, max_generation)
};

inline void merge(SeriesSummary& summary, const SeriesSummary& other) {
  std::tie(summary.void_horizon, summary.void_base) =
      std::max(std::pair(summary.void_horizon, summary.void_base), std::pair(other.void_horizon, other.void_base));
  const auto omit_void = [&](std::uint64_t version) {
    return summary.void_base < version && version < summary.void_horizon ? 0 : version;
  };
  summary.last_version = std::max(omit_void(summary.last_version), omit_void(other.last_version));
  summary.finished_version = std::max(summary.finished_version, other.finished_version);
  summary.max_generation = std::max(summary.max_generation, other.max_generation);
}

// The fields of a confirmed commit record that show whether it belongs to another, later continuation.
struct ConfirmedSave {
  std::uint64_t version = 0;
  std::uint64_t job_id = 0;
  std::int64_t step = 0;
  std::int64_t unix_time_s = 0;

  auto operator<=>(const ConfirmedSave& other) const = default;  // NOLINT(modernize-use-nullptr)
  LIBRA_FIELDS(version, job_id, step, unix_time_s)
};

// The hosts that the launcher has left out of the job, since its allocation has lost them.
struct OmittedHosts {
  int host_count = 0;
  int node_count = 0;  // by which the job has fewer nodes therefore

  LIBRA_FIELDS(host_count, node_count)
};

struct ResumeEvidence {
  std::uint64_t series = 0;  // 0 if no host has one
  SeriesSummary summary;
  std::set<std::uint64_t> discarded_series;
  std::optional<int> discarding_slot;  // of a spare that has discarded `series` in a job that the nodes do not know
  std::vector<int> unknown_slots;      // of the hosts with private disks that are absent or cannot read them
  bool has_omitted_hosts = false;      // whose slots follow those of the job
  int last_attempt_host_count = 0;     // of the hosts that have summary.max_generation
  bool has_all_last_nodes = false;     // whether those are as many as the job has nodes
  int holder_count = 0;                // of the hosts whose private disks have summary.last_version
  std::set<std::uint64_t> pending_discards;  // those of all hosts
  std::set<ConfirmedSave> spare_saves;       // the last one of each host that has become a spare

  bool operator==(const ResumeEvidence& other) const = default;
  LIBRA_FIELDS(series, summary, discarded_series, discarding_slot, unknown_slots, has_omitted_hosts,
               last_attempt_host_count, has_all_last_nodes, holder_count, pending_discards, spare_saves)
};

// One series on the disk of one host.
struct StoredSeries {
  SeriesSummary summary;
  std::uint64_t newest_version = 0;  // of any checkpoint directory, also a void or uncommitted one
  int node_number = -1;              // of the node directory that holds it
  int last_attempt_node_count = 0;   // of summary.max_generation, if one of its saves shows that
  std::optional<ConfirmedSave> last_confirmed_save;

  LIBRA_FIELDS(summary, newest_version, node_number, last_attempt_node_count, last_confirmed_save)
};

// What one host finds in --checkpoint-dir before it joins.
struct StoredCheckpoints {
  std::map<std::uint64_t, StoredSeries> series;  // by id
  std::set<std::uint64_t> discarded_series;
  // The series with a checkpoint, if the job has --discard-checkpoints. The other fields are then unset.
  std::set<std::uint64_t> pending_discards;
  bool is_shared = false;  // with the other hosts
  bool is_unreadable = false;
  OmittedHosts omitted_hosts;  // the same on every host

  LIBRA_FIELDS(series, discarded_series, pending_discards, is_shared, is_unreadable, omitted_hosts)
};

}  // namespace libra
