#include "bindings/fortran/removed_symbols.h"

#include <algorithm>

#include "base/error.h"
#include "base/loaded_object.h"

namespace libra::bindings::fortran {

void reject_removed_symbols() {
  const std::vector<LoadedObject> objects = list_loaded_objects();
  for (const LoadedObject& object : objects) {
    for (const std::string_view suffix : {"_f08ts", "_cfi_"}) {
      if (!object.may_have_symbol_suffix(suffix)) continue;
      for (const std::string_view name : object.list_imported_symbols(/*should_include_weak=*/false)) {
        const std::string_view base_name = name.substr(name.starts_with('P') || name.starts_with('p') ? 1 : 0);
        if (!name.ends_with(suffix) || !(base_name.starts_with("MPI") || base_name.starts_with("mpi_"))) continue;
        const auto has_definition = [&](const LoadedObject& other) { return other.find_exported_symbol(name) != 0; };
        if (std::ranges::any_of(objects, has_definition)) continue;
        throw_error(ErrorClass::kOther,
                    "{} calls {}, a Fortran procedure of an earlier release of Libra; rebuild it from its sources "
                    "with this release",
                    object.get_path().empty() ? "the executable" : object.get_path(), name);
      }
    }
  }
}

}  // namespace libra::bindings::fortran
