#include "checkpoint/dataset_files.h"

#include <sys/stat.h>

#include <cerrno>
#include <climits>

#include "base/loaded_object.h"
#include "storage/posix_disk.h"

namespace libra {
namespace {

struct FileSelection {
  dev_t device;
  std::set<ino_t> inodes;

  // Returns the inode of `path`, or 0 if it is not selected.
  ino_t find_file(const char* path) const {
    struct stat status {};
    return ::stat(path, &status) == 0 && status.st_dev == device && inodes.contains(status.st_ino) ? status.st_ino : 0;
  }
};

template <typename Function>
Function* find_function(const LoadedObject& object, std::string_view name) {
  return reinterpret_cast<Function*>(object.find_exported_symbol(name));
}

void flush_hdf5_files(const LoadedObject& library, FileSelection selection, bool may_be_in_use) {
  using Id = std::int64_t;
  constexpr Id kAllFiles = 0x1f;                   // H5F_OBJ_ALL
  constexpr unsigned kFilesDatasetsAndGroups = 7;  // a dataset or a group keeps its closed file open
  // Both this function and 64-bit identifiers came with version 1.10.
  if (library.find_exported_symbol("H5Fstart_swmr_write") == 0) return;
  unsigned is_thread_safe = 0;  // hbool_t is bool or unsigned
  find_function<int(unsigned*)>(library, "H5is_library_threadsafe")(&is_thread_safe);
  if (!is_thread_safe && may_be_in_use) return;
  const auto count_ids = find_function<ssize_t(Id, unsigned)>(library, "H5Fget_obj_count");
  const auto list_ids = find_function<ssize_t(Id, unsigned, std::size_t, Id*)>(library, "H5Fget_obj_ids");
  const auto get_name = find_function<ssize_t(Id, char*, std::size_t)>(library, "H5Fget_name");
  const auto flush_file = find_function<int(Id, int)>(library, "H5Fflush");
  std::vector<Id> ids(std::max<ssize_t>(count_ids(kAllFiles, kFilesDatasetsAndGroups), 0));
  if (ids.empty()) return;
  ids.resize(std::max<ssize_t>(list_ids(kAllFiles, kFilesDatasetsAndGroups, ids.size(), ids.data()), 0));
  // All identifiers of one file share its cache.
  for (const Id id : ids) {
    char path[PATH_MAX];
    if (get_name(id, path, sizeof path) <= 0 || selection.inodes.erase(selection.find_file(path)) == 0) continue;
    errno = EIO;
    if (flush_file(id, 0) < 0) storage::throw_file_error("write", path);
  }
}

// Each identifier of a file has a buffer of its own.
void flush_classic_netcdf_files(const LoadedObject& library, const FileSelection& selection,
                                std::set<ino_t>& flushed_inodes) {
  constexpr int kIdShift = 16;        // the upper half of an ncid is an index into the table of files
  constexpr int kClassicFormats = 1;  // NC_FORMATX_NC3
  const auto get_format = find_function<int(int, int*, int*)>(library, "nc_inq_format_extended");
  if (get_format == nullptr) return;
  const auto get_path = find_function<int(int, std::size_t*, char*)>(library, "nc_inq_path");
  const auto flush_file = find_function<int(int)>(library, "nc_sync");
  std::set<ino_t> unflushed_inodes;
  for (int index = 1; index <= INT16_MAX; ++index) {
    const int id = index << kIdShift;
    int format = 0, mode = 0;
    std::size_t length = 0;
    if (get_format(id, &format, &mode) != 0 || format != kClassicFormats || get_path(id, &length, nullptr) != 0)
      continue;
    std::string path(length, '\0');
    get_path(id, nullptr, path.data());
    const ino_t inode = selection.find_file(path.c_str());
    if (inode == 0) continue;
    // A negative result is an error of NetCDF itself, such as that of a file in define mode.
    errno = flush_file(id);
    if (errno > 0) storage::throw_file_error("write", path);
    (errno == 0 ? flushed_inodes : unflushed_inodes).insert(inode);
  }
  for (const ino_t inode : unflushed_inodes) flushed_inodes.erase(inode);
}

}  // namespace

std::set<ino_t> flush_dataset_files(const std::string& directory, const std::set<ino_t>& inodes, bool may_be_in_use) {
  std::set<ino_t> flushed_inodes;
  struct stat status {};
  if (inodes.empty() || ::stat(directory.c_str(), &status) < 0) return flushed_inodes;
  for (const LoadedObject& object : list_loaded_objects()) {
    if (object.get_file_name().starts_with("libhdf5")) flush_hdf5_files(object, {status.st_dev, inodes}, may_be_in_use);
    if (object.get_file_name().starts_with("libnetcdf") && !may_be_in_use)
      flush_classic_netcdf_files(object, {status.st_dev, inodes}, flushed_inodes);
  }
  return flushed_inodes;
}

}  // namespace libra
