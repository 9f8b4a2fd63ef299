#include "runtime/foreign_library.h"

#include <link.h>

#include <algorithm>
#include <string_view>

#include "base/error.h"
#include "base/foreign_library_names.h"

namespace libra {

void reject_foreign_mpi_library() {
  const auto match_library = [](dl_phdr_info* library, std::size_t /*size*/, void* result) {
    const std::string_view path = library->dlpi_name;
    const std::string_view file_name = path.substr(path.rfind('/') + 1);
    const auto has_prefix = [&](const char* prefix) { return file_name.starts_with(prefix); };
    if (std::ranges::none_of(kForeignLibraryPrefixes, has_prefix)) return 0;
    *static_cast<const char**>(result) = library->dlpi_name;
    return 1;
  };
  const char* foreign_path = nullptr;
  if (::dl_iterate_phdr(match_library, static_cast<void*>(&foreign_path)) == 0) return;
  throw_error(ErrorClass::kOther,
              "the program has loaded another MPI library, {}; rebuild the library that links to it (see ldd) with "
              "Libra's mpicc, or use a build of it without MPI",
              foreign_path);
}

}  // namespace libra
