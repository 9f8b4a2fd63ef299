// The array arguments of one call through mpi_f08. A contiguous array costs one test per dimension and no copy.
#pragma once

#include <mpi.h>

#include <vector>

#include "base/error.h"
#include "bindings/fortran/staged_section.h"

namespace libra::bindings::fortran {

class SectionList {
 public:
  // Returns the address that the C call gets.
  template <typename Descriptor>
  void* stage(const Descriptor& array, bool is_output) {
    return is_contiguous(array) ? array.base : add_section(array, is_output);
  }

  // Each takes and returns the error code of the C call. The second leaves the copies to the call's request.
  int finish(int code) const {
    for (const StagedSection& section : sections_) section.write_back();
    return code;
  }
  int finish(int code, const int* request) {
    if (!sections_.empty() && code == MPI_SUCCESS) attach_to_request(*request);
    return code;
  }

 private:
  template <typename Descriptor>
  [[gnu::noinline]] void* add_section(const Descriptor& array, bool is_output) {
    return sections_.emplace_back(array, is_output).get_address();
  }
  void attach_to_request(int request);

  std::vector<StagedSection> sections_;
};

// For an array that the library uses after the call, at a time when no copy could be updated.
template <typename Descriptor>
void* get_contiguous_address(const Descriptor& array, const char* parameter) {
  if (!is_contiguous(array)) throw_error(ErrorClass::kBuffer, "{} is a noncontiguous array section", parameter);
  return array.base;
}

void check_byte_count(std::int64_t byte_count, const char* parameter, std::int64_t count, int datatype);

// Throws if `count` instances of `datatype` reach outside the copy of a noncontiguous section.
template <typename Descriptor>
void check_section_size(const Descriptor& array, const char* parameter, std::int64_t count, int datatype) {
  if (is_contiguous(array)) return;
  auto byte_count = static_cast<std::int64_t>(array.element_size);
  for (int index = 0; index < array.rank; ++index) byte_count *= array.get_dimension(index).extent;
  check_byte_count(byte_count, parameter, count, datatype);
}

}  // namespace libra::bindings::fortran
