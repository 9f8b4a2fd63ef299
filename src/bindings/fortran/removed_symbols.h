// Earlier releases had BIND(C) entry points. The loader would report a missing one only at its first call.
#pragma once

namespace libra::bindings::fortran {

// Throws if the executable or a loaded library imports one that no object defines.
void reject_removed_symbols();

}  // namespace libra::bindings::fortran
