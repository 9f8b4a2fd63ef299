// Describes the noncontiguous array section of a send or receive by a derived datatype, which saves the copy of
// StagedSection. That is the same call only if the count and the predefined datatype cover the section exactly.
#pragma once

#include <mpi.h>

#include "bindings/fortran/section_bounds.h"
#include "bindings/fortran/section_list.h"
#include "datatype/type_map_builder.h"

namespace libra::bindings::fortran {

// Returns the integer handle of a committed datatype for the section, or 0 if the call does not qualify.
// `loops` are the section's dimensions after one unused element.
int create_section_datatype(std::span<Loop> loops, std::int64_t element_size, std::int64_t count, int datatype);
void free_section_datatype(int datatype) noexcept;

template <typename Count>
class SectionDatatype {
 public:
  // If the call qualifies, `count` and `datatype` then point into this object. Otherwise it checks the section's size.
  [[gnu::always_inline]] SectionDatatype(const NativeDescriptor& array, const char* parameter, Count*& count,
                                         int*& datatype)
      : is_base_usable_(is_contiguous(array)) {
    if (is_base_usable_) return;
    datatype_ = describe_section(array, parameter, *count, *datatype);
    if (datatype_ == 0) return;
    is_base_usable_ = true;
    count = &count_;
    datatype = &datatype_;
  }
  SectionDatatype(const SectionDatatype&) = delete;
  ~SectionDatatype() {
    if (datatype_ != 0) free_section_datatype(datatype_);
  }

  // Whether the call can take the array's own address.
  bool is_base_usable() const { return is_base_usable_; }

 private:
  [[gnu::noinline]] static int describe_section(const NativeDescriptor& array, const char* parameter,
                                                std::int64_t count, int datatype) {
    SectionBounds(array, parameter).check_elements(count, datatype);
    std::array<Loop, 1 + kMaxArrayRank> loops;
    for (int index = 0; index < array.rank; ++index) {
      const auto [extent, byte_stride] = array.get_dimension(index);
      loops[1 + index] = {extent, byte_stride};
    }
    return create_section_datatype(std::span(loops).first(1 + array.rank), array.element_size, count, datatype);
  }

  bool is_base_usable_;
  Count count_ = 1;
  int datatype_ = 0;
};

}  // namespace libra::bindings::fortran
