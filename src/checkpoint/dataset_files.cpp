#include "checkpoint/dataset_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>

#include "checkpoint/dataset_formats.h"
#include "checkpoint/dataset_libraries.h"
#include "checkpoint/idle_threads.h"
#include "checkpoint/unflushable_buffer.h"
#include "storage/posix_disk.h"

namespace libra {
namespace {

bool is_disk_full(int descriptor) {
  struct statvfs status {};
  return ::fstatvfs(descriptor, &status) == 0 && status.f_blocks > 0 &&
         (::geteuid() == 0 ? status.f_bfree : status.f_bavail) == 0;
}

// A library knows a file by the path with which it was opened. That is gone after a rename or a chdir.
bool may_be_referenced(const std::string& path, const std::vector<FileReference>& references) {
  struct stat status {};
  return ::stat(path.c_str(), &status) != 0 || std::ranges::any_of(references, [&](const FileReference& reference) {
           return reference.is_written() && reference.device == status.st_dev && reference.inode == status.st_ino;
         });
}

// Returns the paths of the files in define mode.
std::vector<std::string> flush_libraries(const std::vector<FileReference>& references, bool are_threads_idle,
                                         bool& has_lost_data) {
  const bool had_lost_data = std::exchange(has_lost_data, true);
  std::vector<std::string> unflushed_paths;
  for (const NetcdfLibrary& library : NetcdfLibrary::list_copies()) {
    if (!are_threads_idle) break;
    for (std::string& path : library.flush_files([&](const auto& name) { return may_be_referenced(name, references); }))
      unflushed_paths.push_back(std::move(path));
  }
  for (const Hdf5Library& library : Hdf5Library::list_copies()) {
    if (are_threads_idle || library.is_thread_safe()) library.flush_files();
  }
  has_lost_data = had_lost_data;
  return unflushed_paths;
}

// Those without a lock of their own.
std::vector<LoadedObject> list_unsafe_libraries() {
  std::vector<LoadedObject> libraries;
  for (const NetcdfLibrary& library : NetcdfLibrary::list_copies()) libraries.push_back(library.get_object());
  for (const Hdf5Library& library : Hdf5Library::list_copies()) {
    if (!library.is_thread_safe()) libraries.push_back(library.get_object());
  }
  return libraries;
}

// Returns whether the flush of the file needs idle threads. Another writer of the format, such as PnetCDF or the
// program itself, has no known buffer.
bool check_library(bool is_hdf5, const std::string& path) {
  const std::vector<Hdf5Library> hdf5_copies = Hdf5Library::list_copies();
  if (is_hdf5 ? !hdf5_copies.empty() : !NetcdfLibrary::list_copies().empty())
    return !is_hdf5 || !std::ranges::all_of(hdf5_copies, &Hdf5Library::is_thread_safe);
  if (is_hdf5 ? Hdf5Library::is_loaded() : NetcdfLibrary::is_loaded()) {
    throw_unflushable_buffer(path,
                             is_hdf5 ? "its HDF5 library is static and stripped, or older than 1.10"
                                     : "its NetCDF library is static and stripped",
                             "keep the program's symbols, or close the file");
  }
  return false;
}

}  // namespace

void flush_datasets_for_save(const std::vector<FileReference>& references, bool& has_lost_data) {
  if (std::ranges::none_of(references, DatasetFile::has_dataset_access_mode)) return;
  std::optional<std::string> path_without_lock;
  for (const FileReference& reference : references) {
    const DatasetFile file(reference);
    if (!file.has_known_format()) continue;
    const std::string path = '/' + reference.path;
    // The flush would fail, and damage the file.
    if (is_disk_full(reference.descriptor)) {
      errno = ENOSPC;
      storage::throw_file_error("write", path);
    }
    if (check_library(file.is_hdf5(), path)) path_without_lock = path;
  }
  const std::vector<LoadedObject> libraries = list_unsafe_libraries();
  const bool are_threads_idle =
      libraries.empty() || wait_for_idle_threads(path_without_lock ? kIdleThreadTimeout : Duration(), libraries);
  std::vector<std::string> paths_in_define_mode;
  if (are_threads_idle || !path_without_lock)
    paths_in_define_mode = flush_libraries(references, are_threads_idle, has_lost_data);
  if (path_without_lock && (!are_threads_idle || !wait_for_idle_threads(kIdleThreadTimeout, libraries))) {
    has_lost_data |= are_threads_idle;
    throw_unflushable_buffer(*path_without_lock, "its library is not thread-safe, and another thread may be using it",
                             "close the file");
  }
  if (!paths_in_define_mode.empty())
    throw_unflushable_buffer(paths_in_define_mode.front(), "it is in NetCDF's define mode", "call nc_enddef");
}

// Only a flush shows whether a library holds records from after the checkpoint.
void flush_datasets_for_restore(const std::vector<FileReference>& references, bool is_rollback, bool& has_lost_data) {
  if (std::ranges::any_of(references, [](const auto& reference) { return DatasetFile(reference).has_known_format(); }))
    flush_libraries(references, is_rollback || wait_for_idle_threads({}), has_lost_data);
}

}  // namespace libra
