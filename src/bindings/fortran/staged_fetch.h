#pragma once

#include "bindings/fortran/section_list.h"

namespace libra::bindings::fortran {

// Takes and returns the error code of a call that reads from a window. The copy of a noncontiguous section is written
// back when the call returns, so in that case this waits for the data.
int complete_staged_fetch(const SectionList& sections, int code, const int* window, const int* rank);

}  // namespace libra::bindings::fortran
