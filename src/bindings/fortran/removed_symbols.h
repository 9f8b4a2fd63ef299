// Earlier releases had BIND(C) entry points, whose descriptors cannot be trusted. Code that calls them must be rebuilt.
#pragma once

namespace libra::bindings::fortran {

// Throws if the executable or a loaded library imports one that no object but Libra defines.
void reject_removed_symbols();

// What the entry point `name` does if a library that was loaded after MPI_Init calls it.
[[noreturn]] void terminate_for_removed_symbol(const char* name);

}  // namespace libra::bindings::fortran
