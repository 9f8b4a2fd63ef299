#include "agent/build_identity.h"

#include <link.h>

#include <span>

#include "base/checksum.h"
#include "base/format.h"
#include "base/loaded_object.h"
#include "base/program_digest.h"
#include "storage/program_file_store.h"

namespace libra {
namespace {

// The notes of an executable include its build id. The first object that the loader lists is the executable.
int compute_note_checksum(dl_phdr_info* object, std::size_t /*size*/, void* result) {
  auto& checksum = *static_cast<std::uint64_t*>(result);
  for (const ElfW(Phdr) & header : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const auto* bytes = reinterpret_cast<const std::byte*>(object->dlpi_addr + header.p_vaddr);
    if (header.p_type == PT_NOTE) checksum = compute_checksum({bytes, header.p_filesz}, checksum);
  }
  return 1;
}

}  // namespace

const std::string& get_build_identity() {
  static const std::string identity = [] {
    std::uint64_t checksum = 0;
    ::dl_iterate_phdr(compute_note_checksum, &checksum);
    return format_text("{} (build {:016x})", LIBRA_VERSION, checksum);
  }();
  return identity;
}

// The link in /proc also works after an installation has replaced the file.
const ProgramFilePaths& list_agent_files() {
  static const ProgramFilePaths files = [] {
    constexpr const char* kExecutablePath = "/proc/self/exe";
    const std::uint64_t digest = storage::compute_program_digest(*storage::open_program_file(kExecutablePath));
    ProgramFilePaths paths{{std::string(storage::kStoredAgentPrefix) + format_program_digest(digest), kExecutablePath}};
    for (const LoadedObject& object : list_loaded_objects()) {
      if (object.get_file_name().starts_with("libisal.")) paths.emplace(object.get_file_name(), object.get_path());
    }
    return paths;
  }();
  return files;
}

}  // namespace libra
