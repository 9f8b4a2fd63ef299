#include "checkpoint/file_holes.h"

#include <cerrno>

#include "storage/posix_disk.h"

namespace libra {
namespace {

// The unit of st_blocks, and the part of a block that is read first.
constexpr std::size_t kSectorSize = 512;

// After an error the rest of the file counts as data.
std::vector<storage::FileRange> query_holes(int descriptor, off_t byte_count) {
  std::vector<storage::FileRange> holes;
  for (off_t end_offset = 0; end_offset < byte_count;) {
    const off_t offset = ::lseek(descriptor, end_offset, SEEK_HOLE);
    if (offset < end_offset || offset >= byte_count) break;
    end_offset = ::lseek(descriptor, offset, SEEK_DATA);
    if (end_offset > byte_count || (end_offset < 0 && errno == ENXIO)) end_offset = byte_count;
    if (end_offset <= offset) break;
    holes.push_back({static_cast<std::uint64_t>(offset), static_cast<std::uint64_t>(end_offset - offset)});
  }
  return holes;
}

}  // namespace

std::vector<storage::FileRange> find_holes(const std::string& path, const struct stat& status) {
  const off_t allocated_size = status.st_blocks * static_cast<off_t>(kSectorSize);
  if (allocated_size >= status.st_size) return {};
  FileDescriptor descriptor = storage::open_regular_file(path);
  std::vector<storage::FileRange> holes = query_holes(descriptor.get(), status.st_size);
  if (!holes.empty() || allocated_size >= status.st_size / 2) return holes;
  // Some file systems, such as NFS before version 4.2, have holes but do not report them.
  return find_zero_blocks(*storage::adopt_file(std::move(descriptor), path, storage::ReadMode::kCached),
                          status.st_size);
}

std::vector<storage::FileRange> find_zero_blocks(const storage::ReadableFile& file, std::uint64_t byte_count) {
  const Bytes zeros(kZeroBlockSize);
  Bytes buffer(kZeroBlockSize);
  const auto is_zero = [&](std::uint64_t offset, std::size_t size) {
    file.read_bytes(offset, MutableByteView(buffer).first(size));
    return std::memcmp(buffer.data(), zeros.data(), size) == 0;
  };
  std::vector<storage::FileRange> runs;
  for (std::uint64_t offset = 0; offset + kZeroBlockSize <= byte_count; offset += kZeroBlockSize) {
    if (!is_zero(offset, kSectorSize) || !is_zero(offset, kZeroBlockSize)) continue;
    if (runs.empty() || runs.back().offset + runs.back().byte_count != offset) runs.push_back({offset, 0});
    runs.back().byte_count += kZeroBlockSize;
  }
  return runs;
}

}  // namespace libra
