#include "runtime/foreign_library.h"

#include <algorithm>

#include "base/error.h"
#include "base/foreign_library_names.h"
#include "base/loaded_object.h"

namespace libra {

void reject_foreign_mpi_library() {
  for (const LoadedObject& library : list_loaded_objects()) {
    const auto has_prefix = [&](const char* prefix) { return library.get_file_name().starts_with(prefix); };
    if (std::ranges::none_of(kForeignLibraryPrefixes, has_prefix)) continue;
    throw_error(ErrorClass::kOther,
                "the program has loaded another MPI library, {}; rebuild the library that links to it (see ldd) with "
                "Libra's mpicc, or use a build of it without MPI",
                library.get_path());
  }
}

}  // namespace libra
