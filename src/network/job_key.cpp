#include "network/job_key.h"

#include <fcntl.h>

#include <cctype>

#include "base/file_descriptor.h"
#include "network/crypto.h"

namespace libra {
namespace {

constexpr std::size_t kMaxKeyFileSize = kMiB;

// Reads until the end of the file rather than by its size, since `path` may be a pipe or an endless device.
Bytes read_key_file(const std::string& path) {
  const std::string operation = format_text("cannot read key file '{}'", path);
  const FileDescriptor file(check_system_call(::open(path.c_str(), O_RDONLY | O_CLOEXEC), operation));
  Bytes content;
  std::array<std::byte, 4 * kKiB> block;
  while (const ssize_t byte_count = check_system_call(::read(file.get(), block.data(), block.size()), operation)) {
    content.insert(content.end(), block.begin(), block.begin() + byte_count);
    if (content.size() > kMaxKeyFileSize) {
      throw_error(ErrorClass::kArgument, "key file '{}' is larger than {} bytes", path, kMaxKeyFileSize);
    }
  }
  return content;
}

}  // namespace

JobKey generate_job_key() { return {generate_random_digest()}; }

JobKey read_job_key(const std::string& path) {
  Bytes content = read_key_file(path);
  while (!content.empty() && std::isspace(static_cast<int>(content.back())) != 0) content.pop_back();
  if (content.empty()) {
    throw_error(ErrorClass::kArgument, "key file '{}' is empty; fill it with: head -c 32 /dev/urandom", path);
  }
  return {compute_digest({}, content)};
}

}  // namespace libra
