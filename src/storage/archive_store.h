// The files of an archive. docs/archive.md describes them. Every method blocks, so it runs on the archive's thread.
//
// An agent that was replaced while it was paused cannot harm its successor: it publishes only verified shards of
// confirmed checkpoints, deletes only versions and generations below its own, and its seal names its generation. Only
// if it was paused while it deleted a failed copy can it delete its successor's copy of that version, which is then
// missing but never wrong.
#pragma once

#include <functional>

#include "storage/block_reader.h"
#include "storage/inventory.h"

namespace libra::storage {

class ArchiveStore {
 public:
  // `on_progress` runs for each block and shard, and may throw Error to cancel the operation.
  ArchiveStore(Disk& disk, const std::string& archive_directory, std::function<void()> on_progress)
      : disk_(disk), directory_(join_path(archive_directory, kArchiveName)), on_progress_(std::move(on_progress)) {}

  Inventory scan_records() const;
  // Throws DamageError if the archive is missing or empty.
  void check_exists() const;
  // For an archive that was missing earlier. It changes no checkpoint.
  void remove_stale_seal(const AttemptRecord& attempt);
  // Throws if the archive has a checkpoint above the one that `attempt` starts from, unless that was given up.
  void check_has_no_later_checkpoint(const AttemptRecord& attempt) const;
  // Needs no free space. Where there is some, it also records `attempt`, which overrules a seal that arrives late.
  // It cancels the pending discards of that series, which the job continues.
  // Throws ErrorClass::kOther if another job has started on the archive since it was read, with a seal if `was_sealed`.
  void remove_seals(const AttemptRecord& attempt, bool was_sealed);
  // Copies a shard to the checkpoint directory `destination`, through a file in `temporary_directory`.
  void fetch_shard(const CommitRecord& checkpoint, const FileId& shard, const std::string& temporary_directory,
                   const std::string& destination);

  // Copies those of `names` that are intact to `destination`; see program_file_store.h.
  void fetch_program_files(SeriesId series, const std::vector<std::string>& names,
                           const std::string& temporary_directory, const std::string& destination);
  // Copies the program files of the directory of node `node_index` that the archive lacks.
  void store_program_files(const AttemptRecord& attempt, const std::string& node_directory, int node_index);

  // Does nothing if the archive has an intact copy. It links to an equal, intact file of `link_source` if it can.
  void store_shard(const AttemptRecord& attempt, const CommitRecord& checkpoint, const FileId& shard,
                   std::shared_ptr<const ReadableFile> contents, const std::optional<CommitRecord>& link_source);

  // One node calls the remaining methods, while no node stores a shard.
  // Throws if another job has discarded or continued the series in this archive.
  void check_is_current(const AttemptRecord& attempt) const;
  // Omits the discarded series that have a checkpoint here, unless a job that named this archive has discarded them.
  AttemptRecord remove_foreign_discards(AttemptRecord attempt) const;
  // Call it before `version` is copied. It keeps two valid checkpoints below that, and all above.
  // Of a series that `attempt` has discarded, it keeps the last two.
  void free_space(const AttemptRecord& attempt, Version version);
  void write_attempt_record(const AttemptRecord& attempt);
  // Throws unless this node sees every shard.
  void write_commit_record(const AttemptRecord& attempt, const CommitRecord& checkpoint);
  void write_seal(const AttemptRecord& attempt, Version version);
  // Frees the space of the copies up to `version` that have no commit record.
  void remove_incomplete_copies(const AttemptRecord& attempt, Version version);
  // Keeps `checkpoint` and one before it. Removes the earlier attempts, and the series that are discarded or have no
  // commit record.
  void remove_obsolete_files(const AttemptRecord& attempt, const std::optional<CommitRecord>& checkpoint);

 private:
  std::string get_series_path(SeriesId series) const { return join_path(directory_, format_series_name(series)); }
  std::string get_attempt_path(const AttemptRecord& attempt) const;
  // Returns the number of seals. The names that earlier jobs have left in place of theirs change too.
  int rename_seals(const AttemptRecord& attempt, const std::string& checkpoint_path);
  void remove_attempt_records(SeriesId series);
  void remove_unneeded_files(SeriesId series, Generation generation, Version horizon,
                             const std::set<Version>& kept_versions);
  void remove_other_series(const AttemptRecord& attempt, const Inventory& inventory);
  std::string create_attempt_directory(const AttemptRecord& attempt);
  void create_directory(const std::string& path);
  bool is_intact(const CommitRecord& checkpoint, const FileId& shard);
  bool link_shard(const AttemptRecord& attempt, const CommitRecord& checkpoint, const FileId& shard,
                  const CommitRecord& link_source);
  void copy_shard(BlockReader reader, const std::string& name, const std::string& temporary_directory,
                  const std::string& destination);
  void write_record(const AttemptRecord& attempt, ByteView record, const std::string& destination,
                    const std::string& name);
  void publish_file(const std::string& temporary_path, const std::string& destination, const std::string& name);

  Disk& disk_;
  std::string directory_;
  std::function<void()> on_progress_;
};

}  // namespace libra::storage
