// The names in a checkpoint directory D. docs/checkpoints.md describes them.
//
//   D/node-I/owner-E-ID                         epoch E of job ID uses this node directory
//   D/node-I/removed-ID                         see removal_record.h
//   D/node-I/job-ID/attempt-G/record            AttemptRecord; temporary files are beside it
//   D/node-I/job-ID/checkpoint-G-S/commit       CommitRecord
//   D/node-I/job-ID/checkpoint-G-S/confirmed    empty; the save was confirmed
//   D/node-I/job-ID/checkpoint-G-S/rollback-H   empty; generation H has gone back to this checkpoint
//   D/node-I/job-ID/checkpoint-G-S/rank-R       a shard
//   D/node-I/job-ID/checkpoint-G-S/fragment-R-J-H   fragment J of the shards from rank R on, written in generation H
//   D/node-I/job-ID/checkpoint-G-S/base-L-NAME  either of these two in base layer L; see layered_shard.h
//
// An archive A has the same names below A/archive, without fragments, and checkpoint-G-S/seal-H, which the next job
// renames to unsealed-H-ID.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "base/codec.h"
#include "storage/disk.h"

namespace libra::storage {

// A series is the checkpoints of one job and of the jobs that resume it. Its id is the first job's.
using SeriesId = std::uint64_t;
// Numbers the attempts of a series in ascending order, across jobs.
using Generation = std::uint32_t;
// The generation and the number of the save within it, from 1. Zero means no checkpoint.
using Version = std::uint64_t;

constexpr Version compose_version(Generation generation, std::uint32_t sequence) {
  return Version{generation} << 32 | sequence;
}
constexpr Generation get_generation(Version version) { return static_cast<Generation>(version >> 32); }

// A save that is repeated for lack of space adds this to the sequence of the attempt's versions.
inline constexpr std::uint32_t kRepetitionStride = 1'000'000'000;
// Counts the attempt's saves, failed ones included, but not their repetitions.
constexpr std::uint32_t get_save_number(Version version) {
  return static_cast<std::uint32_t>(version) % kRepetitionStride;
}

// As an ancestor, it stands for all that the ranks did in `generation`: no save has a higher sequence or save number.
constexpr Version compose_final_version(Generation generation) {
  return compose_version(generation, 4 * kRepetitionStride - 1);
}

// Every rank has a file in the top layer of a checkpoint. The base layers are numbered from 1.
inline constexpr int kTopLayer = 0;
inline constexpr int kMaxBaseLayerCount = 4;

// One layer of a shard, or a fragment of that layer of the shards from `rank` on.
struct FileId {
  std::int32_t rank = 0;
  std::int32_t fragment_index = -1;
  std::int32_t layer = kTopLayer;

  bool is_shard() const { return fragment_index < 0; }
  bool is_top_shard() const { return is_shard() && layer == kTopLayer; }
  auto operator<=>(const FileId& other) const = default;  // NOLINT(modernize-use-nullptr)
  LIBRA_FIELDS(rank, fragment_index, layer)
};

inline constexpr const char* kArchiveName = "archive";
inline constexpr const char* kTemporarySuffix = ".tmp";
// Of the temporary name of a hard link. No file with such a name is opened for writing, which would truncate the
// original.
inline constexpr const char* kLinkPrefix = "link-";
inline constexpr const char* kProbeFileName = "probe";
inline constexpr const char* kAttemptFileName = "record";
inline constexpr const char* kCommitFileName = "commit";
inline constexpr const char* kGivenUpCommitFileName = "commit-given-up";
inline constexpr const char* kConfirmationFileName = "confirmed";
inline constexpr const char* kDiscardTimesFileName = "discard-times";

inline std::string join_path(const std::string& directory, const std::string& name) { return directory + '/' + name; }

std::string format_node_name(int node_index);
std::string format_owner_name(std::uint64_t job_id, std::uint64_t epoch);
std::string format_series_name(SeriesId series);
std::string format_removal_name(SeriesId series);
std::string format_attempt_name(Generation generation);
// With a rank, the name of its directory in that of an attempt.
inline constexpr std::string_view kRankDirectoryPrefix = "files-";
std::string format_checkpoint_name(Version version);
std::string format_shard_name(int rank);
std::string format_finish_name(std::uint64_t command_digest);
std::string format_rollback_name(Generation generation);
std::string format_seal_name(Generation generation);
std::string format_unseal_name(Generation generation, std::uint64_t job_id);
// The name of a shard does not depend on `generation`.
std::string format_file_name(const FileId& file, Generation generation);

// Each accepts exactly the names that the matching function above returns.
std::optional<int> parse_node_name(const std::string& name);
std::optional<std::pair<std::uint64_t, std::uint64_t>> parse_owner_name(const std::string& name);
std::optional<SeriesId> parse_series_name(const std::string& name);
std::optional<SeriesId> parse_removal_name(const std::string& name);
std::optional<Generation> parse_attempt_name(const std::string& name);
std::optional<Version> parse_checkpoint_name(const std::string& name);
std::optional<int> parse_shard_name(const std::string& name);
std::optional<std::uint64_t> parse_finish_name(const std::string& name);
std::optional<Generation> parse_rollback_name(const std::string& name);
std::optional<Generation> parse_seal_name(const std::string& name);
std::optional<std::pair<Generation, std::uint64_t>> parse_unseal_name(const std::string& name);
std::optional<std::pair<FileId, Generation>> parse_fragment_name(const std::string& name);
std::optional<std::pair<FileId, Generation>> parse_file_name(const std::string& name);  // a shard has generation 0

std::string get_checkpoint_path(const std::string& node_directory, SeriesId series, Version version);

// Whether an entry of a series' directory is an attempt below `generation`, or a checkpoint below `horizon` that is not
// in `kept_versions`.
bool is_obsolete_name(const std::string& name, Generation generation, Version horizon,
                      const std::set<Version>& kept_versions);
// The commit record goes first, so that an interrupted removal does not look like a damaged checkpoint. Ignores errors.
void remove_committed_directory(Disk& disk, const std::string& path);

}  // namespace libra::storage
