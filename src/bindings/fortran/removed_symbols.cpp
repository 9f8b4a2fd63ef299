#include "bindings/fortran/removed_symbols.h"

#include <algorithm>

#include "base/error.h"
#include "base/loaded_object.h"
#include "bindings/entry_point.h"

namespace libra::bindings::fortran {
namespace {

std::string format_rebuild_request(std::string_view caller, std::string_view name) {
  return format_text(
      "{} calls {}, a Fortran procedure of an earlier release of Libra; rebuild it from its sources with this release",
      caller, name);
}

bool is_libra(const LoadedObject& object) {
  return object.find_segment(reinterpret_cast<std::uintptr_t>(&is_libra)) != nullptr;
}

}  // namespace

void reject_removed_symbols() {
  const std::vector<LoadedObject> objects = list_loaded_objects();
  for (const LoadedObject& object : objects) {
    for (const std::string_view suffix : {"_f08ts", "_cfi_"}) {
      if (!object.may_have_symbol_suffix(suffix)) continue;
      for (const std::string_view name : object.list_imported_symbols(/*should_include_weak=*/false)) {
        const std::string_view base_name = name.substr(name.starts_with('P') || name.starts_with('p') ? 1 : 0);
        if (!name.ends_with(suffix) || !(base_name.starts_with("MPI") || base_name.starts_with("mpi_"))) continue;
        const auto has_definition = [&](const LoadedObject& other) {
          return !is_libra(other) && other.find_exported_symbol(name) != 0;
        };
        if (std::ranges::any_of(objects, has_definition)) continue;
        const std::string_view caller = object.get_path().empty() ? "the executable" : object.get_path();
        throw_error(ErrorClass::kOther, "{}", format_rebuild_request(caller, name));
      }
    }
  }
}

void terminate_for_removed_symbol(const char* name) {
  const CallGuard call_guard;
  terminate_rank({.error_class = ErrorClass::kOther, .text = format_rebuild_request("a loaded library", name)});
}

}  // namespace libra::bindings::fortran
