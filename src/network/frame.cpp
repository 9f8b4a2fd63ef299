#include "network/frame.h"

#include <cstring>

#include "base/checksum.h"
#include "network/channel.h"

namespace libra {
namespace {

// The seed comes from the half of the secret that the MAC does not use.
std::uint64_t get_seed(const FrameKey& key) {
  std::uint64_t seed = 0;
  std::memcpy(&seed, &key.secret[16], sizeof seed);
  return seed;
}

std::uint32_t compute_header_checksum(const FrameHeader& header, const FrameKey& key) {
  return compute_checksum(view_bytes(header).subspan(offsetof(FrameHeader, payload_size)), get_seed(key));
}

std::uint64_t compute_tag(ByteView frame, const FrameKey& key, ByteView tail = {}) {
  const ByteView covered = frame.subspan(sizeof(FrameHeader::tag));
  LIBRA_ASSERT(tail.empty() || !key.uses_mac);
  if (!tail.empty()) return compute_checksum(covered.first(covered.size() - tail.size()), tail, get_seed(key));
  return key.uses_mac ? compute_short_mac(key.secret, covered) : compute_checksum(covered, get_seed(key));
}

}  // namespace

FrameHeader read_frame_header(ByteView frame) {
  FrameHeader header;
  std::memcpy(&header, frame.data(), sizeof header);
  return header;
}

MutableByteView initialize_frame(MutableByteView frame, std::size_t payload_size) {
  LIBRA_ASSERT(payload_size <= kMaxMessageSize);
  if (payload_size % 8 != 0) std::memset(frame.last<8>().data(), 0, 8);
  const FrameHeader header{.payload_size = static_cast<std::uint32_t>(payload_size)};
  std::memcpy(frame.data(), &header, sizeof header);
  return frame.subspan(sizeof header, payload_size);
}

std::size_t seal_frame(MutableByteView bytes, const FrameKey& key, std::uint64_t sequence_number,
                       std::uint64_t acknowledgement, ByteView tail) {
  FrameHeader header = read_frame_header(bytes);
  header.sequence_number = sequence_number;
  header.acknowledgement = acknowledgement;
  header.header_checksum = compute_header_checksum(header, key);
  std::memcpy(bytes.data(), &header, sizeof header);
  const std::size_t frame_size = get_frame_size(header.payload_size);
  const std::uint64_t tag = compute_tag(bytes.first(frame_size), key, tail);
  std::memcpy(bytes.data(), &tag, sizeof tag);
  return frame_size;
}

bool is_header_valid(const FrameHeader& header, const FrameKey& key) {
  return header.payload_size <= kMaxMessageSize && header.header_checksum == compute_header_checksum(header, key);
}

bool is_tag_valid(ByteView frame, const FrameKey& key) {
  return read_frame_header(frame).tag == compute_tag(frame, key);
}

}  // namespace libra
