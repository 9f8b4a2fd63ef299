#include "file_journal/log_reader.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "file_journal/file_operations.h"

namespace libra::file_journal {
namespace {

constexpr std::size_t kSearchSize = 64 * kKiB;

// Returns an offset above `offset` such that no record starts in between.
std::uint64_t skip_fragment(const File& log, std::uint64_t offset) {
  const Bytes bytes = log.read_bytes(offset + 1, kSearchSize);
  const ByteView magic = view_bytes(RecordHeader::kMagic);
  const auto match = std::search(bytes.begin(), bytes.end(), magic.begin(), magic.end());
  return offset + 1 + (match == bytes.end() ? kSearchSize - magic.size() : match - bytes.begin());
}

std::string convert_to_text(ByteView bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

}  // namespace

std::vector<LoggedRecord> read_log(const std::string& path, std::size_t max_record_count) {
  const File log(path, O_RDONLY);
  std::vector<LoggedRecord> records;
  RecordHeader header;
  for (std::uint64_t offset = 0;;) {
    Bytes bytes = log.read_bytes(offset, sizeof header);
    if (bytes.size() < sizeof header || records.size() == max_record_count) return records;
    std::memcpy(&header, bytes.data(), sizeof header);
    if (header.magic == RecordHeader::kMagic && header.data_size <= RecordHeader::kMaxDataSize)
      bytes = log.read_bytes(offset, header.get_record_size());
    if (!starts_with_record(bytes)) {
      offset = skip_fragment(log, offset);
      continue;
    }
    const ByteView data = ByteView(bytes).last(header.data_size);
    records.push_back({header, convert_to_text(ByteView(bytes).subspan(sizeof header, header.path_size)),
                       header.kind == RecordKind::kBytes ? "" : convert_to_text(data),
                       offset + bytes.size() - data.size()});
    offset += bytes.size();
  }
}

}  // namespace libra::file_journal
