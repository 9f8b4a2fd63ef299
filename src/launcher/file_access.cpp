#include "launcher/file_access.h"

#include <unistd.h>

#include "base/error.h"
#include "process/environment.h"

namespace libra {

std::string get_temporary_directory() {
  const std::string directory = find_variable("TMPDIR").value_or("");
  return directory.empty() ? "/var/tmp" : directory;
}

std::string read_range(int descriptor, std::uint64_t offset, std::size_t size, const std::string& file_name) {
  const std::string operation = "cannot read " + file_name;
  std::string bytes(size, '\0');
  for (std::size_t byte_count = 0; byte_count < size;) {
    const ssize_t count = check_system_call(
        ::pread(descriptor, bytes.data() + byte_count, size - byte_count, static_cast<off_t>(offset + byte_count)),
        operation);
    if (count == 0) return bytes.substr(0, byte_count);
    byte_count += count;
  }
  return bytes;
}

std::string read_exact_range(int descriptor, std::uint64_t offset, std::size_t size, const std::string& file_name) {
  std::string bytes = read_range(descriptor, offset, size, file_name);
  if (bytes.size() < size) throw_error(ErrorClass::kIo, "cannot read {}: it has been truncated", file_name);
  return bytes;
}

}  // namespace libra
