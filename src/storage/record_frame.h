// The frame that starts every file: a magic string, the format version, the body's size and checksum, and the body.
#pragma once

#include <array>

#include "base/codec.h"
#include "storage/disk.h"

namespace libra::storage {

inline constexpr std::uint32_t kFormatVersion = 5;
inline constexpr std::size_t kFrameHeaderSize = 24;
inline constexpr std::size_t kMaxRecordSize = 64 * kMiB;

using Magic = std::array<char, 8>;

// Throws "<path> is damaged: <reason>".
[[noreturn]] void throw_damage(const std::string& path, const std::string& reason);

struct FrameBody {
  std::uint32_t format_version = 0;
  Bytes bytes;
};

Bytes frame_body(const Magic& magic, ByteView body);
// Returns the verified body of the frame at the start of `file`.
FrameBody read_frame_body(const ReadableFile& file, const Magic& magic);

// A Record has LIBRA_FIELDS, a constant kMagic, and check_fields(), which throws Error for a value out of range.
// Its static functions decode_version_N(ByteView) convert the bodies of the earlier versions.
template <typename Record>
Bytes encode_record(const Record& record) {
  return frame_body(Record::kMagic, encode(record));
}

template <typename Record>
Record decode_record(const FrameBody& body, const std::string& path) {
  try {
    Record record = body.format_version == 1   ? Record::decode_version_1(body.bytes)
                    : body.format_version == 2 ? Record::decode_version_2(body.bytes)
                    : body.format_version == 3 ? Record::decode_version_3(body.bytes)
                    : body.format_version == 4 ? Record::decode_version_4(body.bytes)
                                               : decode<Record>(body.bytes);
    record.check_fields();
    return record;
  } catch (const Error& error) {
    throw_damage(path, error.what());
  }
}

template <typename Record>
Record read_record(const ReadableFile& file) {
  return decode_record<Record>(read_frame_body(file, Record::kMagic), file.get_path());
}

}  // namespace libra::storage
