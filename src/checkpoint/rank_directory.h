#pragma once

#include "storage/overflow_directory.h"
#include "storage/shard_reader.h"

namespace libra {

// The directory of one rank's own files. If its disk is full when the files are created, they go to another one.
class RankDirectory {
 public:
  // `path` may not exist yet. It is empty if the job has no checkpoint directory.
  explicit RankDirectory(std::string path) : path_(std::move(path)) {}

  const std::string& get_path() const { return path_; }
  // Creates the directory and returns its path, which stays valid until the rank exits.
  std::string publish_path();

  // Sets the files and the directory_time of `manifest`.
  void list_files(storage::ShardManifest& manifest) const;
  // Replaces the files with those of `shard`, which it reads to the end.
  void restore_files(storage::ShardReader& shard);

 private:
  bool is_in_use() const;
  void write_with_overflow(const std::function<void(const std::string& directory)>& write_files);
  void move_to(storage::OverflowDirectory overflow);

  std::string path_;
  bool is_created_ = false;
  bool is_published_ = false;
  std::vector<std::string> former_paths_;              // published, and now links to path_
  std::vector<storage::OverflowDirectory> overflows_;  // behind path_ and former_paths_
};

}  // namespace libra
