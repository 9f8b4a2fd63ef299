#pragma once

namespace libra {

// How the file names of MPI libraries without the standard ABI begin. The loader's audit library includes this file,
// so it must not need any library.
inline constexpr const char* kForeignLibraryPrefixes[] = {"libmpi.so", "libmpich.so"};

}  // namespace libra
