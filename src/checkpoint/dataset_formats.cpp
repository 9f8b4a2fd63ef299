#include "checkpoint/dataset_formats.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>

#include "base/checksum.h"

namespace libra {
namespace {

constexpr std::string_view kHdf5Signature = "\x89HDF\r\n\x1a\n";
constexpr std::array<std::string_view, 3> kNetcdfSignatures{"CDF\1", "CDF\2", "CDF\5"};
constexpr std::uint64_t kMinUserBlockSize = 512;
// The superblock of version 3 has a header, four addresses and a checksum.
constexpr std::size_t kVersionIndex = 8;
constexpr std::size_t kAddressSizeIndex = 9;
constexpr std::size_t kFlagsIndex = 11;
constexpr std::size_t kHeaderSize = 12;
constexpr std::size_t kMaxSuperblockSize = 48;
constexpr std::size_t kChunkSize = 256 * kKiB;

// Bob Jenkins's lookup3, which the HDF5 format specifies for metadata. `bytes` must not be empty.
std::uint32_t compute_lookup3(ByteView bytes) {
  constexpr std::size_t kBlockSize = 12;
  constexpr std::array kMixRotations{4, 6, 8, 16, 19, 4};
  constexpr std::array kFinalRotations{14, 11, 25, 16, 4, 14, 24};
  std::array<std::uint32_t, 3> words{};
  words.fill(0xdeadbeef + static_cast<std::uint32_t>(bytes.size()));
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    words[index % kBlockSize / 4] += std::to_integer<std::uint32_t>(bytes[index]) << (index % 4 * 8);
    if ((index + 1) % kBlockSize != 0 || index + 1 == bytes.size()) continue;
    for (std::size_t step = 0; step < kMixRotations.size(); ++step) {
      std::uint32_t& source = words[(step + 2) % 3];
      words[step % 3] = (words[step % 3] - source) ^ std::rotl(source, kMixRotations[step]);
      source += words[(step + 1) % 3];
    }
  }
  for (std::size_t step = 0; step < kFinalRotations.size(); ++step) {
    const std::uint32_t source = words[(step + 1) % 3];
    words[(step + 2) % 3] = (words[(step + 2) % 3] ^ source) - std::rotl(source, kFinalRotations[step]);
  }
  return words[2];
}

Bytes append_lookup3(Bytes bytes) {
  const std::uint32_t checksum = compute_lookup3(bytes);
  for (int shift = 0; shift < 32; shift += 8) bytes.push_back(static_cast<std::byte>(checksum >> shift));
  return bytes;
}

}  // namespace

bool DatasetFile::has_dataset_access_mode(const FileReference& reference) {
  return reference.is_own_descriptor() && (reference.open_flags & O_ACCMODE) == O_RDWR;
}

// It reads through the program's descriptor, since closing another one would release the program's record locks.
DatasetFile::DatasetFile(const FileReference& reference) {
  if (!has_dataset_access_mode(reference)) return;
  if ((reference.open_flags & O_DIRECT) != 0)
    cached_file_.reset(::open(reference.get_link_path().c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  descriptor_ = cached_file_ ? cached_file_.get() : reference.descriptor;
  if (::fstat(descriptor_, &status_) < 0) return;
  for (std::uint64_t offset = 0; std::cmp_less(offset, status_.st_size) && !is_hdf5();
       offset = std::max(2 * offset, kMinUserBlockSize)) {
    if (has_signature(offset, kHdf5Signature)) superblock_offset_ = offset;
  }
}

Bytes DatasetFile::read_bytes(std::uint64_t offset, std::size_t max_byte_count) const {
  Bytes bytes(max_byte_count);
  bytes.resize(std::max<ssize_t>(::pread(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset)), 0));
  return bytes;
}

bool DatasetFile::has_signature(std::uint64_t offset, std::string_view signature) const {
  return std::ranges::equal(read_bytes(offset, signature.size()), std::as_bytes(std::span(signature)));
}

bool DatasetFile::has_known_format() const {
  return is_hdf5() || std::ranges::any_of(kNetcdfSignatures, [&](auto text) { return has_signature(0, text); });
}

std::optional<std::uint64_t> DatasetFile::compute_content_checksum() const {
  if (!has_known_format()) return std::nullopt;
  std::uint64_t checksum = 0;
  for (std::uint64_t offset = is_hdf5() ? *superblock_offset_ + kMaxSuperblockSize : 0;
       std::cmp_less(offset, status_.st_size); offset += kChunkSize)
    checksum = compute_checksum(read_bytes(offset, kChunkSize), checksum);
  return checksum;
}

std::optional<PendingFile> DatasetFile::create_closed_superblock() const {
  if (!superblock_offset_) return std::nullopt;
  const Bytes stored = read_bytes(*superblock_offset_, kMaxSuperblockSize);
  if (stored.size() < kMaxSuperblockSize || stored[kVersionIndex] != std::byte{3} ||
      stored[kFlagsIndex] == std::byte{0})
    return std::nullopt;
  Bytes fields = stored;
  fields.resize(kHeaderSize + 4 * std::to_integer<std::size_t>(stored[kAddressSizeIndex]));
  const Bytes expected = append_lookup3(fields);
  if (std::ranges::mismatch(expected, stored).in1 != expected.end()) return std::nullopt;
  fields[kFlagsIndex] = std::byte{0};
  return PendingFile{static_cast<std::uint64_t>(status_.st_size),
                     storage::FileTime::from_timespec(status_.st_mtim),
                     {{*superblock_offset_, append_lookup3(fields)}}};
}

}  // namespace libra
