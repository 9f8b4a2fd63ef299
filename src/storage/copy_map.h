// Where the intact shards and fragments of one checkpoint are.
#pragma once

#include <map>

#include "storage/environment.h"

namespace libra::storage {

struct FileCopies {
  std::optional<int> source;  // a node that can read an intact copy
  int count = 0;              // of the intact copies
  bool is_in_place = false;   // one is in the own directory of the node to which the current layout assigns the file
  Outcome damage;             // the error of one copy, kept only while there is no source

  LIBRA_FIELDS(source, count, is_in_place, damage)
};

struct CopyMap {
  Outcome failure;
  Outcome fetch_failure;  // of a copy from the archive, whose files may be intact
  std::map<FileId, FileCopies> files;

  void add_copies(const FileId& file, FileCopies copies);
  bool is_in_place(const FileId& file) const { return files.contains(file) && files.at(file).is_in_place; }

  // Returns intact files from which a ShardAssembler rebuilds `shard`, or none if it is lost.
  std::vector<FileId> select_sources(const CommitRecord& checkpoint, const FileId& shard) const;
  // The number of further files that `shard` can lose, or -1 if it is lost.
  int count_tolerated_losses(const CommitRecord& checkpoint, const FileId& shard) const;
  // The number of nodes that `shard` can lose, whichever they are, once the node `owner` has a copy too.
  int count_tolerated_node_losses(const CommitRecord& checkpoint, const FileId& shard, int owner) const;
  std::vector<FileId> list_lost_files(const CommitRecord& checkpoint) const;  // of the shards
  std::vector<int> list_lost_ranks(const CommitRecord& checkpoint) const;
  // Whether the files that this map lacks would suffice to decode `checkpoint`.
  bool can_other_files_decode(const CommitRecord& checkpoint) const;
  // Throws an error that names the ranks whose shards are lost, if there are any.
  void check_is_complete(const CommitRecord& checkpoint) const;

  LIBRA_FIELDS(failure, fetch_failure, files)

 private:
  int count_copies(const FileId& file) const { return files.contains(file) ? files.at(file).count : 0; }
  std::vector<FileId> list_intact_fragments(const CommitRecord& checkpoint, const FileId& shard) const;
  Outcome find_damage(const CommitRecord& checkpoint, const FileId& shard) const;
};

void merge(CopyMap& map, CopyMap other);

// The files of `checkpoint` that the directory `checkpoint_path` has.
std::vector<FileId> list_stored_files(Disk& disk, const std::string& checkpoint_path, const CommitRecord& checkpoint);

}  // namespace libra::storage
