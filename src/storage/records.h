// The records on disk. Their encodings are format version 5: a change needs a new version and a reader for this one.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "storage/command.h"
#include "storage/layout.h"
#include "storage/record_frame.h"
#include "storage/redundancy_layout.h"

namespace libra::storage {

inline constexpr std::uint32_t kMaxBlockSize = 512 * kKiB;

// Identifies the contents of a file. The checksum is XXH3-64 of each block in turn, seeded with the result so far.
struct ShardDigest {
  std::uint64_t byte_count = 0;
  std::uint64_t checksum = 0;

  void append_block(ByteView block);
  bool operator==(const ShardDigest& other) const = default;
  LIBRA_FIELDS(byte_count, checksum)
};

// The fragments of the shards of consecutive ranks. fragment_encoder.h describes their contents.
struct FragmentSet {
  Generation generation = 0;                 // of the attempt that wrote them
  std::uint32_t data_count = 0;              // of the fragments that suffice
  std::vector<std::uint64_t> encoded_sizes;  // of the shards' block streams
  std::vector<std::uint64_t> checksums;      // by fragment index
  // Since format version 5.
  HolderPositions holder_positions;
  std::uint8_t lane_index = 0;  // numbers the sets of one node in one layer

  std::uint64_t compute_fragment_size() const;
  LIBRA_FIELDS(generation, data_count, encoded_sizes, checksums, holder_positions, lane_index)
};

using FragmentSets = std::map<int, FragmentSet>;  // by first rank

// Files that the top layer refers to; see layered_shard.h. A node's set may cover ranks that have no file.
struct BaseLayer {
  std::map<int, ShardDigest> files;  // by rank
  FragmentSets fragment_sets;

  LIBRA_FIELDS(files, fragment_sets)
};

// How shards are stored that share pages with earlier checkpoints.
struct Layering {
  // By rank. The top layer of any other rank is its shard.
  std::map<int, ShardDigest> difference_files;
  std::map<int, BaseLayer> bases;  // by layer

  LIBRA_FIELDS(difference_files, bases)
};

// `other` describes other nodes.
void merge(Layering& layering, Layering other);

// It exists only if the save was valid and every shard and fragment that it names was durable.
struct CommitRecord {
  static constexpr Magic kMagic{'L', 'I', 'B', 'R', 'A', 'C', 'M', 'T'};

  SeriesId series = 0;
  Version version = 0;
  std::uint64_t job_id = 0;
  std::int64_t step = 0;
  std::uint32_t block_size = 0;
  std::vector<int> mapping_rank_counts;  // the ranks of each node in the placement that `reorder` optimises for
  std::vector<ShardDigest> shards;       // by rank
  // Format version 1 lacks the remaining fields. Its redundancy is a second whole copy of each shard.
  std::optional<std::int64_t> unix_time_s;
  Command command;
  Generation revision = 0;     // of the last repair; the highest one of a version counts
  FragmentSets fragment_sets;  // of the top layer
  // Since format version 3: the last version of each earlier generation that this checkpoint descends from, with the id
  // of its job. The oldest ones may be missing.
  std::map<Version, std::uint64_t> ancestors;
  ArgumentTargets argument_targets;  // of `command`
  // Since format version 4: the shards are images of the nodes in mapping_rank_counts, and `step` counts the images.
  bool is_image = false;
  Layering layering;  // since format version 5

  static CommitRecord decode_version_1(ByteView body);
  static CommitRecord decode_version_2(ByteView body);
  static CommitRecord decode_version_3(ByteView body);
  static CommitRecord decode_version_4(ByteView body);
  void check_fields() const;

  int get_rank_count() const { return static_cast<int>(shards.size()); }
  std::string describe() const { return format_text("{} {}", is_image ? "image" : "step", step); }
  // The start of the second of the save, or 0 if that is unknown.
  std::int64_t get_unix_time_ns() const;
  // Whether both are revisions of one checkpoint.
  bool has_same_contents(const CommitRecord& other) const;
  // `continued_generations` are those of this job whose ranks have continued in a later one; see compose_final_version.
  void inherit_ancestors(const CommitRecord& parent, const std::set<Generation>& continued_generations = {});
  void add_continued_ancestors(const std::set<Generation>& continued_generations);
  // Whether all other earlier attempts were rolled back. A program with its own saves may have restarted from its
  // files.
  bool has_all_ancestors() const;
  // Whether this checkpoint is `other` or continues it. Returns nothing if `other` precedes the recorded ancestors.
  std::optional<bool> is_descendant_of(const CommitRecord& other) const;
  // The files that the shards of the ranks in [first_rank, end_rank) consist of, by rank and then by layer.
  std::vector<FileId> list_shard_files(int first_rank, int end_rank) const;
  std::vector<FileId> list_shard_files(int rank) const { return list_shard_files(rank, rank + 1); }
  std::vector<FileId> list_shard_files() const { return list_shard_files(0, get_rank_count()); }
  // The layers of those files.
  std::set<int> list_layers(int first_rank, int end_rank) const;
  // `layer` exists.
  const FragmentSets& get_fragment_sets(int layer) const;
  FragmentSets& get_fragment_sets(int layer);
  const FragmentSet& get_fragment_set(const FileId& fragment) const;
  // Whether any node has left out a holder, so that others hold more than their share.
  bool has_skipped_holders() const;
  // Removes the sets of all layers for whose first rank `is_removed` returns true.
  void remove_fragment_sets(const std::function<bool(int first_rank)>& is_removed);
  // The fragments that cover one layer of the shard of `rank`, in ascending order.
  std::vector<FileId> list_fragments(int rank, int layer = kTopLayer) const;
  // Returns nothing unless `name` is that of a shard or fragment of this revision.
  std::optional<FileId> find_file(const std::string& name) const;
  std::string get_file_name(const FileId& file) const;
  ShardDigest get_digest(const FileId& file) const;

  LIBRA_FIELDS(series, version, job_id, step, block_size, mapping_rank_counts, shards, unix_time_s, command, revision,
               fragment_sets, ancestors, argument_targets, is_image, layering)
};

// The versions above `base` and below `horizon` were never confirmed, and their shards may have been deleted.
// Only the range with the highest horizon counts.
struct VoidRange {
  Version base = 0;
  Version horizon = 0;

  bool contains(Version version) const { return base < version && version < horizon; }
  LIBRA_FIELDS(base, horizon)
};

// The confirmed checkpoints that jobs have given up with --resume-from or --allow-older-checkpoint. Unlike a void
// range, it is passed on for ever. The history beside the void range that counts is the one that counts.
struct RollbackHistory {
  std::vector<VoidRange> ranges;  // ascending
  // Those of the last range. --resume-from can still select them until a later save is confirmed.
  std::set<Version> retained_versions;

  bool contains(Version version) const;
  Version get_horizon() const { return ranges.empty() ? 0 : ranges.back().horizon; }
  // The base of `range` may be in an earlier range, which then ends there.
  void add_range(const VoidRange& range);
  LIBRA_FIELDS(ranges, retained_versions)
};

// The Unix time in nanoseconds of the last discard of each series, where it is known.
using DiscardTimes = std::map<SeriesId, std::int64_t>;

struct AttemptRecord {
  static constexpr Magic kMagic{'L', 'I', 'B', 'R', 'A', 'A', 'T', 'T'};

  SeriesId series = 0;
  Generation generation = 0;
  std::uint64_t job_id = 0;
  VoidRange void_range;
  std::set<SeriesId> discarded_series;
  std::set<SeriesId> pending_discards;  // become discarded at the program's first save or restore
  // Format version 1 lacks the remaining fields.
  bool may_have_confirmed = false;  // set on every node before the first save of this generation is confirmed
  Version finished_version = 0;     // the last checkpoint of a job that has ended with status 0
  RollbackHistory rollbacks;
  std::string sealed_archive;  // the --archive-dir that this attempt may have sealed
  // Since format version 3: the sealed archives that were missing when a job continued the series without them.
  std::set<std::string> missing_archives;
  // Unix times, or 0 if unknown. They order the decisions of jobs that did not know of each other.
  std::int64_t decision_time_ns = 0;  // 0 until this attempt has decided what it starts from
  std::int64_t rollback_time_ns = 0;  // of the last range in `rollbacks`
  DiscardTimes discard_times;         // stored in a file of its own, see removal_record.h

  static AttemptRecord decode_version_1(ByteView body);
  static AttemptRecord decode_version_2(ByteView body);
  static AttemptRecord decode_version_3(ByteView body) { return decode<AttemptRecord>(body); }
  static AttemptRecord decode_version_4(ByteView body) { return decode<AttemptRecord>(body); }
  void check_fields() const;
  LIBRA_FIELDS(series, generation, job_id, void_range, discarded_series, pending_discards, may_have_confirmed,
               finished_version, rollbacks, sealed_archive, missing_archives, decision_time_ns, rollback_time_ns)
};

// Each also checks that the record belongs in the directory that holds it.
CommitRecord read_commit_record(Disk& disk, const std::string& checkpoint_path, SeriesId series, Version version,
                                const char* file_name = kCommitFileName);
AttemptRecord read_attempt_record(Disk& disk, const std::string& attempt_path, SeriesId series, Generation generation);

}  // namespace libra::storage
