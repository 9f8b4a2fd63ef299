// The executable and the shared libraries of this process. Lookups read an object's own ELF tables, so they do not
// depend on the scope in which it was loaded, and do not wait for a dlopen in another thread.
#pragma once

#include <link.h>

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace libra {

using ElfSection = ElfW(Shdr);
using ElfSegment = ElfW(Phdr);
using ElfSymbol = ElfW(Sym);

// Valid until the object is unloaded.
class LoadedObject {
 public:
  explicit LoadedObject(const dl_phdr_info& info);

  // Empty for the executable.
  std::string_view get_path() const { return path_; }
  std::string_view get_file_name() const { return get_path().substr(path_.rfind('/') + 1); }
  // Returns the loaded segment that contains `address`, or null.
  const ElfSegment* find_segment(std::uintptr_t address) const;
  std::uintptr_t get_address(const ElfSegment& segment) const { return base_ + segment.p_vaddr; }
  // Whether the range lies in the part of a segment that has no contents in the file.
  bool is_zero_initialized(std::uintptr_t address, std::size_t byte_count) const;

  // Returns the address of the object's own definition of a dynamic symbol, or 0.
  std::uintptr_t find_exported_symbol(std::string_view name) const;
  // The same for the symbol table of the file. Also 0 if the file is stripped, or was replaced after loading.
  std::uintptr_t find_local_symbol(std::string_view name) const;
  bool is_stripped() const;
  // Searches the segments that are not writable.
  bool has_constant(std::string_view text) const;
  // Returns the target of the ELF note `name`, whose value is a 32-bit offset from itself, or null.
  const void* find_note_target(std::string_view name) const;
  // Whether the name of a dynamic symbol may end in `suffix`. Unlike list_imported_symbols, this opens no file.
  bool may_have_symbol_suffix(std::string_view suffix) const;
  std::vector<std::string_view> list_imported_symbols() const;

  // Sends the object's calls of the imported function `name` to `target`, if they use the procedure linkage table.
  void redirect_calls(std::string_view name, std::uintptr_t target) const;
  // `replacements` maps the address of a function to another one. The first makes later lookups of the object's own
  // functions find the replacements, and the second changes the imported functions that the loader has already bound.
  void replace_definitions(const std::map<std::uintptr_t, std::uintptr_t>& replacements) const;
  void replace_bindings(const std::map<std::uintptr_t, std::uintptr_t>& replacements) const;
  // Runs the functions that the loader would run at exit.
  void run_destructors() const;

 private:
  std::span<const ElfW(Rela)> get_relocations(int table_tag, int size_tag) const;
  void write_relocation(std::uintptr_t address, std::uintptr_t value) const;
  std::string find_file_path() const;
  std::uintptr_t find_dynamic_value(int tag) const;
  template <typename T>
  const T* find_dynamic_table(int tag) const;
  std::span<const ElfSymbol> get_dynamic_symbols() const;
  std::uintptr_t find_definition(std::span<const ElfSymbol> symbols, const char* strings, std::string_view name) const;

  std::string path_;
  std::uintptr_t base_;
  std::span<const ElfSegment> segments_;
};

// The executable is the first.
std::vector<LoadedObject> list_loaded_objects();
std::optional<LoadedObject> find_loaded_object(const void* address);

// Changes whenever an object is unloaded.
std::uint64_t count_unloaded_objects();

}  // namespace libra
