// Calls the copies of HDF5 and NetCDF in this process: shared ones, and static ones that have their symbols.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <vector>

#include "base/loaded_object.h"

namespace libra {

class Hdf5Library {
 public:
  static std::vector<Hdf5Library> list_copies();
  // Whether the code of any copy is loaded, even of one that cannot be called.
  static bool is_loaded();

  const LoadedObject& get_object() const { return object_; }
  bool is_thread_safe() const;
  // Throws after a write error.
  void flush_files() const;

 private:
  using Id = std::int64_t;

  explicit Hdf5Library(LoadedObject object) : object_(std::move(object)) {}

  LoadedObject object_;
  int (*is_thread_safe_)(unsigned* result) = nullptr;
  ssize_t (*count_ids_)(Id file, unsigned types) = nullptr;
  ssize_t (*list_ids_)(Id file, unsigned types, std::size_t max_count, Id* ids) = nullptr;
  ssize_t (*get_name_)(Id object, char* name, std::size_t size) = nullptr;
  int (*flush_)(Id object, int scope) = nullptr;
};

class NetcdfLibrary {
 public:
  static std::vector<NetcdfLibrary> list_copies();
  static bool is_loaded();

  const LoadedObject& get_object() const { return object_; }
  // Flushes the files whose path passes `is_selected`, and throws after a write error. Returns the paths of those that
  // cannot be flushed because they are in define mode.
  std::vector<std::string> flush_files(const std::function<bool(const std::string& path)>& is_selected) const;

 private:
  explicit NetcdfLibrary(LoadedObject object) : object_(std::move(object)) {}

  int flush_enhanced_file(int id) const;

  LoadedObject object_;
  int (*get_format_)(int id, int* format, int* mode) = nullptr;
  int (*get_path_)(int id, std::size_t* length, char* path) = nullptr;
  int (*flush_)(int id) = nullptr;
  int (*leave_define_mode_)(int id) = nullptr;
  int (*enter_define_mode_)(int id) = nullptr;
};

}  // namespace libra
