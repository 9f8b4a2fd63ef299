// The entry points through which a Fortran program frees memory; see checkpoint/freed_regions.h.
#pragma once

namespace libra::bindings::fortran {

// Has the effect of --wrap=free and --wrap=realloc on each loaded object that saves checkpoints from Fortran and was
// linked without these options.
void redirect_deallocations();

}  // namespace libra::bindings::fortran
