#include "file_journal/record.h"

#include <cstring>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace libra::file_journal {

std::uint64_t compute_record_checksum(const RecordHeader& header, std::string_view path, ByteView data) {
  const std::uint64_t seed = XXH3_64bits(&header, offsetof(RecordHeader, checksum));
  return XXH3_64bits_withSeed(data.data(), data.size(), XXH3_64bits_withSeed(path.data(), path.size(), seed));
}

bool starts_with_record(ByteView bytes) {
  RecordHeader header;
  if (bytes.size() < sizeof header) return false;
  std::memcpy(&header, bytes.data(), sizeof header);
  if (header.magic != RecordHeader::kMagic || header.get_record_size() > bytes.size()) return false;
  const std::string_view path(reinterpret_cast<const char*>(bytes.data()) + sizeof header, header.path_size);
  return header.checksum ==
         compute_record_checksum(header, path, bytes.subspan(sizeof header + path.size(), header.data_size));
}

std::uint64_t hash_path(std::string_view path) { return XXH3_64bits(path.data(), path.size()); }

}  // namespace libra::file_journal
