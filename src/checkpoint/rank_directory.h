#pragma once

#include "checkpoint/open_files.h"
#include "storage/file_tree_writer.h"
#include "storage/overflow_directory.h"

namespace libra {

// The directory of one rank's own files. If its disk is full when the files are created, they go to another one.
class RankDirectory {
 public:
  // `path` may not exist yet. It is empty if the job has no checkpoint directory.
  explicit RankDirectory(std::string path) : path_(std::move(path)) {}

  const std::string& get_path() const { return path_; }
  // Creates the directory, unless a restore has. From then on the path stays valid until the rank exits.
  void publish_path();
  bool is_created() const { return static_cast<bool>(parent_descriptor_); }
  // Requires that the directory has not been created.
  void set_path(std::string path) { path_ = std::move(path); }
  bool is_published() const { return is_published_; }

  // Precedes each save and restore; see flush_python_files.
  void flush_interpreter_files();
  // Flushes the open files, and sets the files and the directory_time of `manifest`.
  OpenFileSummary list_files(storage::ShardManifest& manifest);
  // Replaces the files with those of `shard`, which it reads to the end.
  void restore_files(storage::ShardReader& shard, storage::UnsavedData unsaved_data);

 private:
  bool is_in_use() const;
  void check_identity() const;
  void adopt_directory(const std::string& path);
  void write_with_overflow(const std::function<void(const std::string& directory)>& write_files);
  void move_to(storage::OverflowDirectory overflow);

  std::string path_;
  FileDescriptor parent_descriptor_;  // once the directory is created; keeps the inode number from being reused
  bool is_published_ = false;
  FlushResults python_results_;
  bool has_lost_data_ = false;                         // since the last restore
  std::vector<std::string> former_paths_;              // other spellings of path_, or links to it
  std::vector<storage::OverflowDirectory> overflows_;  // behind path_ and former_paths_
};

}  // namespace libra
