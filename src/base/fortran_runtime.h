// Access to the units of libgfortran, which this library does not link to.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/loaded_object.h"

namespace libra {

class FortranRuntime {
 public:
  // Returns each copy of libgfortran in the process, whatever the scope in which it was loaded.
  static std::vector<FortranRuntime> list_runtimes();

  // Blocks at a unit on which an I/O statement is in progress, even in the calling thread.
  void flush_units() const;
  // Flushes the unit that is connected to `path`, if any, and locks no other. Returns false with errno after an error.
  bool flush_file(const std::string& path) const;
  // Flushes and closes the units without their locks, as at exit. Does nothing for a statically linked copy.
  void close_units() const;

 private:
  bool is_named_unit(int unit) const;

  void (*flush_)(const int* unit) = nullptr;
  void (*inquire_)(void* parameters) = nullptr;  // may be null in a statically linked copy
  std::optional<LoadedObject> shared_library_;
};

}  // namespace libra
