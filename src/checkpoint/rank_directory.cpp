#include "checkpoint/rank_directory.h"

#include <cstdio>
#include <filesystem>

#include "checkpoint/file_capture.h"
#include "checkpoint/open_files.h"
#include "storage/failure.h"
#include "storage/file_tree_writer.h"
#include "storage/posix_disk.h"

namespace libra {

std::string RankDirectory::publish_path() {
  write_with_overflow([](const std::string& /*directory*/) {});
  is_published_ = true;
  return path_;
}

void RankDirectory::list_files(storage::ShardManifest& manifest) const {
  if (!is_in_use()) return;
  flush_open_files(path_);
  list_file_tree(path_, former_paths_, manifest);
}

void RankDirectory::restore_files(storage::ShardReader& shard) {
  if (!is_in_use() && shard.get_manifest().files.empty()) return;
  // Buffered data would otherwise be written after the restore.
  const std::set<std::string> open_paths = flush_open_files(path_);
  if (is_in_use() && has_identical_files(path_, shard)) return;
  write_with_overflow([&](const std::string& directory) { storage::write_file_tree(shard, directory, open_paths); });
}

// A directory that was created and has vanished counts, so that a save fails instead of confirming that it is empty.
bool RankDirectory::is_in_use() const { return is_created_ || ::access(path_.c_str(), F_OK) == 0; }

void RankDirectory::write_with_overflow(const std::function<void(const std::string&)>& write_files) {
  const storage::Outcome failure = storage::capture_failure([&] {
    storage::PosixDisk().create_directory(path_);
    is_created_ = true;
    write_files(path_);
  });
  if (!failure) return;
  // A descriptor that is open for writing cannot follow its file to another disk.
  if (failure->error_class != ErrorClass::kNoSpace || !flush_open_files(path_).empty())
    throw failure->convert_to_error();
  for (const std::string& parent : storage::list_overflow_parents()) {
    const storage::Outcome overflow_failure = storage::capture_failure([&] {
      storage::OverflowDirectory overflow(parent);
      write_files(overflow.get_path());
      move_to(std::move(overflow));
    });
    if (overflow_failure) continue;
    std::fprintf(stderr, "libra: warning: %s; the rank's files are in %s instead\n", failure->text.c_str(),
                 path_.c_str());
    return;
  }
  throw failure->convert_to_error();
}

void RankDirectory::move_to(storage::OverflowDirectory overflow) {
  std::error_code code;
  const bool is_working_directory = std::filesystem::equivalent(".", path_, code);
  storage::PosixDisk().remove_path(path_);
  if (is_published_) {
    if (::symlink(overflow.get_path().c_str(), path_.c_str()) < 0) storage::throw_file_error("create", path_);
    if (is_working_directory && ::chdir(path_.c_str()) < 0) storage::throw_file_error("enter", path_);
    former_paths_.push_back(path_);
  }
  path_ = overflow.get_path();
  is_created_ = true;
  overflows_.push_back(std::move(overflow));
}

}  // namespace libra
