#include "checkpoint/dataset_libraries.h"

#include <algorithm>
#include <cerrno>
#include <climits>
#include <mutex>
#include <set>

#include "storage/posix_disk.h"

namespace libra {
namespace {

// The executable does not export the symbols of a static library.
template <typename Function>
bool load_function(const LoadedObject& object, std::string_view name, Function*& function) {
  std::uintptr_t address = object.find_exported_symbol(name);
  if (address == 0 && object.get_path().empty()) address = object.find_local_symbol(name);
  function = reinterpret_cast<Function*>(address);
  return address != 0;
}

// Returns the result of `inspect` for the loaded objects, which is computed again only after those have changed.
template <typename Inspector>
auto inspect_objects(const Inspector& inspect) {
  static std::mutex mutex;
  static std::pair<std::size_t, std::uint64_t> cached_counts;
  static auto& result = *new decltype(inspect(list_loaded_objects()));  // Exit handlers may save.
  const std::lock_guard lock(mutex);
  const std::vector<LoadedObject> objects = list_loaded_objects();
  const std::pair counts(objects.size(), count_unloaded_objects());
  if (counts != cached_counts) result = inspect(objects);
  cached_counts = counts;
  return result;
}

bool has_text(const std::vector<LoadedObject>& objects, std::string_view text) {
  return std::ranges::any_of(objects, [&](const LoadedObject& object) {
    return object.find_segment(reinterpret_cast<std::uintptr_t>(text.data())) == nullptr && object.has_constant(text);
  });
}

}  // namespace

std::vector<Hdf5Library> Hdf5Library::list_copies() {
  return inspect_objects([](const std::vector<LoadedObject>& objects) {
    std::vector<Hdf5Library> copies;
    for (const LoadedObject& object : objects) {
      Hdf5Library copy(object);
      // Both this function and 64-bit identifiers came with version 1.10.
      void (*function_of_version_1_10)() = nullptr;
      if (load_function(object, "H5Fstart_swmr_write", function_of_version_1_10) &&
          load_function(object, "H5is_library_threadsafe", copy.is_thread_safe_) &&
          load_function(object, "H5Fget_obj_count", copy.count_ids_) &&
          load_function(object, "H5Fget_obj_ids", copy.list_ids_) &&
          load_function(object, "H5Fget_name", copy.get_name_) && load_function(object, "H5Fflush", copy.flush_))
        copies.push_back(copy);
    }
    return copies;
  });
}

bool Hdf5Library::is_loaded() {
  return inspect_objects(
      [](const std::vector<LoadedObject>& objects) { return has_text(objects, "-DIAG: Error detected in "); });
}

bool Hdf5Library::is_thread_safe() const {
  unsigned result = 0;  // hbool_t is bool or unsigned
  is_thread_safe_(&result);
  return result != 0;
}

// The flush of a read-only file does nothing.
void Hdf5Library::flush_files() const {
  constexpr Id kAllFiles = 0x1f;                   // H5F_OBJ_ALL
  constexpr unsigned kFilesDatasetsAndGroups = 7;  // a dataset or a group keeps its closed file open
  constexpr int kLocalScope = 0;
  std::vector<Id> ids(std::max<ssize_t>(count_ids_(kAllFiles, kFilesDatasetsAndGroups), 0));
  if (ids.empty()) return;
  ids.resize(std::max<ssize_t>(list_ids_(kAllFiles, kFilesDatasetsAndGroups, ids.size(), ids.data()), 0));
  const ssize_t file_count = count_ids_(kAllFiles, 1);
  // The files come first, and two of them can have one name. All other identifiers of a file share its cache.
  std::set<std::string> flushed_paths;
  for (ssize_t index = 0; index < std::ssize(ids); ++index) {
    char path[PATH_MAX];
    if (get_name_(ids[index], path, sizeof path) <= 0) continue;
    if (!flushed_paths.insert(path).second && index >= file_count) continue;
    errno = EIO;
    if (flush_(ids[index], kLocalScope) < 0) storage::throw_file_error("write", path);
  }
}

std::vector<NetcdfLibrary> NetcdfLibrary::list_copies() {
  return inspect_objects([](const std::vector<LoadedObject>& objects) {
    std::vector<NetcdfLibrary> copies;
    for (const LoadedObject& object : objects) {
      NetcdfLibrary copy(object);
      if (load_function(object, "nc_inq_format_extended", copy.get_format_) &&
          load_function(object, "nc_inq_path", copy.get_path_) && load_function(object, "nc_sync", copy.flush_) &&
          load_function(object, "nc_enddef", copy.leave_define_mode_) &&
          load_function(object, "nc_redef", copy.enter_define_mode_))
        copies.push_back(copy);
    }
    return copies;
  });
}

// PnetCDF, which buffers no data, has the same error texts but not this name of a configuration file.
bool NetcdfLibrary::is_loaded() {
  return inspect_objects([](const std::vector<LoadedObject>& objects) { return has_text(objects, ".dodsrc"); });
}

// Each identifier of a file has a buffer of its own.
std::vector<std::string> NetcdfLibrary::flush_files(const std::function<bool(const std::string&)>& is_selected) const {
  constexpr int kIdShift = 16;              // the upper half of an ncid is an index into the table of files
  constexpr int kClassicFormats = 1;        // NC_FORMATX_NC3
  constexpr int kHdf5Format = 2;            // NC_FORMATX_NC_HDF5
  constexpr int kClassicModelFlag = 0x100;  // NC_CLASSIC_MODEL
  constexpr int kInDefineMode = -39;        // NC_EINDEFINE
  std::vector<std::string> unflushed_paths;
  for (int index = 1; index <= INT16_MAX; ++index) {
    const int id = index << kIdShift;
    int format = 0, mode = 0;
    std::size_t length = 0;
    if (get_format_(id, &format, &mode) != 0 || (format != kClassicFormats && format != kHdf5Format) ||
        get_path_(id, &length, nullptr) != 0)
      continue;
    std::string path(length, '\0');
    get_path_(id, nullptr, path.data());
    if (!is_selected(path)) continue;
    errno = EIO;
    const int status = format == kHdf5Format && (mode & kClassicModelFlag) == 0 ? flush_enhanced_file(id) : flush_(id);
    if (status > 0) errno = status;
    if (status != 0 && status != kInDefineMode) storage::throw_file_error("write", path);
    if (status != 0) unflushed_paths.push_back(path);
  }
  return unflushed_paths;
}

// Such a file enters define mode by itself, as for an attribute, and nc_sync would leave it. The program's own
// nc_enddef must still succeed.
int NetcdfLibrary::flush_enhanced_file(int id) const {
  constexpr int kNotInDefineMode = -38;  // NC_ENOTINDEFINE
  const int status = leave_define_mode_(id);
  if (status == kNotInDefineMode) return flush_(id);
  return status == 0 ? enter_define_mode_(id) : status;
}

}  // namespace libra
