#include "agent/ranks/library_selection.h"

#include <fcntl.h>
#include <link.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/foreign_library_names.h"
#include "base/loader_variables.h"
#include "file_journal/node_state.h"
#include "file_journal/preload_variables.h"
#include "loader_audit/static_storage_tunable.h"
#include "process/spawn.h"

namespace libra {
namespace {

constexpr std::size_t kMaxLibraryPrefixLength = 16;
constexpr std::size_t kMaxDynamicEntryCount = 4096;
#ifdef __SANITIZE_THREAD__
// This build's library loads ThreadSanitizer's run time.
constexpr std::size_t kStaticStorageSize = 1 << 20;
#else
// Enough for the libraries of memory allocators and OpenMP run times. Every thread pays for it in stack space.
constexpr std::size_t kStaticStorageSize = 8192;
#endif

// Reads the dynamic section of an executable. Whatever lies outside the file reads as zeros.
class DynamicSection {
 public:
  explicit DynamicSection(const std::string& path) : file_(::open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
    const auto header = read_value<ElfW(Ehdr)>(0);
    if (std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0 || header.e_phentsize != sizeof(ElfW(Phdr))) return;
    for (std::size_t index = 0; index < header.e_phnum; ++index) {
      const auto& segment = segments_.emplace_back(read_value<ElfW(Phdr)>(header.e_phoff + index * header.e_phentsize));
      if (segment.p_type == PT_DYNAMIC) read_entries(segment.p_offset);
    }
  }

  bool has_tag(int tag) const { return std::ranges::find(entries_, tag, &ElfW(Dyn)::d_tag) != entries_.end(); }

  bool needs_library(std::string_view name_prefix) const {
    return std::ranges::any_of(entries_, [&](const ElfW(Dyn) & entry) {
      if (entry.d_tag != DT_NEEDED) return false;
      const auto name = read_value<std::array<char, kMaxLibraryPrefixLength>>(locate_string(entry.d_un.d_val));
      return std::string_view(name.data(), name.size()).starts_with(name_prefix);
    });
  }

 private:
  template <typename T>
  T read_value(std::uint64_t offset) const {
    T value{};
    return ::pread(file_.get(), &value, sizeof value, static_cast<off_t>(offset)) == sizeof value ? value : T{};
  }

  void read_entries(std::uint64_t offset) {
    for (; entries_.size() < kMaxDynamicEntryCount; offset += sizeof(ElfW(Dyn))) {
      const auto& entry = entries_.emplace_back(read_value<ElfW(Dyn)>(offset));
      if (entry.d_tag == DT_STRTAB) string_table_address_ = entry.d_un.d_ptr;
      if (entry.d_tag == DT_NULL) return;
    }
  }

  std::uint64_t locate_string(std::uint64_t string_offset) const {
    for (const auto& segment : segments_) {
      const std::uint64_t offset = string_table_address_ + string_offset - segment.p_vaddr;
      if (segment.p_type == PT_LOAD && offset < segment.p_filesz) return segment.p_offset + offset;
    }
    return 0;
  }

  FileDescriptor file_;
  std::vector<ElfW(Phdr)> segments_;
  std::vector<ElfW(Dyn)> entries_;
  std::uint64_t string_table_address_ = 0;
};

const std::string& get_library_directory() {
  static const std::string kDirectory =
      (std::filesystem::path(get_own_executable_path()).parent_path() / LIBRA_RELATIVE_LIBRARY_DIR).lexically_normal();
  return kDirectory;
}

}  // namespace

void preload_file_journal(int state_descriptor, int local_index, Environment& environment) {
  environment[file_journal::kStateVariable] = format_text("{}:{}", state_descriptor, local_index);
  file_journal::add_preload_variables(get_library_directory(), environment);
}

void select_mpi_library(const std::string& executable_path, Environment& environment) {
  const std::string& library_directory = get_library_directory();
  if (library_directory.find(':') != std::string::npos) {
    throw_error(ErrorClass::kArgument, "the dynamic loader cannot use Libra in {}, since that path has a colon",
                library_directory);
  }
  const DynamicSection section(executable_path);
  // Such a library may provide MPI_Init, so that only the audit library can refuse it.
  const bool needs_foreign_library =
      std::ranges::any_of(kForeignLibraryPrefixes, [&](const char* prefix) { return section.needs_library(prefix); });
  // LD_LIBRARY_PATH is also split at semicolons.
  const bool can_use_search_path = !section.has_tag(DT_RPATH) && library_directory.find(';') == std::string::npos;
  if (section.needs_library("libmpi_abi.so.1") && !needs_foreign_library && can_use_search_path) {
    return add_loader_element(environment, "LD_LIBRARY_PATH", library_directory + "/libra");
  }
  environment["LIBRA_LIBRARY_DIR"] = library_directory;
  add_loader_element(environment, "LD_AUDIT", library_directory + "/libra_loader_audit.so");
  add_loader_element(environment, "GLIBC_TUNABLES",
                     format_text("{}{:0{}x}", kStaticStoragePrefix, kStaticStorageSize, kStaticStorageDigitCount));
}

}  // namespace libra
