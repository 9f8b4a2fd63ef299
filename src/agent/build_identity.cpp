#include "agent/build_identity.h"

#include <link.h>

#include <span>

#include "base/checksum.h"
#include "base/format.h"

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

}  // namespace libra
