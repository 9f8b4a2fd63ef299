#include "base/loaded_object.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>

#include "base/address_space.h"
#include "base/memory_mapping.h"

namespace libra {
namespace {

// Stops when `visit` returns true. No object is unloaded meanwhile.
template <typename Visitor>
void visit_objects(Visitor visit) {
  const auto call_visitor = [](dl_phdr_info* info, std::size_t /*size*/, void* visitor) -> int {
    return (*static_cast<Visitor*>(visitor))(*info);
  };
  ::dl_iterate_phdr(call_visitor, &visit);
}

const ElfSegment* find_load_segment(std::span<const ElfSegment> segments, std::uintptr_t offset) {
  for (const ElfSegment& segment : segments) {
    if (segment.p_type == PT_LOAD && offset - segment.p_vaddr < segment.p_memsz) return &segment;
  }
  return nullptr;
}

// Unlike the name under which an object was loaded, this path does not depend on the working directory.
std::string find_mapped_path(std::uintptr_t address) {
  std::ifstream maps("/proc/thread-self/maps");
  for (std::string line; std::getline(maps, line);) {
    char* separator = nullptr;
    const std::uintptr_t begin = std::strtoull(line.c_str(), &separator, 16);
    const std::uintptr_t end = std::strtoull(separator + 1, nullptr, 16);
    if (address >= begin && address < end) return line.substr(std::min(line.find('/'), line.size()));
  }
  return {};
}

// Returns an empty mapping if the file cannot be opened.
MemoryMapping map_file(const std::string& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!file || ::fstat(file.get(), &status) != 0) return {};
  return {file.get(), 0, static_cast<std::size_t>(status.st_size), PROT_READ};
}

// Returns an empty span if the file is too short.
template <typename T>
std::span<const T> get_table(ByteView file, std::size_t offset, std::size_t byte_count) {
  if (offset > file.size() || byte_count > file.size() - offset) return {};
  return {reinterpret_cast<const T*>(file.data() + offset), byte_count / sizeof(T)};
}

// Reads sections by name. A file that cannot be opened has none.
class ElfFile {
 public:
  explicit ElfFile(const std::string& path) : mapping_(map_file(path)) {}

  template <typename T>
  std::span<const T> get_section(std::string_view name) const {
    const ByteView file = mapping_.get_bytes();
    const std::span header = get_table<ElfW(Ehdr)>(file, 0, sizeof(ElfW(Ehdr)));
    if (header.empty()) return {};
    const std::span sections = get_table<ElfSection>(file, header[0].e_shoff, header[0].e_shnum * sizeof(ElfSection));
    if (header[0].e_shstrndx >= sections.size()) return {};
    const ElfSection& name_section = sections[header[0].e_shstrndx];
    const std::span names = get_table<char>(file, name_section.sh_offset, name_section.sh_size);
    for (const ElfSection& section : sections) {
      if (section.sh_name < names.size() && &names[section.sh_name] == name)
        return get_table<T>(file, section.sh_offset, section.sh_size);
    }
    return {};
  }

 private:
  MemoryMapping mapping_;
};

// A sanitizer would report the padding between constants, also in memmem.
[[gnu::no_sanitize("address")]] bool contains_text(const char* bytes, std::size_t byte_count, const char* text,
                                                   std::size_t length) {
  for (std::size_t offset = 0; offset + length <= byte_count; ++offset) {
    std::size_t index = 0;
    while (index < length && bytes[offset + index] == text[index]) ++index;
    if (index == length) return true;
  }
  return false;
}

// The table has no symbol count. The last chain ends at the last symbol, with its lowest bit set.
std::size_t count_hashed_symbols(const std::uint32_t* gnu_hash_table) {
  const std::uint32_t bucket_count = gnu_hash_table[0], first_index = gnu_hash_table[1];
  const std::size_t filter_length = gnu_hash_table[2] * (sizeof(ElfW(Addr)) / sizeof(std::uint32_t));
  const std::span buckets(gnu_hash_table + 4 + filter_length, bucket_count);
  std::uint32_t index = buckets.empty() ? 0 : std::ranges::max(buckets);
  if (index < first_index) return first_index;
  const std::uint32_t* chains = buckets.data() + buckets.size();
  while ((chains[index - first_index] & 1) == 0) ++index;
  return index + 1;
}

}  // namespace

LoadedObject::LoadedObject(const dl_phdr_info& info)
    : path_(info.dlpi_name), base_(info.dlpi_addr), segments_(info.dlpi_phdr, info.dlpi_phnum) {}

const ElfSegment* LoadedObject::find_segment(std::uintptr_t address) const {
  return find_load_segment(segments_, address - base_);
}

bool LoadedObject::is_zero_initialized(std::uintptr_t address, std::size_t byte_count) const {
  const ElfSegment* segment = find_segment(address);
  if (segment == nullptr) return false;
  const std::uintptr_t offset = address - base_ - segment->p_vaddr;
  return offset >= segment->p_filesz && offset + byte_count <= segment->p_memsz;
}

std::uintptr_t LoadedObject::find_dynamic_value(int tag) const {
  const auto segment = std::ranges::find(segments_, ElfW(Word){PT_DYNAMIC}, &ElfSegment::p_type);
  if (segment == segments_.end()) return 0;
  for (auto* entry = reinterpret_cast<const ElfW(Dyn)*>(base_ + segment->p_vaddr); entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == tag) return entry->d_un.d_val;
  }
  return 0;
}

// The loader relocates only some entries of the dynamic section.
template <typename T>
const T* LoadedObject::find_dynamic_table(int tag) const {
  const std::uintptr_t value = find_dynamic_value(tag);
  return reinterpret_cast<const T*>(value == 0 || find_segment(value) != nullptr ? value : base_ + value);
}

std::span<const ElfSymbol> LoadedObject::get_dynamic_symbols() const {
  const auto* symbols = find_dynamic_table<ElfSymbol>(DT_SYMTAB);
  if (const auto* table = find_dynamic_table<std::uint32_t>(DT_HASH)) return {symbols, table[1]};
  if (const auto* table = find_dynamic_table<std::uint32_t>(DT_GNU_HASH)) return {symbols, count_hashed_symbols(table)};
  return {};
}

std::uintptr_t LoadedObject::find_definition(std::span<const ElfSymbol> symbols, const char* strings,
                                             std::string_view name) const {
  for (const ElfSymbol& symbol : symbols) {
    if (symbol.st_shndx != SHN_UNDEF && strings + symbol.st_name == name) return base_ + symbol.st_value;
  }
  return 0;
}

std::uintptr_t LoadedObject::find_exported_symbol(std::string_view name) const {
  return find_definition(get_dynamic_symbols(), find_dynamic_table<char>(DT_STRTAB), name);
}

// The kernel appends " (deleted)" to the path of a replaced file, so that none is found.
std::string LoadedObject::find_file_path() const {
  const auto first_segment = std::ranges::find(segments_, ElfW(Word){PT_LOAD}, &ElfSegment::p_type);
  return find_mapped_path(base_ + first_segment->p_vaddr);
}

std::uintptr_t LoadedObject::find_local_symbol(std::string_view name) const {
  const ElfFile file(find_file_path());
  const std::span symbols = file.get_section<ElfSymbol>(".symtab");
  const std::span strings = file.get_section<char>(".strtab");
  return strings.empty() ? 0 : find_definition(symbols, strings.data(), name);
}

// "strip -x" keeps the table. The C runtime's start files give every object a local variable.
bool LoadedObject::is_stripped() const {
  const ElfFile file(find_file_path());
  return std::ranges::none_of(file.get_section<ElfSymbol>(".symtab"), [](const ElfSymbol& symbol) {
    return symbol.st_info == ELF64_ST_INFO(STB_LOCAL, STT_OBJECT);
  });
}

bool LoadedObject::has_constant(std::string_view text) const {
  return std::ranges::any_of(segments_, [&](const ElfSegment& segment) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & (PF_R | PF_W)) != PF_R) return false;
    const auto* begin = reinterpret_cast<const char*>(base_ + segment.p_vaddr);
    return contains_text(begin, segment.p_filesz, text.data(), text.size());
  });
}

const void* LoadedObject::find_note_target(std::string_view name) const {
  for (const ElfSegment& segment : segments_) {
    if (segment.p_type != PT_NOTE || segment.p_align != 4 || find_segment(base_ + segment.p_vaddr) == nullptr) continue;
    const auto pad_size = [](std::size_t byte_count) { return (byte_count + 3) / 4 * 4; };
    std::string_view notes(reinterpret_cast<const char*>(base_ + segment.p_vaddr), segment.p_filesz);
    while (notes.size() >= sizeof(ElfW(Nhdr))) {
      const auto& header = *reinterpret_cast<const ElfW(Nhdr)*>(notes.data());
      const std::size_t value_offset = sizeof(header) + pad_size(header.n_namesz);
      const std::size_t note_size = value_offset + pad_size(header.n_descsz);
      if (note_size > notes.size()) break;
      if (header.n_namesz == name.size() + 1 && notes.substr(sizeof(header)).starts_with(name) &&
          header.n_descsz == sizeof(std::int32_t)) {
        const char* value = notes.data() + value_offset;
        return value + *reinterpret_cast<const std::int32_t*>(value);
      }
      notes.remove_prefix(note_size);
    }
  }
  return nullptr;
}

bool LoadedObject::may_have_symbol_suffix(std::string_view suffix) const {
  const std::string_view strings(find_dynamic_table<char>(DT_STRTAB), find_dynamic_value(DT_STRSZ));
  return strings.find(std::string(suffix) + '\0') != std::string_view::npos;
}

std::vector<std::string_view> LoadedObject::list_imported_symbols() const {
  // The hash table does not count the imports if the object exports nothing.
  const std::size_t count =
      std::max(get_dynamic_symbols().size(), ElfFile(find_file_path()).get_section<ElfSymbol>(".dynsym").size());
  const char* strings = find_dynamic_table<char>(DT_STRTAB);
  std::vector<std::string_view> names;
  for (const ElfSymbol& symbol : std::span(find_dynamic_table<ElfSymbol>(DT_SYMTAB), count)) {
    if (symbol.st_shndx == SHN_UNDEF) names.emplace_back(strings + symbol.st_name);
  }
  return names;
}

std::span<const ElfW(Rela)> LoadedObject::get_relocations(int table_tag, int size_tag) const {
  if (table_tag == DT_JMPREL && find_dynamic_value(DT_PLTREL) != DT_RELA) return {};
  return {find_dynamic_table<ElfW(Rela)>(table_tag), find_dynamic_value(size_tag) / sizeof(ElfW(Rela))};
}

// The loader has made the whole pages of PT_GNU_RELRO read-only.
void LoadedObject::write_relocation(std::uintptr_t address, std::uintptr_t value) const {
  const std::uintptr_t page_size = get_page_size();
  const auto relro = std::ranges::find(segments_, ElfW(Word){PT_GNU_RELRO}, &ElfSegment::p_type);
  const ElfW(Word) flags = find_segment(address)->p_flags;
  const bool is_read_only = (flags & PF_W) == 0 || (relro != segments_.end() && address >= base_ + relro->p_vaddr &&
                                                    address < ((base_ + relro->p_vaddr + relro->p_memsz) & -page_size));
  const int protection = PROT_READ | ((flags & PF_X) != 0 ? PROT_EXEC : 0);
  void* page = reinterpret_cast<void*>(address & -page_size);
  if (is_read_only && ::mprotect(page, page_size, protection | PROT_WRITE) != 0) return;
  *reinterpret_cast<std::uintptr_t*>(address) = value;
  if (is_read_only) ::mprotect(page, page_size, protection);
}

void LoadedObject::redirect_calls(std::string_view name, std::uintptr_t target) const {
  const auto* symbols = find_dynamic_table<ElfSymbol>(DT_SYMTAB);
  const char* strings = find_dynamic_table<char>(DT_STRTAB);
  for (const auto& relocation : get_relocations(DT_JMPREL, DT_PLTRELSZ)) {
    const ElfSymbol& symbol = symbols[ELF64_R_SYM(relocation.r_info)];
    // With a value, the entry is the function's address in all objects, so `target` might call itself through it.
    if (symbol.st_value == 0 && strings + symbol.st_name == name) write_relocation(base_ + relocation.r_offset, target);
  }
}

void LoadedObject::replace_definitions(const std::map<std::uintptr_t, std::uintptr_t>& replacements) const {
  for (const ElfSymbol& symbol : get_dynamic_symbols()) {
    const auto entry = replacements.find(base_ + symbol.st_value);
    if (entry == replacements.end()) continue;
    write_relocation(reinterpret_cast<std::uintptr_t>(&symbol.st_value), entry->second - base_);
  }
}

void LoadedObject::replace_bindings(const std::map<std::uintptr_t, std::uintptr_t>& replacements) const {
  const auto* symbols = find_dynamic_table<ElfSymbol>(DT_SYMTAB);
  for (const std::span relocations : {get_relocations(DT_JMPREL, DT_PLTRELSZ), get_relocations(DT_RELA, DT_RELASZ)}) {
    for (const auto& relocation : relocations) {
      const std::uintptr_t address = base_ + relocation.r_offset;
      const auto symbol_index = ELF64_R_SYM(relocation.r_info);
      if (symbol_index == 0 || symbols[symbol_index].st_shndx != SHN_UNDEF || address % sizeof address != 0) continue;
      const auto entry = replacements.find(*reinterpret_cast<const std::uintptr_t*>(address));
      if (entry != replacements.end()) write_relocation(address, entry->second);
    }
  }
}

void LoadedObject::run_destructors() const {
  using Destructor = void (*)();
  const auto* destructors = find_dynamic_table<Destructor>(DT_FINI_ARRAY);
  for (std::size_t index = find_dynamic_value(DT_FINI_ARRAYSZ) / sizeof(Destructor); index > 0; --index) {
    destructors[index - 1]();
  }
}

std::vector<LoadedObject> list_loaded_objects() {
  std::vector<LoadedObject> objects;
  visit_objects([&](const dl_phdr_info& info) {
    objects.emplace_back(info);
    return false;
  });
  return objects;
}

std::optional<LoadedObject> find_loaded_object(const void* address) {
  std::optional<LoadedObject> object;
  visit_objects([&](const dl_phdr_info& info) {
    const std::span segments(info.dlpi_phdr, info.dlpi_phnum);
    if (find_load_segment(segments, reinterpret_cast<std::uintptr_t>(address) - info.dlpi_addr)) object.emplace(info);
    return object.has_value();
  });
  return object;
}

std::uint64_t count_unloaded_objects() {
  std::uint64_t count = 0;
  visit_objects([&](const dl_phdr_info& info) {
    count = info.dlpi_subs;
    return true;
  });
  return count;
}

}  // namespace libra
