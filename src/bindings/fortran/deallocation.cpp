#include "bindings/fortran/deallocation.h"

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/loaded_object.h"
#include "checkpoint/freed_regions.h"

namespace libra::bindings::fortran {

// For src/fortran_modules/wrap_*.f90.
#pragma GCC visibility push(default)
extern "C" {
void mpix_free_block_(void* block) {
  record_deallocation(block);
  std::free(block);
}
void* mpix_reallocate_block_(void* block, std::size_t byte_count) { return reallocate_block(block, byte_count); }
}
#pragma GCC visibility pop

void redirect_deallocations() {
  constexpr std::array kSaveSymbols{"mpix_checkpoint_save_f08_", "mpix_checkpoint_isave_f08_",
                                    "mpix_checkpoint_isave_f_"};
  for (const LoadedObject& object : list_loaded_objects()) {
    const auto is_imported = [&](const char* name) {
      return object.may_have_symbol_suffix(name) && object.find_exported_symbol(name) == 0;
    };
    if (std::ranges::none_of(kSaveSymbols, is_imported)) continue;
    object.redirect_calls("free", reinterpret_cast<std::uintptr_t>(&mpix_free_block_));
    object.redirect_calls("realloc", reinterpret_cast<std::uintptr_t>(&mpix_reallocate_block_));
  }
}

}  // namespace libra::bindings::fortran
