// The array arguments of one call through mpi_f08. A contiguous array costs one test per dimension and no copy.
#pragma once

#include <mpi.h>

#include <vector>

#include "base/error.h"
#include "base/ref.h"
#include "bindings/fortran/array_arguments.h"
#include "bindings/fortran/staged_section.h"

namespace libra::bindings::fortran {

struct StagedSections final : RefCounted {
  void write_back() const {
    for (const StagedSection& section : items) section.write_back();
  }

  std::vector<StagedSection> items;
};

class SectionList {
 public:
  // Returns the address that the C call gets.
  [[gnu::always_inline]] void* stage(const NativeDescriptor& array, bool is_output) {
    return is_contiguous(array) ? array.base : add_section(array, is_output);
  }

  // For an input of a nonblocking call. Returns `array`, or `storage` with the address of a copy that the request
  // keeps.
  [[gnu::always_inline]] const NativeDescriptor* copy_if_temporary(const NativeDescriptor& array,
                                                                   NativeDescriptor& storage) {
    return array.is_temporary() ? describe_address(add_section(array, false), storage) : &array;
  }

  bool has_copies() const { return static_cast<bool>(sections_); }

  // Each takes and returns the error code of the C call. The second leaves the copies to the call's request.
  int finish(int code) const {
    if (sections_) sections_->write_back();
    return code;
  }
  int finish(int code, const int* request) {
    if (sections_ && code == MPI_SUCCESS) attach_to_request(*request);
    return code;
  }

 private:
  [[gnu::noinline]] void* add_section(const NativeDescriptor& array, bool is_output) {
    if (!sections_) sections_ = make_ref<StagedSections>();
    return sections_->items.emplace_back(array, is_output).get_address();
  }
  void attach_to_request(int request);

  Ref<StagedSections> sections_;  // null if every array is contiguous
};

// For an array that the library uses after the call, at a time when no copy could be updated.
inline void* get_contiguous_address(const NativeDescriptor& array, const char* parameter) {
  if (!is_contiguous(array)) throw_error(ErrorClass::kBuffer, "{} is a noncontiguous array section", parameter);
  return array.base;
}

}  // namespace libra::bindings::fortran
