#include "storage/output_record.h"

#include <sys/utsname.h>

#include <fstream>

#include "base/checksum.h"

namespace libra::storage {
namespace {

Bytes read_section_bytes(const SectionReader& reader, std::uint64_t byte_count) {
  Bytes bytes;
  reader(byte_count, [&](ByteView part) { codec::write_bytes(bytes, part); });
  return bytes;
}

}  // namespace

HostIdentity HostIdentity::read_own() {
  utsname names{};
  ::uname(&names);
  HostIdentity host{names.nodename};
  if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> host.boot_id)) host.boot_id = host.name;
  return host;
}

Bytes encode_output_record(const OutputRecord& record) { return encode(encode(record)); }

OutputRecord read_output_record(const SectionReader& reader) {
  const auto byte_count = decode<std::uint32_t>(read_section_bytes(reader, sizeof(std::uint32_t)));
  return decode<OutputRecord>(read_section_bytes(reader, byte_count));
}

std::uint64_t compute_path_checksum(const std::string& path) {
  return compute_checksum(std::as_bytes(std::span(path)));
}

}  // namespace libra::storage
