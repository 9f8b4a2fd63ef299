#include "storage/record_frame.h"

#include "base/checksum.h"
#include "storage/failure.h"

namespace libra::storage {
namespace {

struct FrameHeader {
  Magic magic{};
  std::uint32_t format_version = 0;
  std::uint32_t body_size = 0;
  std::uint64_t body_checksum = 0;

  LIBRA_FIELDS(magic, format_version, body_size, body_checksum)
};

// The seed makes a damaged format version fail the checksum.
std::uint64_t compute_body_checksum(std::uint32_t format_version, ByteView body) {
  return compute_checksum(body, format_version - 1);
}

FrameHeader read_frame_header(const ReadableFile& file, const Magic& magic) {
  const std::uint64_t file_size = file.get_byte_count();
  if (file_size < kFrameHeaderSize) throw_damage(file.get_path(), format_text("it has only {} bytes", file_size));
  std::array<std::byte, kFrameHeaderSize> bytes;
  file.read_bytes(0, bytes);
  const auto header = decode<FrameHeader>(bytes);
  if (header.magic != magic) {
    throw_damage(file.get_path(), "it does not start with " + std::string(magic.data(), magic.size()));
  }
  if (header.format_version < 1 || header.format_version > kFormatVersion) {
    throw_error(ErrorClass::kIo, "{} has format version {}, but this release reads versions 1 to {}", file.get_path(),
                header.format_version, kFormatVersion);
  }
  if (header.body_size > kMaxRecordSize || header.body_size > file_size - kFrameHeaderSize) {
    throw_damage(file.get_path(),
                 format_text("body_size={} is too large for its {} bytes", header.body_size, file_size));
  }
  return header;
}

}  // namespace

void throw_damage(const std::string& path, const std::string& reason) {
  throw DamageError(format_text("{} is damaged: {}", path, reason));
}

Bytes frame_body(const Magic& magic, ByteView body) {
  if (body.size() > kMaxRecordSize) {
    throw_error(ErrorClass::kIo, "a record of {} bytes exceeds the limit of {}", body.size(), kMaxRecordSize);
  }
  Bytes frame = encode(FrameHeader{magic, kFormatVersion, static_cast<std::uint32_t>(body.size()),
                                   compute_body_checksum(kFormatVersion, body)});
  codec::write_bytes(frame, body);
  return frame;
}

FrameBody read_frame_body(const ReadableFile& file, const Magic& magic) {
  const FrameHeader header = read_frame_header(file, magic);
  Bytes body(header.body_size);
  file.read_bytes(kFrameHeaderSize, body);
  if (compute_body_checksum(header.format_version, body) != header.body_checksum)
    throw_damage(file.get_path(), "its record checksum does not match");
  return {header.format_version, std::move(body)};
}

}  // namespace libra::storage
