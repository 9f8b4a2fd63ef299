#pragma once

#include "storage/environment.h"

namespace libra::storage {

// Makes a file of one checkpoint a file of `layer` in another.
struct FileLink {
  FileId source;
  int layer = 0;
  std::uint64_t byte_count = 0;

  LIBRA_FIELDS(source, layer, byte_count)
};

// The files of one node during one attempt. Its writes are atomic, and durable on return.
//
// An agent that was replaced while it was paused may continue in a shared directory. It changes no checkpoint and no
// record once its successor has claimed that, apart from deleting versions and generations that are obsolete for both.
// Each change passes through a temporary file, so the successor's removal of those also stops one that has begun.
class NodeStore {
 public:
  NodeStore(const Environment& environment, AgentCache& cache);

  // Whether a later attempt of this job has claimed this node's directory.
  bool is_replaced() const;
  // Marks this node's directory as in use by this attempt, and removes the temporary files of earlier ones.
  void take_over_directory();
  // Once every node has claimed its own, takes charge of the visible node directories that none has claimed.
  void adopt_unclaimed_directories();
  // This node's directory, then the adopted ones.
  const std::vector<std::string>& get_directories() const { return directories_; }

  AgentCache& get_cache() const { return cache_; }
  // The remaining methods need an attempt record.
  const AttemptRecord& get_attempt() const { return *cache_.attempt; }
  void write_attempt_record(AttemptRecord record);
  // The base of `range` is the last confirmed version.
  void write_void_range(const VoidRange& range);
  // Call it after the commit record of a save, before the save is confirmed.
  void record_possible_confirmation();
  void record_job_finish(const CommitRecord& checkpoint);
  // Call it before the archive is sealed.
  void record_possible_seal(const std::string& archive_directory);
  // Rewrites the attempt record if the directory has been emptied since.
  void repair_attempt_directory();
  // Call it before the first file of a batch, which needs that directory and the space of the discarded files.
  void prepare_for_files();
  // Frees the space of the own files of earlier attempts' ranks, which this attempt's ranks need for theirs.
  void remove_stale_rank_files();
  // Makes the pending discards permanent and deletes their files.
  void apply_pending_discards();

  std::string get_attempt_path() const;
  std::string get_version_path(Version version) const;
  std::string get_shard_path(Version version, int rank) const;
  std::unique_ptr<WritableFile> create_temporary_file(const std::string& name);
  // Moves the named temporary files, whose contents are durable, to the directory of the checkpoint.
  void publish_files(Version version, const std::vector<std::string>& names);
  // The same for files outside the attempt's directory, which get the names that are their keys.
  void adopt_files(Version version, const std::map<std::string, std::string>& paths);
  // Both checkpoints are of this attempt. Throws if a file has changed since the commit of `source_version`.
  void link_files(Version source_version, Version version, const std::vector<FileLink>& links);
  void write_commit_record(const CommitRecord& record);
  // Tells a later loss of the commit records from an interrupted save. Ignores errors.
  void mark_confirmed(Version version);
  // Shows that this attempt has gone back to `version`, even if its records are lost. Ignores errors.
  void mark_rollback(Version version);
  void remove_commit_record(Version version);

  // Deletions ignore errors: the files stay until the next deletion.
  void remove_temporary_file(const std::string& name);
  void remove_checkpoint(Version version);
  void evict_checkpoints(const std::set<Version>& versions);  // also from the adopted directories
  // Removes the shards and fragments of `version` from the adopted directories. Ignores errors.
  void remove_adopted_files(Version version);
  void remove_checkpoint_files(Version version, const std::function<bool(const std::string& name)>& is_obsolete);
  void remove_series(const std::set<SeriesId>& series_ids);
  // Removes the earlier attempts, and the checkpoints below `horizon` that are not in `kept_versions`.
  void remove_obsolete_files(Version horizon, const std::set<Version>& kept_versions);

 private:
  void remove_stale_temporary_files(const std::string& directory);
  void write_marker(Version version, const std::string& name);
  bool is_in_use_by_rank(const std::string& name) const;
  void claim_own_directory();
  void claim_directory(const std::string& directory);
  void check_has_no_successor() const;
  // For files whose names a successor may use too.
  void remove_shared_files(const std::vector<std::string>& paths);
  std::string get_series_path(const std::string& directory) const;
  std::string get_temporary_path(const std::string& name) const;
  void update_attempt_record(const std::function<void(AttemptRecord&)>& change);
  void update_final_record(const std::function<void(AttemptRecord&)>& change);
  bool has_successor_claim(const std::string& directory) const;
  bool is_successor_name(const std::string& name) const;
  bool is_claimed(const std::string& directory) const;
  void create_subdirectory(const std::string& parent, const std::string& name);
  void move_temporary_files(const std::vector<std::string>& names, const std::string& destination,
                            const std::string& temporary_prefix = "");

  Disk& disk_;
  const Scheduler& scheduler_;
  const NodeOptions& options_;
  AdoptionChecks adoption_checks_;
  AgentCache& cache_;
  std::vector<std::string> directories_;
  std::map<Version, std::int64_t> commit_times_;  // the modification times of the records that this attempt has written
};

}  // namespace libra::storage
