#include "image/capture/file_digest.h"

#include <array>

#include "base/checksum.h"
#include "base/program_digest.h"
#include "image/system_call.h"

namespace libra::image {
namespace {

constexpr off_t kChunkSize = kProgramDigestChunkSize;

}  // namespace

std::optional<std::uint64_t> compute_file_digest(int descriptor, const struct stat& status) {
  if (status.st_size > kMaxHashedFileSize) return status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec;
  std::array<std::byte, kChunkSize> chunk;
  std::uint64_t digest = 0;
  for (off_t offset = 0; offset < status.st_size; offset += kChunkSize) {
    const off_t size = std::min(kChunkSize, status.st_size - offset);
    if (invoke_system_call(SYS_pread64, descriptor, chunk.data(), size, offset) != size) return std::nullopt;
    digest = compute_checksum(std::span(chunk).first(size), digest);
  }
  return digest;
}

}  // namespace libra::image
