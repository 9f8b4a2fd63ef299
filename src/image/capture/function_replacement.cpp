#include "image/capture/function_replacement.h"

#include <dlfcn.h>
#include <gnu/lib-names.h>

#include "base/loaded_object.h"

namespace libra::image {

void FunctionReplacements::apply_all() const {
  const std::vector<LoadedObject> objects = list_loaded_objects();
  for (const LoadedObject& object : objects) {
    if (object.get_file_name() == LIBC_SO) object.replace_definitions(addresses_);
  }
  for (const LoadedObject& object : objects) object.replace_bindings(addresses_);
}

std::uintptr_t FunctionReplacements::add_address(const char* name, std::uintptr_t replacement) {
  static void* const library = ::dlopen(LIBC_SO, RTLD_NOW | RTLD_NOLOAD);
  const auto original = reinterpret_cast<std::uintptr_t>(::dlsym(library, name));
  if (original != 0) addresses_[original] = replacement;
  return original;
}

}  // namespace libra::image
