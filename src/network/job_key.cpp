#include "network/job_key.h"

#include <fcntl.h>

#include <cctype>

#include "base/file_descriptor.h"
#include "base/text_encoding.h"
#include "network/crypto.h"

namespace libra {
namespace {

constexpr std::size_t kMaxKeyFileSize = kMiB;

// Reads until the end of the file rather than by its size, since `path` may be a pipe or an endless device.
std::string read_key_file(const std::string& path) {
  const std::string operation = format_text("cannot read key file '{}'", path);
  const FileDescriptor file(check_system_call(::open(path.c_str(), O_RDONLY | O_CLOEXEC), operation));
  std::string content;
  std::array<char, 4 * kKiB> block;
  while (const ssize_t byte_count = check_system_call(::read(file.get(), block.data(), block.size()), operation)) {
    content.append(block.data(), byte_count);
    if (content.size() > kMaxKeyFileSize) {
      throw_error(ErrorClass::kArgument, "key file '{}' is larger than {} bytes", path, kMaxKeyFileSize);
    }
  }
  return content;
}

}  // namespace

JobKey generate_job_key() { return {generate_random_digest()}; }

JobKey read_job_key(const std::string& path) {
  const std::string content = read_key_file(path);
  if (is_utf16_text(content))
    throw_error(ErrorClass::kArgument, "key file '{}' is UTF-16 text; save it as UTF-8", path);
  std::string secret(remove_byte_order_mark(content));
  std::erase_if(secret, [](unsigned char character) { return std::isspace(character) != 0; });
  if (secret.empty()) {
    throw_error(ErrorClass::kArgument, "key file '{}' is empty; fill it with: head -c 32 /dev/urandom", path);
  }
  return {compute_digest({}, std::as_bytes(std::span(secret)))};
}

}  // namespace libra
