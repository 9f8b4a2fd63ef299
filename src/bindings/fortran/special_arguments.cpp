#include "bindings/fortran/special_arguments.h"

#include <dlfcn.h>

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/error.h"
#include "base/loaded_object.h"

// gfortran emits the block in each user of a module that has it. With a definition in .data, GNU ld would resolve the
// block to this library, and fail if that is only an indirect dependency. The explicit section avoids ASan's redzones.
// gfortran may align a common block for the widest vector, and the linker warns if the definition has less.
[[gnu::aligned(64), gnu::section(".bss")]] MPI_ABI_Special_arguments mpi_special_arguments_;

namespace libra::bindings::fortran {
namespace {

constexpr std::string_view kBlockSymbol = "mpi_special_arguments_";
// See src/fortran_modules/block_note.cpp.
constexpr std::string_view kBlockNoteName = "Libra block";

// What is known about the copy of the block in one loaded object.
class BlockCopy {
 public:
  explicit BlockCopy(LoadedObject object) : object_(std::move(object)) {
    address_ = object_.find_exported_symbol(kBlockSymbol);
    if (address_ != 0) return;
    const auto* pointer = static_cast<const void* const*>(object_.find_note_target(kBlockNoteName));
    if (pointer != nullptr && has_address(*pointer)) {
      address_ = reinterpret_cast<std::uintptr_t>(*pointer);
      return;
    }
    const std::vector<std::string_view> imports = object_.list_imported_symbols();
    // The note imports the block even if -fwhole-program has given the program a private copy.
    if (pointer == nullptr && std::ranges::count(imports, kBlockSymbol) > 0) return;
    address_ = object_.find_local_symbol(kBlockSymbol);
    may_be_hidden_ = address_ == 0 && std::ranges::any_of(imports, is_fortran_procedure) && object_.is_stripped();
  }

  bool has_address(const void* address) const {
    return object_.find_segment(reinterpret_cast<std::uintptr_t>(address)) != nullptr;
  }

  SpecialArgument identify_argument(const void* address, SpecialArguments valid_arguments) const {
    if (may_be_hidden_) reject_ambiguous_address(address, valid_arguments);
    return address_ != 0 ? identify_in_block(address, address_) : SpecialArgument::kNone;
  }

 private:
  static bool is_fortran_procedure(std::string_view name) {
    if (name.starts_with('p')) name.remove_prefix(1);
    return name.starts_with("mpi_") && name.ends_with('_');
  }

  // Nothing writes to the block, so it consists of zeros.
  void reject_ambiguous_address(const void* address, SpecialArguments valid_arguments) const {
    constexpr std::size_t kSize = sizeof(MPI_ABI_Special_arguments);
    for (const SpecialArgument argument : valid_arguments) {
      const std::uintptr_t block = reinterpret_cast<std::uintptr_t>(address) - static_cast<std::uintptr_t>(argument);
      if (!has_alignment_of(argument, address) || !object_.is_zero_initialized(block, kSize) || !is_zero(block, kSize))
        continue;
      throw_error(
          ErrorClass::kArgument,
          "an argument may be a constant such as MPI_IN_PLACE or MPI_STATUS_IGNORE, but {} hides and strips the "
          "symbol {}; link it again with mpifort, or export that symbol",
          object_.get_path().empty() ? "the executable" : object_.get_path(), kBlockSymbol);
    }
  }

  // The range may cover several of the program's variables.
  [[gnu::no_sanitize("address", "thread")]] static bool is_zero(std::uintptr_t address, std::size_t byte_count) {
    for (std::size_t offset = 0; offset < byte_count; ++offset) {
      if (*reinterpret_cast<const char*>(address + offset) != 0) return false;
    }
    return true;
  }

  LoadedObject object_;
  std::uintptr_t address_ = 0;
  bool may_be_hidden_ = false;
};

// Has the objects in which an argument has been, since the last dlclose that unloaded any.
class BlockCopyCache {
 public:
  SpecialArgument identify_argument(const void* address, SpecialArguments valid_arguments) {
    const std::uint64_t unload_count = count_unloaded_objects();
    const std::lock_guard lock(mutex_);
    if (std::exchange(unload_count_, unload_count) != unload_count) copies_.clear();
    const BlockCopy* copy = find_copy(address);
    return copy != nullptr ? copy->identify_argument(address, valid_arguments) : SpecialArgument::kNone;
  }

 private:
  const BlockCopy* find_copy(const void* address) {
    for (const BlockCopy& copy : copies_) {
      if (copy.has_address(address)) return &copy;
    }
    std::optional<LoadedObject> object = find_loaded_object(address);
    return object ? &copies_.emplace_back(std::move(*object)) : nullptr;
  }

  std::mutex mutex_;
  std::uint64_t unload_count_ = 0;
  std::vector<BlockCopy> copies_;
};

}  // namespace

SpecialArgument identify_in_copies(const void* address, SpecialArguments valid_arguments) {
#if __GLIBC_PREREQ(2, 35)
  // These shortcuts take no lock. They cover the heap, the stacks, and the executable, which is never unloaded.
  dl_find_object object;
  if (::_dl_find_object(const_cast<void*>(address), &object) != 0) return SpecialArgument::kNone;
  if (object.dlfo_link_map->l_name[0] == '\0') {
    static const BlockCopy kExecutableCopy(list_loaded_objects().front());
    return kExecutableCopy.identify_argument(address, valid_arguments);
  }
#endif
  static BlockCopyCache cache;
  return cache.identify_argument(address, valid_arguments);
}

}  // namespace libra::bindings::fortran
