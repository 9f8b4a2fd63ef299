// Decides which parts of an argument that should be an array descriptor can be trusted.
#pragma once

#include "bindings/fortran/descriptors.h"

namespace libra::bindings::fortran {

// Whether `argument` points to a descriptor rather than to the program's data. It may be any address.
bool is_descriptor(const NativeDescriptor* argument);

// For an array whose span exceeds its element size. gfortran leaves the span undefined in an array that an intrinsic
// such as PACK allocates, and version 14 passes that value on: this returns a corrected copy in `storage`. It throws if
// the array may be a pointer to components, whose base is wrong for a section.
[[gnu::cold]] const NativeDescriptor* resolve_span(const NativeDescriptor& array, NativeDescriptor& storage,
                                                   const char* parameter);

}  // namespace libra::bindings::fortran
