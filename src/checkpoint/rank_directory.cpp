#include "checkpoint/rank_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdio>
#include <filesystem>

#include "checkpoint/file_capture.h"
#include "storage/failure.h"
#include "storage/layout.h"
#include "storage/posix_disk.h"

namespace libra {

namespace {

bool has_written_file(const std::string& directory) {
  return std::ranges::any_of(list_file_references(directory, ReferenceScope::kProcessGroup),
                             &FileReference::is_written);
}

}  // namespace

void RankDirectory::publish_path() {
  if (!parent_descriptor_) write_with_overflow([](const std::string& /*directory*/) {});
  is_published_ = true;
}

// The save or restore lists the files again, and reports an error of that.
void RankDirectory::flush_interpreter_files() {
  if (!is_python_thread()) return;
  storage::capture_failure([&] {
    python_results_ = flush_python_files(list_file_references(path_, ReferenceScope::kProcess), has_lost_data_);
  });
}

OpenFileSummary RankDirectory::list_files(storage::ShardManifest& manifest) {
  if (!is_in_use()) return {};
  const OpenFiles open_files(path_, list_file_references(path_, ReferenceScope::kProcess), has_lost_data_);
  OpenFileSummary summary = open_files.prepare_save(std::exchange(python_results_, {}));
  if (has_lost_data_) {
    throw_error(ErrorClass::kIo, "a file in {} may have lost data when an earlier flush failed; restore a checkpoint",
                path_);
  }
  list_file_tree(path_, former_paths_, manifest);
  check_identity();
  return summary;
}

void RankDirectory::restore_files(storage::ShardReader& shard, storage::UnsavedData unsaved_data) {
  if (!is_in_use() && shard.get_manifest().files.empty()) return;
  const ReferenceScope scope = is_published_ ? ReferenceScope::kProcessGroup : ReferenceScope::kProcess;
  OpenFiles open_files(path_, list_file_references(path_, scope), has_lost_data_);
  open_files.prepare_restore(std::exchange(python_results_, {}), unsaved_data == storage::UnsavedData::kDiscard);
  if (is_in_use() && has_identical_files(path_, shard)) {
    has_lost_data_ = false;
    return adopt_directory(path_);
  }
  const OpenFiles::DatasetChecksums checksums = open_files.compute_dataset_checksums();
  write_with_overflow([&](const std::string& directory) {
    storage::write_file_tree(shard, directory, directory == path_ ? open_files.get_uses() : storage::FileUses(),
                             unsaved_data);
  });
  open_files.finish_restore(checksums);
  has_lost_data_ = false;
}

// A directory that was created and has vanished counts, so that a save fails instead of confirming that it is empty.
bool RankDirectory::is_in_use() const { return parent_descriptor_ || ::access(path_.c_str(), F_OK) == 0; }

// The program may replace its own directory, but a new parent means that the disk has lost its contents.
void RankDirectory::check_identity() const {
  if (!parent_descriptor_) return;
  struct stat expected {};
  struct stat actual {};
  if (::fstat(parent_descriptor_.get(), &expected) < 0 || ::stat(storage::join_path(path_, "..").c_str(), &actual) < 0)
    storage::throw_file_error("read", path_);
  if (actual.st_dev != expected.st_dev || actual.st_ino != expected.st_ino)
    throw_error(ErrorClass::kIo, "the parent of {} has been deleted and created again, so files may be missing", path_);
}

// The program gets the canonical path, which no normalization changes, so that its absolute links are recognized.
void RankDirectory::adopt_directory(const std::string& path) {
  FileDescriptor descriptor(::open(storage::join_path(path, "..").c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor) storage::throw_file_error("open", path);
  parent_descriptor_ = std::move(descriptor);
  std::error_code code;
  const std::string canonical_path = std::filesystem::canonical(path, code);
  if (!code && canonical_path != path) former_paths_.push_back(path);
  path_ = code ? path : canonical_path;
}

void RankDirectory::write_with_overflow(const std::function<void(const std::string&)>& write_files) {
  const storage::Outcome failure = storage::capture_failure([&] {
    storage::PosixDisk().create_directory(path_);
    adopt_directory(path_);
    write_files(path_);
  });
  if (!failure) return;
  // A descriptor that is open for writing cannot follow its file to another disk.
  if (failure->error_class != ErrorClass::kNoSpace || has_written_file(path_)) throw failure->convert_to_error();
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
  const std::filesystem::path working_directory = std::filesystem::current_path(code).lexically_relative(path_);
  const bool is_working_directory_inside = !working_directory.empty() && *working_directory.begin() != "..";
  storage::PosixDisk().remove_path(path_);
  if (is_published_) {
    if (::symlink(overflow.get_path().c_str(), path_.c_str()) < 0) storage::throw_file_error("create", path_);
    // As in a restore in place, a working directory that the checkpoint lacks is gone.
    if (is_working_directory_inside && ::chdir((path_ / working_directory).c_str()) < 0 && errno != ENOENT)
      storage::throw_file_error("enter", path_);
    former_paths_.push_back(path_);
  }
  adopt_directory(overflow.get_path());
  overflows_.push_back(std::move(overflow));
}

}  // namespace libra
