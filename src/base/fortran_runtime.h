// Access to the units of libgfortran, which this library does not link to.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/fortran_statements.h"
#include "base/loaded_object.h"

namespace libra {

class FortranRuntime {
 public:
  // Returns each copy of libgfortran in the process, whatever the scope in which it was loaded.
  static std::vector<FortranRuntime> list_runtimes();

  // Blocks at a unit on which an I/O statement is in progress, even in the calling thread.
  void flush_units() const;
  // Returns the units that are connected to `path`, by descriptor. `descriptors` are all that the process has for
  // that file. With only one, it locks no other unit.
  std::map<int, int> find_units(const std::string& path, const std::set<int>& descriptors) const;
  // Waits for asynchronous transfers, and discards buffered input. Returns false with errno after an error.
  bool flush_unit(int unit, int descriptor) const;
  // The position in bytes of the program's next transfer, or -1 if it is unknown.
  std::int64_t get_offset(int unit) const;
  // Both are for a unit whose file has got this size without libgfortran's knowledge.
  void set_file_size(int unit, int descriptor, std::int64_t file_size) const;
  void move_to_end(int unit, std::int64_t file_size) const;
  // Flushes and closes the units without their locks, as at exit. Does nothing for a statically linked copy.
  void close_units() const;
  bool is_shared() const { return shared_library_.has_value(); }
  // Flushes one of the likely unit numbers, if it is connected. Returns false if `index` is past the last.
  bool flush_unit_by_index(int index) const;

 private:
  bool is_named_unit(int unit) const;
  void visit_new_units(const std::function<void(int unit)>& visit) const;
  // Does nothing unless the unit's private state has the expected layout.
  void update_stream(int unit, int descriptor, const std::function<void(TransferParameters::Stream&)>& update) const;

  void (*flush_)(const int* unit) = nullptr;
  // These may be null in a statically linked copy.
  void (*inquire_)(void* parameters) = nullptr;
  void (*flush_statement_)(void* parameters) = nullptr;
  int (*get_descriptor_)(const int* unit) = nullptr;
  void (*tell_)(const int* unit, std::int64_t* offset) = nullptr;
  void (*seek_)(const int* unit, const std::int64_t* offset, const int* whence, int* status) = nullptr;
  void (*start_read_)(void* parameters) = nullptr;
  void (*finish_read_)(void* parameters) = nullptr;
  void (*start_write_)(void* parameters) = nullptr;
  void (*finish_write_)(void* parameters) = nullptr;
  void (*end_file_)(void* parameters) = nullptr;
  void (*backspace_)(void* parameters) = nullptr;
  std::optional<LoadedObject> shared_library_;
};

}  // namespace libra
