// A contiguous copy of a noncontiguous array section. The standard defines a call on such a section as the same call on
// this copy, so it is right for every count, datatype and collective.
//
// Invariant: write_back changes only the bytes that the call changed in the copy. The program may meanwhile use the
// parts of the section that the message does not cover, for example in another receive.
// Cost: one pass over the section for an input, and three for an output.
#pragma once

#include <vector>

#include "bindings/fortran/descriptors.h"

namespace libra::bindings::fortran {

class StagedSection {
 public:
  StagedSection(const NativeDescriptor& array, bool is_output)
      : base_(static_cast<std::byte*>(array.base)),
        element_size_(array.element_size),
        is_output_(is_output),
        copy_(count_bytes(array)) {
    for (int index = 0; index < array.rank; ++index) dimensions_.push_back(array.get_dimension(index));
    read_elements();
  }

  // Stays valid when the object moves.
  void* get_address() { return copy_.data(); }
  void read_elements();
  void write_back() const;

 private:
  // Calls visit(address of the element in the section, its offset in the copy, its size), in array element order.
  template <typename Visitor>
  void visit_elements(const Visitor& visit) const;

  std::byte* base_;
  std::size_t element_size_;
  bool is_output_;
  std::vector<Dimension> dimensions_;
  std::vector<std::byte> copy_;
  std::vector<std::byte> original_;  // of an output: the copy before the call
};

}  // namespace libra::bindings::fortran
